//! A model of one name's positions through erasures, backups and losses of the whole bucket.
//!
//! The main model shows that an erasure fences the writer, so each erasure here follows the last
//! commit. This model adds what that one lacks: time, unreadable manifests, restores, and a clock that
//! steps back. A commit takes one unit of time, which is the fastest that the clock rule allows.

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::Mutation;

const RECORD_INTERVAL: u8 = 2;
const MARGIN: u8 = 2 * RECORD_INTERVAL;
const ERA: u8 = 24;
const START_TIME: u8 = 26;
const END_TIME: u8 = 52;
const NO_REPETITION: &str = "no position is used twice";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Name {
    time: u8,
    /// How far the store's clock is behind.
    clock_lag: u8,
    last_position: u8,
    checkpoint: u8,
    position_record: u8,
    /// What a restore adds to the clock.
    backup_offset: u8,
    max_used_position: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Wait,
    Commit,
    /// The writer may fail before the checkpoint that follows.
    RecordPosition,
    Checkpoint,
    Erase {
        has_manifest: bool,
    },
    BackUp,
    RestoreIntoNewBucket,
    StepClockBack,
}

#[derive(Clone, Copy)]
struct Positions {
    /// An earlier release may have left the name at the start of an era, ahead of the clock.
    initial_position: u8,
    /// A wrong clock and a lost bucket together leave no bound, so a scenario has one of them.
    has_wrong_clock: bool,
    mutation: Option<Mutation>,
}

impl Positions {
    fn record_position(&self, name: &mut Name, position: u8) {
        if position / RECORD_INTERVAL > name.checkpoint / RECORD_INTERVAL
            && self.mutation != Some(Mutation::SkipPositionRecord)
        {
            name.position_record = name.position_record.max(position);
        }
    }

    fn write_manifest(&self, name: &mut Name, position: u8) {
        self.record_position(name, position);
        (name.checkpoint, name.last_position) = (position, position);
    }

    fn is_safe(self) -> bool {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("positions, {:?}: {} states", self.mutation, checker.unique_state_count());
        checker.discovery(NO_REPETITION).is_none()
    }
}

impl Model for Positions {
    type State = Name;
    type Action = Action;

    fn init_states(&self) -> Vec<Name> {
        let mut name = Name { time: START_TIME, ..Name::default() };
        self.write_manifest(&mut name, self.initial_position);
        Vec::from_iter(self.next_state(&name, Action::BackUp))
    }

    fn actions(&self, name: &Name, actions: &mut Vec<Action>) {
        use Action::*;
        if name.time < END_TIME {
            actions.extend([Wait, Commit, RecordPosition, Checkpoint, BackUp]);
            actions.extend([true, false].map(|has_manifest| Erase { has_manifest }));
            actions.push(if self.has_wrong_clock { StepClockBack } else { RestoreIntoNewBucket });
        }
    }

    fn next_state(&self, name: &Name, action: Action) -> Option<Name> {
        let (mut next, clock) = (*name, name.time - name.clock_lag);
        match action {
            Action::Wait => next.time += 1,
            Action::Commit if name.last_position - name.checkpoint >= RECORD_INTERVAL => {
                return None;
            }
            Action::Commit => {
                (next.time, next.last_position) = (name.time + 1, name.last_position + 1)
            }
            Action::RecordPosition => self.record_position(&mut next, name.last_position),
            Action::Checkpoint => self.write_manifest(&mut next, name.last_position),
            Action::Erase { has_manifest } => {
                let checkpoint = if has_manifest { name.checkpoint } else { 0 };
                let bound = name.position_record.max(checkpoint) + MARGIN;
                let next_era = if has_manifest { bound.next_multiple_of(ERA) } else { u8::MAX };
                let position = bound.max(next_era.min(clock));
                if self.mutation != Some(Mutation::EraseAheadOfClock) {
                    next.time += position.saturating_sub(clock).min(MARGIN);
                }
                self.write_manifest(&mut next, position);
            }
            Action::BackUp => {
                next.backup_offset = name.last_position.saturating_sub(clock).next_multiple_of(ERA);
            }
            Action::RestoreIntoNewBucket => {
                (next.checkpoint, next.position_record) = (0, 0);
                self.write_manifest(&mut next, clock + name.backup_offset);
            }
            Action::StepClockBack => next.clock_lag = (name.clock_lag + 3).min(9),
        }
        next.max_used_position = name.max_used_position.max(next.last_position);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NO_REPETITION, |_, name: &Name| {
            name.last_position == name.max_used_position
        })]
    }
}

#[test]
fn positions_never_repeat_after_erasures_and_restores() {
    for initial_position in [0, 2 * ERA] {
        for (has_wrong_clock, mutation) in
            [(false, Mutation::EraseAheadOfClock), (true, Mutation::SkipPositionRecord)]
        {
            let model = Positions { initial_position, has_wrong_clock, mutation: None };
            assert!(model.is_safe());
            assert!(!Positions { mutation: Some(mutation), ..model }.is_safe(), "{mutation:?}");
        }
    }
}
