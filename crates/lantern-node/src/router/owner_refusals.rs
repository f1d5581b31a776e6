//! Repeats an owner's refusal of a small commit, instead of forwarding further ones.
//!
//! A forwarded refusal costs two nodes a copy of the body, and the owner is the node that has no CPU time
//! to spare. The gates `checkpoints` and `memory` refuse all small commits of a tenant alike, without reading them.
//! So for the second that the owner has asked to wait, this node gives the same reply, and forwards only
//! a few commits as probes. The outcome `refused` concerns one attempt, so it is as true here as on the owner.

use std::{collections::BTreeMap, time::Duration};

use lantern_api::{Gate, Outcome, TenantName, TenantOperation};
use parking_lot::Mutex;

use super::fencing::parse_error;
use crate::{NodeReply, NodeRequest, admission::MAX_INLINE_BODY_BYTES};

/// A refusal is repeated until this long after its commit arrived here. It is the least `Retry-After`.
const REFUSAL_RETENTION: Duration = Duration::from_secs(1);

/// One commit is forwarded in each such interval, so an open gate is noticed within about one commit's latency.
const PROBE_INTERVAL: Duration = REFUSAL_RETENTION.checked_div(40).unwrap();

const REPEATED_GATES: [Gate; 2] = [Gate::Checkpoints, Gate::Memory];

struct Refusal {
    reply: NodeReply,
    gate: Gate,
    expiry_time: Duration,
    next_probe_time: Duration,
}

#[derive(Default)]
pub(super) struct OwnerRefusals(Mutex<BTreeMap<TenantName, Refusal>>);

/// A larger commit waits for space on the owner.
pub(super) fn is_small_commit(request: &NodeRequest) -> bool {
    request.operation == TenantOperation::Commit && request.body.len() <= MAX_INLINE_BODY_BYTES
}

fn find_repeated_gate(reply: &NodeReply) -> Option<Gate> {
    let error = parse_error(reply).filter(|error| error.outcome == Outcome::Refused)?;
    REPEATED_GATES.into_iter().find(|gate| error.find_gate_index() == Some(*gate as usize))
}

impl OwnerRefusals {
    /// Returns the reply to a small commit for `tenant` and its gate, or `None` if it must be forwarded.
    pub fn find_refusal(&self, tenant: &TenantName, now: Duration) -> Option<(NodeReply, Gate)> {
        let mut refusals = self.0.lock();
        let refusal = refusals.get_mut(tenant).filter(|refusal| now < refusal.expiry_time)?;
        if now < refusal.next_probe_time {
            return Some((refusal.reply.clone(), refusal.gate));
        }
        refusal.next_probe_time = now + PROBE_INTERVAL;
        None
    }

    /// Records the owner's `reply` to a small commit that arrived here at `arrival_time`.
    pub fn record_reply(&self, tenant: &TenantName, reply: &NodeReply, arrival_time: Duration) {
        let gate = find_repeated_gate(reply);
        let mut refusals = self.0.lock();
        let previous = refusals.remove(tenant);
        let Some(gate) = gate else { return };
        if previous.is_none() {
            refusals.retain(|_, refusal| arrival_time < refusal.expiry_time);
        }
        let refusal = Refusal {
            reply: reply.clone(),
            gate,
            expiry_time: arrival_time + REFUSAL_RETENTION,
            next_probe_time: previous
                .map_or(arrival_time + PROBE_INTERVAL, |previous| previous.next_probe_time),
        };
        refusals.insert(tenant.clone(), refusal);
    }
}
