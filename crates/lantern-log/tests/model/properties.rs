//! What must hold in every state.

use stateright::Property;

use crate::{
    Mutation, Protocol, erasure::SKIPPED_EPOCH, restore::RESTORE_FLAG, state::*,
    takeover::replay_batch,
};

pub fn list_safety_properties() -> Vec<Property<Protocol>> {
    vec![
        Property::always(
            "P1: a recovery finds everything that a client observed",
            |_, state: &State| {
                (0..TENANT_COUNT).all(|index| {
                    let observed = state.tenants[index].observed;
                    recover_history(state, index).is_some_and(|history| history.extends(observed))
                })
            },
        ),
        Property::always("P2: clients observe one history", |_, state: &State| {
            !state.has_divergent_history
        }),
        Property::always("P2: no record after a hole or a seal is visible", |_, state: &State| {
            state.tenants.iter().enumerate().all(|(index, tenant)| {
                let mut records =
                    (1..=tenant.observed.length).map(|at| tenant.observed.get_record(at));
                records.all(|record| {
                    record.epoch == SKIPPED_EPOCH
                        || record.epoch >= RESTORE_FLAG
                        || is_in_landed_prefix(state, index, record)
                })
            })
        }),
        Property::always(
            "P4: a replaced owner passes no barrier and holds no lease",
            |protocol: &Protocol, state| {
                !protocol.has_reads
                    || !find_replaced_owners(state)
                        .any(|(node, tenant)| may_answer_read(protocol, state, node, tenant))
            },
        ),
        Property::always("P5: a resent restore takes effect once", |_, state: &State| {
            state.tenants.iter().all(|tenant| tenant.manifest.restore_count <= 1)
        }),
        Property::always(
            "a recreated tenant has the incarnation that a client has looked up",
            |_, state: &State| {
                state.tenants.iter().all(|Tenant { manifest, expected_incarnation, .. }| {
                    manifest.lifecycle == Lifecycle::Deleted
                        || manifest.incarnation == *expected_incarnation
                })
            },
        ),
        Property::always("an undamaged bucket never looks corrupt", |_, state: &State| {
            !state.has_false_corruption
        }),
    ]
}

/// Returns each node that still serves a tenant which a successor has opened.
pub fn find_replaced_owners(state: &State) -> impl Iterator<Item = (usize, &Tenant)> {
    let pairs = state
        .tenants
        .iter()
        .flat_map(|tenant| (0..MODEL_NODE_COUNT).map(move |node| (node, tenant)));
    pairs.filter(|(node, tenant)| {
        let session = &tenant.sessions[*node];
        session.phase == Phase::Serving && session.manifest.epoch < tenant.newest_served_epoch
    })
}

fn may_answer_read(protocol: &Protocol, state: &State, node: usize, tenant: &Tenant) -> bool {
    let (stream, session) = (&state.streams[node], &tenant.sessions[node]);
    let passes_segment_barrier =
        session.stale_read_slot.is_some_and(|slot| slot < stream.first_unconfirmed_slot);
    let passes_manifest_barrier = match protocol.mutation {
        Some(Mutation::BarrierFromMissingSlot) => {
            stream.slots[usize::from(stream.next_slot)] == SlotContent::Empty
        }
        _ => tenant.manifest.epoch == session.manifest.epoch,
    };
    let holds_lease = match protocol.mutation {
        Some(Mutation::LeaseOutsidePrefix) => stream.segments[stream.first_recent_slot.into()..]
            .iter()
            .any(|segment| segment.has_landed),
        _ => stream.first_recent_slot < stream.first_unconfirmed_slot,
    };
    passes_segment_barrier || passes_manifest_barrier || holds_lease
}

fn is_in_landed_prefix(state: &State, index: usize, record: Record) -> bool {
    state.streams.iter().any(|stream| {
        let mut prefix = stream.segments.iter().take(stream.find_first_unstored_slot().into());
        prefix.any(|segment| segment.batches[index] == Some(record))
    })
}

/// Returns what a successor would recover if nothing else ran and every lost object were put back,
/// or `None` if it would fail.
pub fn recover_history(state: &State, index: usize) -> Option<History> {
    let (tenant, manifest) = (&state.tenants[index], &state.tenants[index].manifest);
    let replay_binding = |mut history: History, binding: Binding, end_slot: u8| {
        let stream = state.streams[usize::from(binding.stream)].restore_lost_objects();
        let slots = usize::from(binding.first_slot.max(stream.trim))..end_slot.into();
        for slot in slots.take_while(|slot| stream.has_section(*slot as u8)) {
            history =
                replay_batch(tenant, history, binding.epoch, stream.segments[slot].batches[index])?;
        }
        Some(history)
    };
    let mut runs = manifest.run.into_iter().chain(manifest.root);
    let mut history = runs.all(|run| tenant.runs.contains(run)).then_some(manifest.checkpoint)?;
    for extent in manifest.closed_extents.iter().flatten() {
        history = replay_binding(history, extent.binding, extent.end_slot)
            .filter(|history| history.length == extent.last_position)?;
    }
    manifest
        .binding
        .map_or(Some(history), |binding| replay_binding(history, binding, SLOT_COUNT as u8))
}
