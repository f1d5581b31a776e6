//! An exhaustive model of the readers' protocol: successive owners, one reader and one query.
//!
//! It assumes what the log's model shows: only the newest owner confirms records and passes
//! barriers. An owner's confirmed records and checkpoints only grow, so delivering any of them at any
//! time covers every loss, repetition and reordering of updates.

#[path = "../src/mutation.rs"]
mod mutation;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::mutation::Mutation;

const MAX_OWNER_COUNT: usize = 3;
const MAX_POSITION: usize = 2;
const SAFETY: &str = "a reply shows a state that the tenant had during the query";

/// For each position, the owner that wrote its record, or `None` if a deletion has erased it.
type Content = Vec<Option<usize>>;

/// Its index is its origin. It goes on running after it is replaced.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Owner {
    log: Content,
    confirmed_position: usize,
    /// By checkpoint number.
    checkpoint_positions: Vec<usize>,
}

impl Owner {
    fn open(log: Content, checkpoint_position: usize) -> Self {
        Self { confirmed_position: log.len(), log, checkpoint_positions: vec![checkpoint_position] }
    }

    fn get_confirmed_content(&self) -> Content {
        self.log[..self.confirmed_position].to_vec()
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Replica {
    origin: usize,
    checkpoint_number: usize,
    /// The newest checkpoint with its records, and the one that queries read with its records.
    newest: Content,
    serving: Option<Content>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Query {
    origin: usize,
    position: usize,
    is_proven: bool,
    answer: Option<Content>,
    /// Every content that the tenant has had since the query arrived.
    valid_answers: BTreeSet<Content>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    owners: Vec<Owner>,
    replica: Option<Replica>,
    query: Option<Query>,
}

impl State {
    fn find_reply(&self) -> Option<(&Query, &Content)> {
        let query = self.query.as_ref().filter(|query| query.is_proven)?;
        Some((query, query.answer.as_ref()?))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append { origin: usize },
    Confirm,
    Checkpoint,
    TakeOver { position: usize },
    Recreate,
    DeliverCheckpoint { origin: usize, number: usize },
    DeliverRecord { origin: usize },
    LoadReplica,
    ExpireReplica,
    StartQuery { origin: usize },
    PassBarrier,
    AnswerQuery,
}

struct Protocol {
    mutation: Option<Mutation>,
}

impl Protocol {
    fn is_active(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_origin(&self, replica: &Replica, origin: usize) -> bool {
        replica.origin == origin || self.is_active(Mutation::IgnoreFeedOrigin)
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(
        &self,
        State { owners, replica, query }: &mut State,
        action: Action,
    ) -> Option<()> {
        let newest_origin = owners.len() - 1;
        let owner = &mut owners[newest_origin];
        match action {
            Action::Append { origin } => owners[origin].log.push(Some(origin)),
            Action::Confirm => {
                owner.confirmed_position = owner.log.len().min(owner.confirmed_position + 1)
            }
            Action::Checkpoint => {
                owner.checkpoint_positions.push(owner.confirmed_position);
                owner.checkpoint_positions.dedup();
            }
            Action::TakeOver { position } => {
                let log = owner.log.get(..position.max(owner.confirmed_position))?.to_vec();
                let successor = Owner::open(log, *owner.checkpoint_positions.last()?);
                owners.push(successor);
            }
            Action::Recreate => {
                let position = owner.log.len();
                owners.push(Owner::open(vec![None; position], position));
            }
            Action::DeliverCheckpoint { origin, number } => {
                let newest = owners[origin].log
                    [..*owners[origin].checkpoint_positions.get(number)?]
                    .to_vec();
                match replica {
                    Some(replica) if self.has_origin(replica, origin) => {
                        (number > replica.checkpoint_number).then_some(())?;
                        let records = replica.newest.get(newest.len()..);
                        replica.serving.take_if(|_| records.is_none());
                        replica.newest = [&newest, records.unwrap_or_default()].concat();
                        replica.checkpoint_number = number;
                    }
                    Some(replica) if replica.origin > origin => return None,
                    _ => {
                        *replica = Some(Replica {
                            origin,
                            checkpoint_number: number,
                            newest,
                            serving: None,
                        })
                    }
                }
            }
            Action::DeliverRecord { origin } => {
                let replica =
                    replica.as_mut().filter(|replica| self.has_origin(replica, origin))?;
                let records = match self.is_active(Mutation::FeedUnconfirmedRecords) {
                    true => owners[origin].log.clone(),
                    false => owners[origin].get_confirmed_content(),
                };
                let record = *records.get(replica.newest.len())?;
                replica
                    .serving
                    .iter_mut()
                    .chain([&mut replica.newest])
                    .for_each(|content| content.push(record));
            }
            Action::LoadReplica => {
                replica.as_mut()?.serving = Some(replica.as_ref()?.newest.clone())
            }
            Action::ExpireReplica => *replica = None,
            Action::StartQuery { origin } => {
                let position = owners[origin].confirmed_position;
                query.get_or_insert(Query {
                    origin,
                    position,
                    is_proven: false,
                    answer: None,
                    valid_answers: BTreeSet::new(),
                });
            }
            Action::PassBarrier => {
                let query = query.as_mut()?;
                query.is_proven |=
                    query.origin == newest_origin || self.is_active(Mutation::DelegateWithoutProof);
            }
            Action::AnswerQuery => {
                let query = query.as_mut()?;
                let replica =
                    replica.as_ref().filter(|replica| self.has_origin(replica, query.origin))?;
                query.answer = Some(replica.serving.clone().filter(|content| {
                    content.len() >= query.position
                        || self.is_active(Mutation::AnswerAtStalePosition)
                })?);
            }
        }
        if let Some(query) = query {
            query.valid_answers.insert(owners.last()?.get_confirmed_content());
        }
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { owners: vec![Owner::open(Vec::new(), 0)], replica: None, query: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.find_reply().is_some() {
            return;
        }
        actions.extend([
            Confirm,
            Checkpoint,
            Recreate,
            LoadReplica,
            ExpireReplica,
            PassBarrier,
            AnswerQuery,
        ]);
        actions.extend((0..=MAX_POSITION).map(|position| TakeOver { position }));
        for origin in 0..state.owners.len() {
            actions.extend([Append { origin }, DeliverRecord { origin }, StartQuery { origin }]);
            actions.extend((0..=MAX_POSITION).map(|number| DeliverCheckpoint { origin, number }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.owners.len() <= MAX_OWNER_COUNT
            && state.owners.iter().all(|owner| owner.log.len() <= MAX_POSITION)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                state
                    .find_reply()
                    .is_none_or(|(query, answer)| query.valid_answers.contains(answer))
            }),
            Property::sometimes("a reply has the records of two owners", |_, state: &State| {
                state
                    .find_reply()
                    .is_some_and(|(_, answer)| answer.starts_with(&[Some(0), Some(1)]))
            }),
        ]
    }
}

fn check_protocol(mutation: Option<Mutation>) -> impl Checker<Protocol> {
    let checker =
        Protocol { mutation }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{mutation:?}: {} states", checker.unique_state_count());
    checker
}

#[test]
fn replies_of_readers_are_linearizable() {
    check_protocol(None).assert_properties();
}

#[test]
fn every_mutation_gives_a_wrong_reply() {
    use Mutation::*;
    for mutation in
        [AnswerAtStalePosition, FeedUnconfirmedRecords, IgnoreFeedOrigin, DelegateWithoutProof]
    {
        let path = check_protocol(Some(mutation)).assert_any_discovery(SAFETY);
        println!("  {:?}", path.into_actions());
    }
}
