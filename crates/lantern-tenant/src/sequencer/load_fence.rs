//! Keeps a late commit of a failed bulk load from overwriting the rows of a later load.
//!
//! Each lookup gets a ticket, `EPOCH.NUMBER`, which a load sends with its commits. A commit is refused
//! once a later ticket has been used. The refusal has a valid ticket, so only a load that still runs
//! continues. Nothing is stored: a new epoch refuses all earlier tickets.

use lantern_api::{ApiError, Epoch, ErrorCode, Outcome, abbreviate_text};

/// Nodes of earlier versions reject a commit that has a ticket.
pub(super) const LOAD_TICKET_WRITE_VERSION: u8 = 4;

#[derive(Default)]
pub(super) struct LoadFence {
    last_issued_number: u64,
    last_used_number: u64,
}

impl LoadFence {
    pub fn issue_ticket(&mut self, epoch: Epoch) -> String {
        self.last_issued_number += 1;
        format!("{epoch}.{}", self.last_issued_number)
    }

    /// Must be atomic with the append of the commit that has `ticket`.
    pub fn use_ticket(&mut self, ticket: &str, epoch: Epoch) -> Result<(), ApiError> {
        let number = (ticket.strip_prefix(&format!("{epoch}.")))
            .and_then(|number| number.parse().ok())
            .filter(|number| *number <= self.last_issued_number);
        let valid_ticket = match number {
            Some(number) if number >= self.last_used_number => {
                self.last_used_number = number;
                return Ok(());
            }
            // With a new ticket, two running loads would keep refusing each other.
            Some(_) => format!("{epoch}.{}", self.last_used_number),
            // A deposed owner may have issued `ticket` after those of this epoch.
            None => self.issue_ticket(epoch),
        };
        let message = format!(
            "load_ticket {:?} precedes another load or a change of the owner; send the commit again \
             with this error's load_ticket",
            abbreviate_text(ticket)
        );
        Err(ApiError::new(ErrorCode::PreconditionFailed, message)
            .with_outcome(Outcome::Refused)
            .with_detail("load_ticket", valid_ticket))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch(2);

    fn renew_ticket(fence: &mut LoadFence, ticket: &str) -> String {
        let error = fence.use_ticket(ticket, EPOCH).unwrap_err();
        error.details["load_ticket"].as_str().unwrap().to_owned()
    }

    #[test]
    fn two_running_loads_need_one_renewal() {
        let mut fence = LoadFence::default();
        let [first_ticket, second_ticket] = [(); 2].map(|()| fence.issue_ticket(EPOCH));
        fence.use_ticket(&first_ticket, EPOCH).unwrap();
        fence.use_ticket(&second_ticket, EPOCH).unwrap();
        let renewed_ticket = renew_ticket(&mut fence, &first_ticket);
        for ticket in [&renewed_ticket, &second_ticket, &renewed_ticket] {
            fence.use_ticket(ticket, EPOCH).unwrap();
        }
    }

    #[test]
    fn load_with_the_ticket_of_a_deposed_owner_fences_earlier_loads() {
        let mut fence = LoadFence::default();
        let first_ticket = fence.issue_ticket(EPOCH);
        fence.use_ticket(&first_ticket, EPOCH).unwrap();
        let renewed_ticket = renew_ticket(&mut fence, &LoadFence::default().issue_ticket(Epoch(1)));
        fence.use_ticket(&renewed_ticket, EPOCH).unwrap();
        fence.use_ticket(&first_ticket, EPOCH).unwrap_err();
    }
}
