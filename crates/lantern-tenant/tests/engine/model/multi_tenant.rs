//! Searches of three tenants with the same ids, whose fields have other ids in each schema.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use lantern_api::{
    ApiError, MultiTenantRequest, MultiTenantResponse, MultiTenantSearch, QueryResponse,
    TenantName, TenantOperation, parse_request,
};
use lantern_check::{compare_responses, search_tenants};
use lantern_tenant::{Tenant, TenantConnector};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{Comparison, Generator, is_fused_search, run_seeds, unwrap_api_error};
use crate::support::{parse, remove_nulls};

const NAMES: [&str; 3] = ["large", "small", "tiny"];

/// Calls the tenants in this process. Each operation takes a millisecond.
#[derive(Default)]
struct LocalConnector {
    tenants: Mutex<BTreeMap<String, Tenant>>,
    /// The tenant, the snapshot and the body of each phase.
    phases: Mutex<Vec<(Tenant, u128, Bytes)>>,
    hold_count: AtomicUsize,
    drops_releases: bool,
}

impl LocalConnector {
    fn new(comparisons: &[Comparison]) -> Self {
        let tenants = comparisons.iter().map(|comparison| comparison.owner.tenant.clone());
        let tenants = Mutex::new(NAMES.map(String::from).into_iter().zip(tenants).collect());
        Self { tenants, ..Self::default() }
    }

    /// Returns whether the snapshot of any phase is still held.
    async fn has_held_snapshot(&self) -> bool {
        let phases = self.phases.lock().clone();
        for (tenant, id, body) in phases {
            if tenant.search_snapshot(id, body).await.is_ok() {
                return true;
            }
        }
        false
    }
}

impl TenantConnector for LocalConnector {
    fn hold_snapshot(
        &self,
        name: &TenantName,
        id_prefix: u64,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let tenant = self.tenants.lock()[name.as_str()].clone();
        self.hold_count.fetch_add(1, Relaxed);
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            unwrap_api_error(tenant.hold_snapshot(parse_request(&body)?, Some(id_prefix)).await)
        })
    }

    fn call_owner(
        &self,
        name: &TenantName,
        operation: TenantOperation,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let tenant = self.tenants.lock()[name.as_str()].clone();
        let TenantOperation::SearchSnapshot { id } = operation else { panic!("{operation:?}") };
        self.phases.lock().push((tenant.clone(), id, body.clone()));
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            unwrap_api_error(tenant.search_snapshot(id, body).await)
        })
    }

    fn notify_owner(&self, name: &TenantName, operation: TenantOperation) {
        if let (TenantOperation::ReleaseSnapshot { id }, false) = (operation, self.drops_releases) {
            self.tenants.lock()[name.as_str()].release_snapshot(id);
        }
    }
}

impl Generator {
    fn generate_multi_tenant_request(&mut self) -> Value {
        let mut search = self.generate_controlled_search();
        if search.get("filter").is_some() {
            search["filter"] = self.generate_paper_filter();
        }
        if search.get("text").is_some() {
            search["text"]["prefix"] = self.draw_chance(20).into();
            search["snippets"] = json!({"fields": ["body"], "length": 12});
        }
        let tenants = NAMES.map(|name| {
            let filter = self.draw_chance(30).then(|| json!({"$not": self.generate_filter()}));
            remove_nulls(json!({"name": name, "filter": filter, "min_position": self.draw_chance(80).then_some(0)}))
        });
        // With shrunk thresholds, a search can read the simulated bucket for over the default 10 s.
        json!({"tenants": tenants, "queries": [search], "timeout_ms": 600_000})
    }
}

/// Returns the replies of the engine and of the model, unless both are the same error.
async fn run_request(
    comparisons: &[Comparison],
    connector: &Arc<LocalConnector>,
    request: &Value,
) -> Option<[QueryResponse; 2]> {
    let search = MultiTenantSearch::parse(request.to_string().as_bytes(), None).ok()?;
    let request = &search.request;
    let models = Vec::from_iter(comparisons.iter().map(|comparison| &comparison.model));
    let connector: Arc<dyn TenantConnector> = connector.clone();
    let actual = comparisons[0].owner.context.search_tenants(&search, &connector).await;
    let convert = |response: MultiTenantResponse| {
        QueryResponse { results: response.results, ..Default::default() }.parse_fields().unwrap()
    };
    match (actual, search_tenants(&models, request)) {
        (Ok(actual), Ok(expected)) => {
            assert_eq!(actual.positions, expected.positions);
            Some([actual, expected].map(convert))
        }
        (Err(actual), Err(expected)) if actual.code == expected.code => None,
        (actual, expected) => {
            panic!("{}\n{:?}\nexpected {:?}", json!(request), actual.err(), expected.err())
        }
    }
}

/// See [`Comparison::has_rounding_in_fusion`].
async fn has_rounding_in_fusion(
    comparisons: &[Comparison],
    connector: &Arc<LocalConnector>,
    request: &Value,
) -> bool {
    let search = &request["queries"][0];
    let text_search = json!({"type": "search", "text": search["text"], "filter": search["filter"], "limit": 10_000});
    let request = json!({"tenants": request["tenants"], "queries": [remove_nulls(text_search)]});
    let [actual, expected] = run_request(comparisons, connector, &request).await.unwrap();
    let [actual_keys, expected_keys] = [&actual, &expected].map(|response| {
        Vec::from_iter(response.results[0].rows.iter().flatten().map(|row| (&row.id, &row.tenant)))
    });
    compare_responses(&actual, &expected).is_ok() && actual_keys != expected_keys
}

async fn create_tenants(seed: u64) -> Vec<Comparison> {
    let mut comparisons = Vec::new();
    for (index, id_count) in [200, 40, 5].into_iter().enumerate() {
        let mut comparison = Comparison::create(3 * seed + index as u64, id_count).await;
        // Declaring a field again gives it another id.
        for _ in 0..index {
            comparison.owner.tenant.drop_field("point").await.unwrap();
            comparison.model.drop_field("point");
            comparison.compare_declaration(super::get_additional_schema()).await;
        }
        comparisons.push(comparison);
    }
    comparisons
}

#[test]
fn searches_of_several_tenants_match_the_reference_model() {
    run_seeds(0..8, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        let (mut comparisons, mut row_count) = (create_tenants(seed).await, 0);
        for round in 0..5 {
            for (comparison, operation_count) in comparisons.iter_mut().zip([150, 40, 2 * round]) {
                for _ in 0..operation_count.min(1) {
                    comparison.insert_data(operation_count).await;
                    comparison.run_maintenance().await;
                    comparison.compare_random_commit().await;
                }
            }
            if round == 4 {
                comparisons[1].compare_schema_change().await;
            }
            let connector = &Arc::new(LocalConnector::new(&comparisons));
            for _ in 0..24 {
                let request = comparisons[0].generator.generate_multi_tenant_request();
                let Some([actual, expected]) = run_request(&comparisons, connector, &request).await
                else {
                    continue;
                };
                row_count += actual.results[0].rows.as_ref().unwrap().len();
                if let Err(difference) = compare_responses(&actual, &expected) {
                    let is_rounding = is_fused_search(&request["queries"][0])
                        && has_rounding_in_fusion(&comparisons, connector, &request).await;
                    assert!(is_rounding, "seed {seed}: {request}\n{difference}");
                }
            }
            assert!(!connector.has_held_snapshot().await, "seed {seed}");
        }
        assert!(row_count > 200, "seed {seed}: {row_count} rows");
    });
}

fn create_text_request() -> Value {
    let search = json!({"type": "search", "text": {"field": "body", "query": "fox owl"}});
    json!({"tenants": NAMES.map(|name| json!({"name": name, "min_position": 0})), "queries": [search]})
}

#[lantern_virtual_time::test]
async fn search_starts_again_if_a_snapshot_is_lost_between_its_phases() {
    let mut comparisons = create_tenants(0).await;
    comparisons[0].insert_data(50).await;
    comparisons[1].insert_data(50).await;
    let (connector, request) =
        (&Arc::new(LocalConnector::new(&comparisons)), create_text_request());
    let lose_snapshot = async {
        while connector.phases.lock().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let (tenant, id, _) = connector.phases.lock()[0].clone();
        tenant.release_snapshot(id);
    };
    let (responses, ()) =
        tokio::join!(run_request(&comparisons, connector, &request), lose_snapshot);
    let [actual, expected] = responses.unwrap();
    compare_responses(&actual, &expected).unwrap();
    assert_eq!(connector.hold_count.load(Relaxed), 2 * NAMES.len());
    assert!(!connector.has_held_snapshot().await);
}

#[lantern_virtual_time::test]
async fn held_snapshot_expires_with_the_timeout_if_its_release_is_lost() {
    let comparisons = create_tenants(0).await;
    let connector =
        &Arc::new(LocalConnector { drops_releases: true, ..LocalConnector::new(&comparisons) });
    run_request(&comparisons, connector, &create_text_request()).await.unwrap();
    assert!(connector.has_held_snapshot().await);
    tokio::time::sleep(parse::<MultiTenantRequest>(create_text_request()).get_timeout()).await;
    assert!(!connector.has_held_snapshot().await);
}
