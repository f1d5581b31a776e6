//! An exhaustive model of the log protocol.
//!
//! One set of rules (`steps`, `takeover`) is explored under several small bounds, each chosen for
//! one family of interleavings. Every scenario checks every property, and must also reach the
//! state that it exists for. Every mutation must violate a property in the scenario named for it.

mod end_record;
mod erasure;
mod losses;
#[path = "../../src/mutation.rs"]
mod mutation;
mod packs;
mod positions;
mod properties;
mod restore;
mod sections;
mod state;
mod steps;
mod takeover;
mod trim_repair;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    mutation::Mutation,
    properties::{find_replaced_owners, list_safety_properties},
    state::*,
    steps::{Step, Successors},
};

const GOAL: &str = "the scenario's goal is reachable";

#[derive(Clone, Copy)]
struct Protocol {
    /// These tenants start open on node 0; the others start released.
    open_tenant_count: usize,
    budget: Budget,
    has_collection: bool,
    has_reads: bool,
    has_trim_damage: bool,
    has_retention: bool,
    /// Without them, the nodes act like those of an earlier release.
    has_end_records: bool,
    /// Whether the store may stop returning an end record, so that sealers overwrite it.
    has_unreadable_end_records: bool,
    /// Whether a writer reports its first unconfirmed slot to the other nodes.
    has_reports: bool,
    /// How many earlier sections a segment may repeat. A dedicated stream has 0.
    max_repeat_count: u8,
    /// This node ends a stream with one seal, and refuses an end record that allows repeats.
    old_release_node: Option<usize>,
    goal: fn(&State) -> bool,
    mutation: Option<Mutation>,
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { budget: self.budget, ..State::default() };
        let binding = Some(Binding { epoch: 1, stream: 0, first_slot: 0 });
        let manifest =
            Manifest { epoch: 1, lifecycle: Lifecycle::Open, binding, ..Manifest::default() };
        for tenant in &mut state.tenants[..self.open_tenant_count] {
            (tenant.manifest, tenant.newest_served_epoch) = (manifest, 1);
            tenant.sessions[0] = Session { phase: Phase::Serving, manifest, ..Session::default() };
        }
        vec![state]
    }

    fn actions(&self, state: &State, output: &mut Vec<Step>) {
        Successors { protocol: self, state, output }.add_all_steps();
    }

    fn next_state(&self, _: &State, step: Step) -> Option<State> {
        Some(step.result)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = list_safety_properties();
        properties.push(Property::sometimes(GOAL, |protocol: &Self, state| (protocol.goal)(state)));
        properties
    }
}

impl Protocol {
    fn check(self, name: &str) -> impl Checker<Self> + use<> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{name}: {} states", checker.unique_state_count());
        checker
    }

    fn assert_safe(self, name: &str) {
        self.check(name).assert_properties();
    }

    fn assert_detects(self, mutations: &[Mutation]) {
        for &mutation in mutations {
            let checker = Self { mutation: Some(mutation), ..self }.check(&format!("{mutation:?}"));
            let violation = checker.discoveries().into_iter().find(|(name, _)| *name != GOAL);
            let (name, path) = violation.unwrap_or_else(|| panic!("{mutation:?} is not detected"));
            println!("  violates \"{name}\" by {:?}", path.into_actions());
        }
    }
}

const NO_BUDGET: Budget = Budget {
    segments: [0; 3],
    takeovers: [[0; 2]; 3],
    checkpoints: 0,
    releases: 0,
    deletes: 0,
    erasures: 0,
    packs: 0,
    losses: 0,
};

const BASE: Protocol = Protocol {
    open_tenant_count: 1,
    budget: NO_BUDGET,
    has_collection: true,
    has_reads: false,
    has_trim_damage: false,
    has_retention: false,
    has_end_records: false,
    has_unreadable_end_records: false,
    has_reports: false,
    max_repeat_count: 2,
    old_release_node: None,
    goal: |_| false,
    mutation: None,
};

/// One tenant is taken over while its neighbour checkpoints and the stream is collected.
#[test]
fn takeover_races_with_collection_of_a_shared_stream() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        open_tenant_count: 2,
        budget: Budget { segments: [2, 1, 0], takeovers, checkpoints: 2, ..NO_BUDGET },
        goal: |state| {
            let is_at_collected_slot =
                matches!(state.sealers[1][0], Sealer::Verifying { end: 0, .. });
            is_at_collected_slot && state.streams[0].trim > 0
        },
        ..BASE
    };
    protocol.assert_safe("shared stream");
    protocol.assert_detects(&[
        Mutation::DeleteSeal,
        Mutation::SkipVerify,
        Mutation::AcknowledgeOutOfOrder,
        Mutation::DeleteBeforeTrim,
        Mutation::TrimUncoveredBatch,
        Mutation::DeleteAfterUnverifiedSeal,
        Mutation::CheckpointUnconfirmed,
        Mutation::DeleteRunAfterUnknownCas,
        Mutation::DeleteBlobsOfLowerEpochs,
    ]);
}

/// A writer with three segments in flight is sealed through the hints in their headers.
#[test]
fn sealer_races_with_a_deep_pipeline() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let budget = Budget { segments: [3, 0, 0], takeovers, checkpoints: 2, ..NO_BUDGET };
    let goal =
        |state: &State| state.streams[0].trim == 3 && state.tenants[0].newest_served_epoch == 2;
    Protocol { budget, goal, ..BASE }.assert_safe("deep pipeline");
    Protocol { budget, goal, max_repeat_count: 0, ..BASE }.assert_safe("dedicated stream");
}

/// Seals take the slots of segments whose sections a later segment has repeated.
#[test]
fn repeated_sections_outlast_seals_in_their_own_slots() {
    use SlotContent::{Seal, Segment};
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [3, 0, 0], takeovers, checkpoints: 1, ..NO_BUDGET },
        goal: |State { streams: [stream, ..], tenants: [tenant, _], .. }| {
            stream.slots[..4] == [Seal, Seal, Segment, Seal]
                && (stream.first_unconfirmed_slot, tenant.newest_served_epoch) == (3, 2)
        },
        ..BASE
    };
    protocol.assert_safe("repeated sections");
    protocol.assert_detects(&[
        Mutation::OmitLastSeal,
        Mutation::EndAtRepeatedSlot,
        Mutation::DeleteLaterSeals,
        Mutation::ConfirmUnrepeatedSlot,
        Mutation::IgnoreRepeatedSections,
    ]);
    let budget = Budget { segments: [4, 0, 0], checkpoints: 0, ..protocol.budget };
    Protocol { budget, has_collection: false, ..protocol }.assert_safe("four slots");
}

/// A node of release 0.3.0 seals a stream whose writer is about to repeat sections.
#[test]
fn old_release_seals_no_stream_with_repeated_sections() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [3, 0, 0], takeovers, ..NO_BUDGET },
        has_end_records: true,
        old_release_node: Some(1),
        goal: |State { streams: [stream, ..], .. }| {
            stream.slots[1] == SlotContent::Seal && stream.first_unconfirmed_slot == 3
        },
        ..BASE
    };
    protocol.assert_safe("old release");
    protocol.assert_detects(&[Mutation::RepeatWithoutEndRecord]);
}

/// A successor reads a pack or the segments, while the old owner checkpoints or releases.
#[test]
fn recovery_from_a_pack_races_with_the_old_owner_and_collection() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let budget = Budget { segments: [2, 0, 0], takeovers, packs: 1, checkpoints: 1, ..NO_BUDGET };
    let protocol = Protocol {
        budget: Budget { releases: 1, ..budget },
        goal: |state| {
            state.streams[0].pack.end_slot == 2 && state.tenants[0].newest_served_epoch == 2
        },
        ..BASE
    };
    protocol.assert_safe("packs");
    protocol.assert_detects(&[
        Mutation::EndAtPack,
        Mutation::SkipUnreadableFragment,
        Mutation::OmitClosingTenant,
    ]);
    Protocol { open_tenant_count: 2, budget, ..protocol }.assert_safe("packs and a neighbour");
    let budget = Budget { takeovers: [[0, 0], [1, 0], [1, 0]], ..budget };
    Protocol { budget, has_collection: false, ..protocol }.assert_safe("packs and closed extents");
}

/// A tenant joins a stream with segments in flight, and two nodes each take one of its tenants.
#[test]
fn two_successors_agree_on_the_end_of_a_stream() {
    let takeovers = [[0, 1], [1, 0], [0, 1]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 0, 0], takeovers, ..NO_BUDGET },
        has_collection: false,
        goal: |state| {
            state.tenants.iter().all(|t| t.newest_served_epoch == 2 && t.observed.length > 0)
        },
        ..BASE
    };
    protocol.assert_safe("two successors");
    protocol.assert_detects(&[Mutation::BindBeyondUnconfirmed]);
}

/// Two claimants compete for one tenant, which moves over up to three streams.
#[test]
fn competing_claimants_form_one_chain_of_streams() {
    let takeovers = [[0, 0], [1, 0], [1, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 1, 0], takeovers, checkpoints: 1, ..NO_BUDGET },
        goal: |state| state.tenants[0].manifest.closed_extents[1].is_some(),
        ..BASE
    };
    protocol.assert_safe("chain of streams");
    protocol.assert_detects(&[Mutation::OpenWithoutCas, Mutation::MatchClaimEpoch]);
}

/// A tenant is released or deleted, and comes back on the same stream or on another.
#[test]
fn release_delete_and_recreation_race_with_a_takeover() {
    let takeovers = [[1, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 1, 0], takeovers, releases: 1, deletes: 1, ..NO_BUDGET },
        goal: |state| {
            state.tenants[0].manifest.was_deleted && state.tenants[0].observed.length == 3
        },
        ..BASE
    };
    protocol.assert_safe("release and delete");
    protocol.assert_detects(&[Mutation::TrimOnceDeletedTenant]);
}

/// The old owner tries both barriers and the lease, during a takeover or after a release.
#[test]
fn replaced_owner_answers_no_read() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 0, 0], takeovers, releases: 1, checkpoints: 1, ..NO_BUDGET },
        has_reads: true,
        goal: |state| {
            find_replaced_owners(state).any(|(node, t)| t.sessions[node].stale_read_slot.is_some())
        },
        ..BASE
    };
    protocol.assert_safe("reads");
    protocol.assert_detects(&[
        Mutation::ResumeAfterUnknownRelease,
        Mutation::BarrierFromMissingSlot,
        Mutation::LeaseOutsidePrefix,
        Mutation::SkipLeaseWait,
    ]);
}

/// A tenant is erased unread and recreated, while its old owner and a neighbour go on writing.
#[test]
fn erasure_races_with_the_old_owner_and_a_neighbour() {
    let takeovers = [[0, 0], [2, 1], [0, 0]];
    let protocol = Protocol {
        open_tenant_count: 2,
        budget: Budget { segments: [2, 0, 0], takeovers, erasures: 1, ..NO_BUDGET },
        goal: |state| {
            state.tenants[0].observed.length == erasure::ERA_POSITION && state.streams[0].trim == 2
        },
        ..BASE
    };
    protocol.assert_safe("erasure");
    protocol.assert_detects(&[
        Mutation::EraseAtCheckpoint,
        Mutation::EraseWithoutFence,
        Mutation::TrimReferencedDamage,
    ]);
    let budget = Budget { takeovers: [[0, 0], [2, 0], [0, 0]], checkpoints: 1, ..protocol.budget };
    Protocol { open_tenant_count: 1, budget, has_reads: true, ..protocol }
        .assert_safe("erasure and reads");
}

/// A writer replaces its damaged trim while a successor seals and collects the stream.
#[test]
fn trim_replacement_races_with_a_takeover_and_collection() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        open_tenant_count: 2,
        budget: Budget { segments: [2, 0, 0], takeovers, checkpoints: 1, ..NO_BUDGET },
        has_trim_damage: true,
        goal: |State { streams: [stream, ..], .. }| {
            (stream.trim, stream.trim_proof_slot, stream.first_unconfirmed_slot) == (1, Some(1), 2)
        },
        ..BASE
    };
    protocol.assert_safe("damaged trim");
    protocol.assert_detects(&[Mutation::ReplaceTrimWithoutProof]);
}

/// The bucket loses segments or the trim before, during or after a takeover and a collection.
#[test]
fn lost_objects_never_end_a_stream() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [3, 0, 0], takeovers, checkpoints: 1, losses: 2, ..NO_BUDGET },
        goal: |State { streams: [stream, ..], sealers, .. }| {
            let is_at_end = matches!(sealers[1][0], Sealer::Done { end: 3, .. });
            let has_losses = stream.lost_trim == 1 && stream.lost_slots[1];
            is_at_end && has_losses && stream.slots[0] == SlotContent::Seal
        },
        max_repeat_count: 0,
        ..BASE
    };
    protocol.assert_safe("lost objects");
    protocol.assert_detects(&[Mutation::IgnoreLaterObjects, Mutation::DeleteAfterContradictedEnd]);
    let budget = Budget { checkpoints: 0, ..protocol.budget };
    let goal = |State { streams: [stream, ..], tenants: [tenant, _], .. }: &State| {
        stream.lost_slots[0] && (tenant.newest_served_epoch, tenant.observed.length) == (2, 3)
    };
    Protocol { budget, goal, max_repeat_count: 2, has_collection: false, ..protocol }
        .assert_safe("lost objects and repeats");
}

/// The bucket loses the newest segment, of which only the writer's report is evidence.
#[test]
fn reported_slot_reveals_the_loss_of_the_newest_segment() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 0, 0], takeovers, checkpoints: 1, losses: 2, ..NO_BUDGET },
        has_reports: true,
        goal: |State { streams: [stream, ..], sealers, .. }| {
            stream.lost_slots[1] && matches!(sealers[1][0], Sealer::Done { end: 2, .. })
        },
        ..BASE
    };
    protocol.assert_safe("reported slots");
    protocol.assert_detects(&[Mutation::IgnoreReportedSlot]);
}

/// A sealer ignores the end record, and replaces it by a sealed one with no bound. A seal may be lost
/// meanwhile.
#[test]
fn unreadable_end_record_is_overwritten() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 0, 0], takeovers, checkpoints: 1, losses: 1, ..NO_BUDGET },
        has_end_records: true,
        has_unreadable_end_records: true,
        goal: |State { streams: [stream, ..], tenants, .. }| {
            stream.end_record.min_end < stream.trim && tenants[0].newest_served_epoch == 2
        },
        ..BASE
    };
    protocol.assert_safe("unreadable end record");
    protocol.assert_detects(&[Mutation::ConfirmWithoutAppendLease, Mutation::SkipSealCheck]);
}

/// The bucket also loses seals, and segments or a trim that only the end record reveals.
#[test]
fn end_record_outlasts_lost_seals_and_segments() {
    let takeovers = [[0, 0], [1, 0], [0, 0]];
    let protocol = Protocol {
        budget: Budget { segments: [2, 0, 0], takeovers, checkpoints: 1, losses: 2, ..NO_BUDGET },
        has_end_records: true,
        goal: |State { streams: [stream, ..], tenants, .. }| {
            stream.segments[1].is_late && tenants[0].newest_served_epoch == 2
        },
        ..BASE
    };
    protocol.assert_safe("end record");
    protocol.assert_detects(&[
        Mutation::IgnoreRecordedMinEnd,
        Mutation::ConfirmWithoutAppendLease,
        Mutation::SkipSealCheck,
        Mutation::RepeatWithoutAppendLease,
        Mutation::CheckOnlyFirstSeal,
    ]);
    let budget = Budget {
        takeovers: [[0, 0], [1, 0], [0, 1]],
        checkpoints: 0,
        losses: 1,
        ..protocol.budget
    };
    Protocol { open_tenant_count: 2, budget, has_collection: false, ..protocol }
        .assert_safe("end record and two successors");
}

/// A tenant with a retention is restored, deleted and undeleted, or its tombstone expires.
#[test]
fn restore_and_undelete_race_with_a_takeover_and_an_expiry() {
    let takeovers = [[1, 0], [1, 0], [0, 0]];
    let budget = Budget { checkpoints: 1, deletes: 1, ..NO_BUDGET };
    let protocol = Protocol {
        budget: Budget { segments: [2, 0, 0], takeovers, ..budget },
        has_retention: true,
        goal: |State { tenants: [Tenant { observed, .. }, _], .. }| {
            let records = (1..=observed.length).map(|position| observed.get_record(position));
            records
                .map(|record| record.epoch >= restore::RESTORE_FLAG)
                .eq([false, true, true, false])
        },
        ..BASE
    };
    protocol.assert_safe("restore and undelete");
    protocol.assert_detects(&[
        Mutation::RestoreBeforeConfirmation,
        Mutation::CollectRetainingTombstone,
        Mutation::ExpireWithoutCas,
        Mutation::ExpireWithoutNextIncarnation,
        Mutation::RestoreAtLastPosition,
        Mutation::RestoreWithoutOutcome,
        Mutation::UndeleteAtRootPosition,
        Mutation::UndeleteWithoutOutcomes,
    ]);
}
