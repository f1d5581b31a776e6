//! The `load_ticket` of an import, which keeps its late commits from overwriting a later load.

use std::sync::{Arc, Mutex};

/// After this many refusals of one commit, the import goes on without a ticket, so that a stream of
/// short loads cannot starve it.
const MAX_REFUSAL_COUNT: usize = 4;

/// All commits of an import share one ticket.
#[derive(Clone)]
pub(crate) struct LoadTicket(Arc<Mutex<Option<String>>>);

impl LoadTicket {
    pub(crate) fn new(ticket: Option<&str>) -> Self {
        Self(Arc::new(Mutex::new(ticket.map(str::to_owned))))
    }

    pub(crate) fn get_ticket(&self) -> Option<String> {
        self.0.lock().expect("no holder panics").clone()
    }

    /// Handles the refusal number `refusal_count` of one commit, which had `sent_ticket`.
    pub(crate) fn renew_ticket(&self, sent_ticket: &str, valid_ticket: &str, refusal_count: usize) {
        let mut ticket = self.0.lock().expect("no holder panics");
        if refusal_count >= MAX_REFUSAL_COUNT {
            *ticket = None;
        } else if ticket.as_deref() == Some(sent_ticket) {
            *ticket = Some(valid_ticket.to_owned());
        }
    }
}
