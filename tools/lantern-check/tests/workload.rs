//! The generated workload against the reference model, intact and with injected bugs.

use std::collections::BTreeSet;
use std::time::Duration;

use lantern_api::*;
use lantern_check::history::{CheckOptions, CheckReport, Promise};
use lantern_check::{Call, Delivery, ReferenceTenant, Workload};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    LosesWrites,
    DropsEdges,
    KeepsOldVector,
    KeepsOldText,
    IgnoresPreconditions,
    ReadsStaleState,
    ForgetsRequestIds,
}

fn inject_commit_bug(request: &mut CommitRequest, bug: Bug, step: u64) {
    match bug {
        Bug::LosesWrites if request.preconditions.is_empty() => request.operations.clear(),
        Bug::DropsEdges => request.operations.retain(|op| !matches!(op, Operation::UpsertEdge(_))),
        Bug::IgnoresPreconditions => request.preconditions.clear(),
        Bug::ForgetsRequestIds => request.request_id = format!("forgotten-{step}"),
        Bug::KeepsOldVector | Bug::KeepsOldText => {
            if let Some(Operation::Upsert(Upsert { id, fields })) = request.operations.first() {
                let mut set = fields.clone();
                set.remove(if bug == Bug::KeepsOldText { "body" } else { "embedding" });
                let patch = Patch { id: id.clone(), set, create: true, ..Patch::default() };
                request.operations[0] = Operation::Patch(patch);
            }
        }
        _ => {}
    }
}

fn execute_call(
    tenant: &mut ReferenceTenant,
    call: &Call,
    bug: Option<Bug>,
    step: u64,
) -> Result<Vec<u8>, ApiError> {
    let body = match &call.operation {
        TenantOperation::Commit => {
            let mut request = parse_request(&call.body)?;
            bug.inspect(|bug| inject_commit_bug(&mut request, *bug, step));
            serde_json::to_vec(&tenant.commit(&request)?)
        }
        TenantOperation::Query => {
            let mut request: QueryRequest = parse_request(&call.body)?;
            if bug == Some(Bug::ReadsStaleState) && request.min_position.is_none() {
                request.at_position = Some(Position(tenant.get_position().0 / 2));
            }
            serde_json::to_vec(&tenant.query(&request)?)
        }
        TenantOperation::GetRequest { request_id } => {
            serde_json::to_vec(&tenant.get_request(request_id))
        }
        _ => serde_json::to_vec(
            &tenant.resolve(&parse_request::<ResolveRequest>(&call.body)?.request_id),
        ),
    };
    Ok(body.unwrap())
}

/// Delivers calls out of order, and loses some requests and some replies.
fn run_workload(seed: u64, bug: Option<Bug>) -> CheckReport {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut workload = Workload::new(seed, Some(Duration::from_secs(1_700_000_000)));
    let mut tenant =
        ReferenceTenant::new(parse_request(&workload.get_schema()).unwrap(), Position(0));
    let mut pending = Vec::new();
    for step in 0.. {
        let now = Duration::from_millis(step);
        let has_faults = step < 400;
        while has_faults && pending.len() < 4 {
            pending.push(workload.generate_call(now));
        }
        if step == 404 {
            pending.extend(workload.generate_settlement_calls(now));
            pending.extend(workload.generate_replay_calls(now));
            pending.push(workload.generate_audit_call(now));
        }
        if pending.is_empty() {
            if step > 404 {
                break;
            }
            continue;
        }
        let call = pending.swap_remove(random.random_range(0..pending.len()));
        if has_faults && random.random_ratio(1, 10) {
            let delivery = if random.random() { Delivery::NotSent } else { Delivery::Unanswered };
            workload.record_delivery(&call, now, delivery);
            continue;
        }
        let (status, body) = match execute_call(&mut tenant, &call, bug, step) {
            Ok(body) => (200, body),
            Err(error) => (error.code.get_http_status(), error.encode_response()),
        };
        let is_lost = has_faults && random.random_ratio(1, 10);
        let response = Delivery::Response { status, body: &body };
        workload.record_delivery(&call, now, if is_lost { Delivery::Unanswered } else { response });
    }
    workload.get_history().check(CheckOptions::default())
}

#[test]
fn the_reference_model_keeps_every_promise() {
    for seed in 0..8 {
        let report = run_workload(seed, None);
        assert!(report.is_clean(), "seed {seed}: {report}");
        assert!(report.committed_count > 100 && report.aborted_count > 0, "seed {seed}: {report}");
        assert!(report.read_count > 50 && report.unknown_count == 0, "seed {seed}: {report}");
    }
}

#[test]
fn each_injected_bug_breaks_its_promise() {
    for (bug, promise) in [
        (Bug::LosesWrites, Promise::P1),
        (Bug::DropsEdges, Promise::P3),
        (Bug::KeepsOldVector, Promise::P3),
        (Bug::KeepsOldText, Promise::P3),
        (Bug::ReadsStaleState, Promise::P4),
        (Bug::ForgetsRequestIds, Promise::P5),
        (Bug::IgnoresPreconditions, Promise::StrictSerializability),
    ] {
        let broken: BTreeSet<_> = run_workload(1, Some(bug)).violation_counts.into_keys().collect();
        assert!(broken.contains(&promise), "{bug:?} broke only {broken:?}");
    }
}
