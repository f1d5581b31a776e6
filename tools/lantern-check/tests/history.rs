//! The checker accepts valid histories and names the promise that each invalid one breaks.

use std::time::Duration;

use lantern_check::history::*;

fn put(key: u32) -> Write {
    Write { key, value: Some(0) }
}

fn observe_present(key: u32, writer: TransactionId, version: u64) -> Observation {
    Observation { key, state: RowState::Present { writer, version, value: 0 } }
}

fn observe_absent(key: u32) -> Observation {
    Observation { key, state: RowState::Absent }
}

fn create_committed_reply(position: u64) -> Reply {
    Reply::Committed { position, epoch: 1 }
}

/// Builds a history in which every call ends before the next begins.
#[derive(Default)]
struct Script {
    history: History,
    clock: u64,
}

impl Script {
    fn advance_clock(&mut self) -> (Duration, Duration) {
        self.clock += 10;
        (Duration::from_millis(self.clock), Duration::from_millis(self.clock + 5))
    }

    fn commit_if(
        &mut self,
        writes: &[Write],
        required: &[Precondition],
        reply: Reply,
    ) -> TransactionId {
        let (sent_at, received_at) = self.advance_clock();
        let id = self.history.begin_transaction(sent_at, writes, required);
        self.history.record_reply(id, sent_at, received_at, reply);
        id
    }

    fn commit(&mut self, writes: &[Write], reply: Reply) -> TransactionId {
        self.commit_if(writes, &[], reply)
    }

    fn resolve(&mut self, id: TransactionId, reply: Reply) {
        let (sent_at, received_at) = self.advance_clock();
        self.history.record_reply(id, sent_at, received_at, reply);
    }

    fn retry(&mut self, id: TransactionId, reply: Reply) {
        self.history.begin_retry(id);
        self.resolve(id, reply);
    }

    fn read_from(&mut self, min_position: Option<u64>, position: u64, rows: &[Observation]) {
        let (sent_at, received_at) = self.advance_clock();
        let read = Read { sent_at, received_at, min_position, position };
        self.history.record_read(read, rows.to_vec());
    }

    fn read(&mut self, position: u64, rows: &[Observation]) {
        self.read_from(None, position, rows);
    }

    #[track_caller]
    fn assert_breaks_with(&self, options: CheckOptions, expected: &[Promise]) {
        let report = self.history.check(options);
        let broken: Vec<_> = report.violation_counts.keys().copied().collect();
        assert_eq!(broken, expected, "{report}");
    }

    #[track_caller]
    fn assert_breaks(&self, expected: &[Promise]) {
        self.assert_breaks_with(CheckOptions::default(), expected);
    }
}

#[test]
fn accepts_retries_refusals_and_unknown_outcomes() {
    let mut script = Script::default();
    let first = script.commit(&[put(1), put(2)], Reply::Unknown);
    script.retry(first, Reply::Refused);
    script.retry(first, Reply::Replayed { position: 1 });
    script.commit(&[put(1)], Reply::Refused);
    script.commit(&[put(2)], Reply::Unknown);
    let seen_only = script.commit(&[put(3)], Reply::Unknown);
    script.read(
        3,
        &[
            observe_present(1, first, 1),
            observe_present(2, first, 1),
            observe_present(3, seen_only, 3),
        ],
    );
    script.commit(&[Write { key: 1, value: None }], Reply::Unknown);
    script.read(4, &[observe_absent(1), observe_absent(9)]);
    script.assert_breaks(&[]);
}

#[test]
fn accepts_concurrent_commits_in_either_order() {
    let mut history = History::default();
    let first = history.begin_transaction(Duration::from_millis(0), &[put(1)], &[]);
    let second = history.begin_transaction(Duration::from_millis(1), &[put(1)], &[]);
    history.record_reply(
        first,
        Duration::from_millis(0),
        Duration::from_millis(5),
        create_committed_reply(2),
    );
    history.record_reply(
        second,
        Duration::from_millis(1),
        Duration::from_millis(6),
        create_committed_reply(1),
    );
    let read = Read {
        sent_at: Duration::from_millis(2),
        received_at: Duration::from_millis(9),
        min_position: None,
        position: 1,
    };
    history.record_read(read, vec![observe_present(1, second, 1)]);
    assert!(history.check(CheckOptions::default()).is_clean());
    assert_eq!(history.compute_live_rows(), [(1, first)]);
}

#[test]
fn p1_rejects_a_lost_insert_overwrite_or_delete() {
    for lost_write in [put(1), put(2), Write { key: 1, value: None }] {
        let mut script = Script::default();
        let first = script.commit(&[put(1)], create_committed_reply(1));
        script.commit(&[lost_write], create_committed_reply(2));
        script.read(2, &[observe_present(1, first, 1), observe_absent(2)]);
        script.assert_breaks(&[Promise::P1]);
    }
}

#[test]
fn p2_rejects_two_commits_at_one_position() {
    let mut script = Script::default();
    let stale = script.commit(&[put(1)], Reply::Unknown);
    script.commit(&[put(2)], Reply::Committed { position: 1, epoch: 2 });
    script.resolve(stale, create_committed_reply(1));
    script.assert_breaks(&[Promise::P2]);
}

#[test]
fn p2_rejects_an_old_epoch_that_extends_the_log() {
    let mut script = Script::default();
    script.commit(&[put(1)], Reply::Committed { position: 1, epoch: 2 });
    script.commit(&[put(2)], create_committed_reply(2));
    script.assert_breaks(&[Promise::P2]);
}

#[test]
fn p2_rejects_a_visible_commit_of_a_deposed_writer() {
    let mut script = Script::default();
    let stale = script.commit(&[put(1)], Reply::Unknown);
    script.commit(&[put(2)], Reply::Committed { position: 1, epoch: 2 });
    script.resolve(stale, Reply::Aborted);
    script.read(2, &[observe_present(1, stale, 1)]);
    script.assert_breaks(&[Promise::P2]);
}

#[test]
fn p3_rejects_part_of_a_transaction() {
    let mut script = Script::default();
    let id = script.commit(&[put(1), put(2)], create_committed_reply(1));
    script.read(1, &[observe_present(1, id, 1), observe_absent(2)]);
    script.assert_breaks(&[Promise::P3]);
}

#[test]
fn p3_rejects_models_that_disagree() {
    let mut script = Script::default();
    script.commit(&[put(1)], create_committed_reply(1));
    script.read(1, &[Observation { key: 1, state: RowState::Inconsistent(DataModel::Edge) }]);
    script.assert_breaks(&[Promise::P3]);
}

#[test]
fn p3_rejects_a_row_from_a_later_position() {
    let mut script = Script::default();
    let id = script.commit(&[put(1)], Reply::Unknown);
    script.read(1, &[observe_present(1, id, 2)]);
    script.assert_breaks(&[Promise::P3]);
}

#[test]
fn p4_rejects_a_read_before_an_acknowledged_position() {
    let stopped_clocks = CheckOptions { clocks_can_stop: true, ..CheckOptions::default() };
    for (min_position, expected_with_stopped_clocks) in
        [(None, &[Promise::P4][..]), (Some(1), &[Promise::P4]), (Some(0), &[])]
    {
        let mut script = Script::default();
        script.commit(&[put(1)], create_committed_reply(1));
        script.read_from(min_position, 0, &[observe_absent(1)]);
        script.assert_breaks(&[Promise::P4]);
        script.assert_breaks_with(stopped_clocks, expected_with_stopped_clocks);
    }
}

#[test]
fn p5_rejects_two_outcomes_for_one_request_id() {
    for (first, second) in [
        (create_committed_reply(1), Reply::Replayed { position: 2 }),
        (create_committed_reply(1), create_committed_reply(1)),
        (create_committed_reply(1), Reply::Aborted),
        (create_committed_reply(1), Reply::NotSeen),
        (Reply::Aborted, create_committed_reply(2)),
        (Reply::Refused, Reply::Replayed { position: 1 }),
    ] {
        let mut script = Script::default();
        let id = script.commit(&[put(1)], first);
        script.resolve(id, second);
        script.assert_breaks(&[Promise::P5]);
    }
}

#[test]
fn p5_rejects_a_visible_refusal_abort_or_second_application() {
    for reply in [Reply::Refused, Reply::Aborted, create_committed_reply(1)] {
        let mut script = Script::default();
        let id = script.commit(&[put(1)], reply);
        script.read(2, &[observe_present(1, id, 2)]);
        script.assert_breaks(&[Promise::P5]);
    }
}

#[test]
fn p5_rejects_a_wait_above_the_limit() {
    let mut script = Script::default();
    let id = script.commit(&[put(1)], Reply::Refused);
    script.clock += 10_000;
    script.retry(id, create_committed_reply(1));
    let options = CheckOptions {
        max_commit_wait: Some(Duration::from_millis(10_000)),
        ..CheckOptions::default()
    };
    script.assert_breaks_with(options, &[Promise::P5]);
}

#[test]
fn rejects_a_lost_update_of_a_conditional_counter() {
    let mut script = Script::default();
    script.commit(&[put(1)], create_committed_reply(1));
    let required = [Precondition { key: 1, version: Some(1) }];
    script.commit_if(&[put(1)], &required, create_committed_reply(2));
    script.assert_breaks(&[]);
    script.commit_if(&[put(1)], &required, create_committed_reply(3));
    script.assert_breaks(&[Promise::StrictSerializability]);
}

#[test]
fn rejects_a_precondition_failure_without_cause() {
    for (required, reported, is_valid) in
        [(1, Some(2), true), (2, Some(2), false), (2, Some(1), false), (2, None, false)]
    {
        let mut script = Script::default();
        script.commit(&[put(1)], create_committed_reply(1));
        script.commit(&[put(1)], create_committed_reply(2));
        let failure = Reply::PreconditionFailed { key: 1, current_version: reported };
        script.commit_if(&[put(1)], &[Precondition { key: 1, version: Some(required) }], failure);
        script.assert_breaks(if is_valid { &[] } else { &[Promise::StrictSerializability] });
    }
}

#[test]
fn rejects_positions_that_contradict_real_time() {
    let mut script = Script::default();
    script.commit(&[put(1)], create_committed_reply(2));
    script.commit(&[put(2)], create_committed_reply(1));
    script.assert_breaks(&[Promise::StrictSerializability]);

    let mut script = Script::default();
    script.read(2, &[]);
    script.read(1, &[]);
    script.assert_breaks(&[Promise::StrictSerializability]);
}

#[test]
fn rejects_a_row_that_nobody_wrote() {
    let mut script = Script::default();
    script.read(1, &[observe_present(1, TransactionId(7), 1)]);
    script.assert_breaks(&[Promise::ValidAnswer]);
}

#[test]
fn accepts_preexisting_rows_only_until_they_are_written() {
    let options = CheckOptions { has_preexisting_rows: true, ..CheckOptions::default() };
    let preexisting = [Observation { key: 1, state: RowState::Preexisting }];
    let mut script = Script::default();
    script.read(5, &preexisting);
    script.assert_breaks_with(options, &[]);
    script.commit(&[put(1)], create_committed_reply(6));
    script.read(6, &preexisting);
    script.assert_breaks_with(options, &[Promise::P1]);
}

#[test]
fn finds_one_lost_write_among_a_million_commits() {
    let mut script = Script::default();
    for position in 1..=1_000_000 {
        let key = (position % 1_000) as u32;
        let id = script.commit(&[put(key)], create_committed_reply(position));
        if position == 777_777 {
            script.read(position, &[observe_absent(key)]);
        } else if position % 4 == 0 {
            script.read(position, &[observe_present(key, id, position)]);
        }
    }
    let report = script.history.check(CheckOptions::default());
    assert_eq!((report.committed_count, report.get_violation_count()), (1_000_000, 1));
}
