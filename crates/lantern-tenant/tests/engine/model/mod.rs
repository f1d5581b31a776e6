//! Property tests: the engine answers every request like the naive reference model, through random
//! commits, schema changes, checkpoints, compactions and takeovers. Two seeds in five divide the parts
//! among several holders, differently at each position.
//!
//! `LANTERN_MODEL_SEEDS=100..200` runs other seeds; a failure names the seed that repeats it.

mod generator;
mod graph_queries;
mod hubs;
mod indexing;
mod multi_tenant;
mod papers;
mod ranking_controls;
pub mod shards;
mod thresholds;

use std::{collections::BTreeSet, sync::Arc};

use lantern_api::{ApiError, Position, QueryResponse, Schema};
use lantern_check::{ReferenceTenant, compare_responses};
use lantern_index::text::AnalyzerVersion;
use lantern_tenant::{TenantError, TenantOptions};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use crate::support::{Owner, create_initial_schema, parse, remove_nulls};
use generator::{Generator, get_additional_schema};
use shards::RandomShards;

/// Those that return rows come first, so that the others can start from them.
const QUERY_TYPES: [&str; 6] = ["get", "search", "scan", "traverse", "edges", "count"];
const MAX_PAGE_COUNT: usize = 6;

struct Comparison {
    /// Declaring a text field again would update its analyzer, which the model does not know.
    has_old_analyzers: bool,
    seed: u64,
    generator: Generator,
    owner: Owner,
    shards: Arc<RandomShards>,
    model: ReferenceTenant,
    pinned_positions: Vec<Position>,
    last_commit: Option<Value>,
}

fn unwrap_api_error<T>(result: Result<T, TenantError>) -> Result<T, ApiError> {
    result.map_err(|error| match error {
        TenantError::Api(error) => error,
        other => panic!("expected an API error, got {other:?}"),
    })
}

fn is_fused_search(query: &Value) -> bool {
    query.get("vector").is_some() && query.get("text").is_some()
}

/// Later queries may start from the rows of a search, so only the first difference is decisive.
fn is_first_difference_fused(
    request: &Value,
    actual: &QueryResponse,
    expected: &QueryResponse,
) -> bool {
    let has_difference = |index: &usize| {
        let [mut actual, mut expected] = [actual.clone(), expected.clone()];
        actual.results.truncate(index + 1);
        expected.results.truncate(index + 1);
        compare_responses(&actual, &expected).is_err()
    };
    let first_index = (0..expected.results.len()).find(has_difference);
    first_index.is_some_and(|index| is_fused_search(&request["queries"][index]))
}

impl Comparison {
    async fn create(seed: u64, id_count: usize) -> Self {
        Self::create_with_analyzer(seed, id_count, None).await
    }

    async fn create_with_analyzer(
        seed: u64,
        id_count: usize,
        old_analyzer: Option<AnalyzerVersion>,
    ) -> Self {
        let mut generator = Generator::new(seed, id_count);
        // Low thresholds bring frozen runs and background work into a short history.
        let options = TenantOptions {
            freeze_row_count: 4 << generator.draw_below(6),
            apply_record_count: 1 << generator.draw_below(5),
            checkpoint_bytes: 20_000 << (2 * generator.draw_below(5)),
            max_inline_merge_bytes: 1_000 << (4 * generator.draw_below(3)),
            min_bulk_patch_row_count: [0, 0, 0, 8][seed as usize % 4],
            activation_delay: indexing::ACTIVATION_DELAY,
            ..TenantOptions::default()
        };
        let mut additions: Schema = parse(get_additional_schema());
        let owner = match old_analyzer {
            None => Owner::create_with(options).await,
            Some(analyzer_version) => {
                let mut schema: Schema = parse(create_initial_schema());
                schema.text.append(&mut additions.text);
                additions.vectors.append(&mut schema.vectors);
                Owner::create_with_analyzer(options, json!(schema.text), analyzer_version).await
            }
        };
        let shards = RandomShards::new(&owner, [0, 3, 0, 2, 0][seed as usize % 5]);
        owner.context.set_shard_router(shards.clone());
        owner.tenant.update_schema(additions).await.unwrap();
        let description = owner.tenant.describe("").await.unwrap();
        let model = ReferenceTenant::new(description.schema, description.position);
        Self {
            has_old_analyzers: old_analyzer.is_some(),
            seed,
            generator,
            owner,
            shards,
            model,
            pinned_positions: Vec::new(),
            last_commit: None,
        }
    }

    async fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            match self.generator.draw_below(20) {
                0..12 => self.compare_random_commit().await,
                12..15 => self.run_maintenance().await,
                15 => self.compare_schema_change().await,
                16 | 17 => self.compare_pages().await,
                _ => self.compare_all_query_types().await,
            }
        }
        self.compare_all_query_types().await;
    }

    async fn insert_data(&mut self, operation_count: usize) {
        let operations =
            (0..operation_count).map(|_| self.generator.generate_insertion()).collect();
        self.compare_commit(Value::Array(operations), Vec::new()).await;
    }

    async fn compare_random_commit(&mut self) {
        if let Some(request) = self.last_commit.clone().filter(|_| self.generator.draw_chance(5)) {
            return self.compare_commit_request(request).await;
        }
        let mut preconditions = Vec::new();
        let recent_position =
            self.model.get_position().0.saturating_sub(self.generator.draw_below(3) as u64);
        if self.generator.draw_chance(10) {
            preconditions.push(json!({"position": recent_position}));
        }
        if self.generator.draw_chance(15) {
            let id = self.generator.generate_id();
            let request = parse(json!({"queries": [{"type": "get", "ids": [id]}]}));
            let rows = self.model.query(&request).unwrap().results.remove(0).rows.unwrap();
            let version =
                rows.first().map(|row| row.version).filter(|_| self.generator.draw_chance(70));
            preconditions.push(json!({"id": id, "version": version}));
        }
        let operation_count = 1 + self.generator.draw_below(8);
        let operations =
            (0..operation_count).map(|_| self.generator.generate_operation()).collect();
        self.compare_commit(operations, preconditions).await;
    }

    async fn compare_commit(&mut self, operations: Value, preconditions: Vec<Value>) {
        let id = self.owner.create_request_id();
        let request =
            json!({"request_id": id, "preconditions": preconditions, "operations": operations});
        self.last_commit = Some(request.clone());
        self.compare_commit_request(request).await;
    }

    async fn compare_commit_request(&mut self, request: Value) {
        let actual = unwrap_api_error(self.owner.send(request.clone()).await);
        let expected = self.model.commit(&parse(request.clone()));
        let [actual_summary, expected_summary] = [&actual, &expected].map(|result| match result {
            Ok(reply) => json!([reply.position, reply.replayed, reply.affected]),
            Err(error) => json!([error.code, error.outcome]),
        });
        assert_eq!(actual_summary, expected_summary, "seed {}: {request}: {actual:?}", self.seed);
    }

    async fn run_maintenance(&mut self) {
        let tenant = &self.owner.tenant;
        match self.generator.draw_below(10) {
            0..5 => drop(tenant.checkpoint().await.unwrap()),
            5 => drop(tenant.compact().await.unwrap()),
            6 => {
                let pin = tenant.pin_snapshot(parse(json!({"ttl_seconds": 86_400}))).await.unwrap();
                self.pinned_positions.push(pin.position);
            }
            _ => {
                let successor = self.owner.take_over().await;
                successor.context.set_shard_router(self.shards.clone());
                std::mem::replace(&mut self.owner, successor).tenant.stop();
            }
        }
    }

    async fn compare_schema_change(&mut self) {
        let (name, schema) = self.generator.generate_schema_change();
        if self.generator.draw_chance(80) {
            let position = self.owner.tenant.drop_field(name).await.unwrap();
            assert_eq!(position, self.model.drop_field(name), "seed {}: drop {name}", self.seed);
        } else if self.has_old_analyzers {
            return;
        }
        self.compare_declaration(schema).await;
    }

    async fn compare_declaration(&mut self, mut schema: Value) {
        if let Some(Value::Object(fields)) = schema.get_mut("vectors")
            && self.generator.has_f16_vectors
        {
            fields.values_mut().for_each(|field| field["type"] = json!("f16"));
        }
        let actual = unwrap_api_error(self.owner.tenant.update_schema(parse(schema.clone())).await);
        let expected = self.model.update_schema(&parse(schema.clone()));
        let get_code = |error: ApiError| error.code;
        assert_eq!(
            actual.err().map(get_code),
            expected.err().map(get_code),
            "seed {}: {schema}",
            self.seed
        );
        self.compare_description().await;
    }

    /// Declares the text fields of write version 2 again. The model has no analyzer versions, so it
    /// only follows the positions of the update, which must change no row and no declaration.
    async fn update_analyzers(&mut self) {
        self.has_old_analyzers = false;
        let schema = json!({"text": self.model.get_schema().text});
        self.owner.tenant.update_schema(parse(schema)).await.unwrap();
        tokio::time::sleep(4 * indexing::ACTIVATION_DELAY).await;
        let position = self.owner.tenant.describe("").await.unwrap().position;
        // One record declares the fields, and at most one activates each.
        let max_record_count = 1 + self.model.get_schema().text.len() as u64;
        assert!(position.0 <= self.model.get_position().0 + max_record_count, "seed {}", self.seed);
        while self.model.get_position() < position {
            self.model.restore_position(self.model.get_position());
        }
        self.compare_description().await;
    }

    async fn compare_description(&self) {
        let description = self.owner.tenant.describe("").await.unwrap();
        let pending = self.model.get_pending_schema();
        let pending_names = BTreeSet::from_iter(pending.vectors.keys().chain(pending.text.keys()));
        assert!(
            description.indexing.keys().eq(pending_names),
            "seed {}: {description:?}",
            self.seed
        );
        assert_eq!(
            (&description.schema, description.row_count, description.position),
            (self.model.get_schema(), self.model.get_row_count(), self.model.get_position()),
            "seed {}",
            self.seed
        );
    }

    async fn compare_all_query_types(&mut self) {
        for _ in 0..4 {
            let generate =
                |(index, name): (usize, _)| self.generator.generate_query(name, index.min(4));
            let queries = QUERY_TYPES.into_iter().enumerate().map(generate).collect();
            let mut request = self.generator.generate_request(queries);
            if !self.pinned_positions.is_empty() && self.generator.draw_chance(20) {
                let index = self.generator.draw_below(self.pinned_positions.len());
                request["at_position"] = json!(self.pinned_positions[index]);
                request["min_position"] = Value::Null;
            }
            self.compare_query(&request, &request).await;
        }
    }

    /// Follows each side's own cursors, with commits and compactions between the pages.
    async fn compare_pages(&mut self) {
        for query_type in ["scan", "scan", "edges", "aggregate", "aggregate", "aggregate"] {
            let query = self.generator.generate_query(query_type, 0);
            self.compare_query_pages(query).await;
        }
    }

    async fn compare_query_pages(&mut self, query: Value) {
        let mut request = self.generator.generate_request(vec![query]);
        let mut model_request = request.clone();
        for _ in 0..MAX_PAGE_COUNT {
            let Some([actual, expected]) = self.compare_query(&request, &model_request).await
            else {
                break;
            };
            let Some(cursor) = &actual.results[0].next_cursor else { break };
            request["queries"][0]["cursor"] = json!(cursor);
            model_request["queries"][0]["cursor"] = json!(expected.results[0].next_cursor);
            match self.generator.draw_below(20) {
                0..3 => self.compare_random_commit().await,
                3 => drop(self.owner.tenant.compact().await.unwrap()),
                _ => {}
            }
        }
    }

    /// Two BM25 scores can be equal in exact arithmetic and round differently in the engine and the
    /// model, which swaps two ranks of a fusion. Returns whether a text side shows just that.
    async fn has_rounding_in_fusion(&self, request: &Value) -> bool {
        let mut request = request.clone();
        let queries = request["queries"].as_array_mut().unwrap();
        queries.retain(is_fused_search);
        for query in queries {
            *query = remove_nulls(
                json!({"type": "search", "text": query["text"], "filter": query["filter"], "limit": 10_000}),
            );
        }
        let actual = self.owner.query(request.clone()).await.unwrap();
        let expected = self.model.query(&parse(request)).unwrap();
        let get_ids = |response: &QueryResponse| -> Vec<String> {
            let rows = response.results.iter().flat_map(|result| result.rows.iter().flatten());
            rows.map(|row| row.id.clone()).collect()
        };
        compare_responses(&actual, &expected).is_ok() && get_ids(&actual) != get_ids(&expected)
    }

    /// Returns both replies, unless both are the same error.
    async fn compare_query(
        &self,
        request: &Value,
        model_request: &Value,
    ) -> Option<[QueryResponse; 2]> {
        let actual = unwrap_api_error(self.owner.query(request.clone()).await);
        match (actual, self.model.query(&parse(model_request.clone()))) {
            (Ok(actual), Ok(expected)) => match compare_responses(&actual, &expected) {
                Ok(()) => Some([actual, expected]),
                Err(_)
                    if is_first_difference_fused(model_request, &actual, &expected)
                        && self.has_rounding_in_fusion(model_request).await =>
                {
                    None
                }
                Err(difference) => panic!("seed {}: {model_request}\n{difference}", self.seed),
            },
            (Err(actual), Err(expected)) if actual.code == expected.code => None,
            (actual, expected) => {
                panic!(
                    "seed {}: {request}\n{:?}\nexpected {:?}",
                    self.seed,
                    actual.err(),
                    expected.err()
                )
            }
        }
    }
}

/// Runs `test` on a fresh runtime for each seed, so that one seed cannot affect another.
fn run_seeds(default_seeds: impl Iterator<Item = u64>, test: impl AsyncFn(u64)) {
    let seeds: Vec<_> =
        std::env::var("LANTERN_MODEL_SEEDS").map_or(default_seeds.collect(), |range| {
            let (start, end) = range.split_once("..").expect("LANTERN_MODEL_SEEDS is START..END");
            (start.parse().unwrap()..end.parse().unwrap()).collect()
        });
    for seed in seeds {
        println!("running seed {seed}");
        lantern_virtual_time::run_with_seed(0, test(seed));
    }
}

#[test]
fn small_tenant_matches_the_reference_model() {
    // In seed 303, a patch once brought back a dropped field from a retained log record.
    run_seeds((0..40).chain([303]), async |seed| {
        let mut comparison = Comparison::create(seed, 30).await;
        comparison.insert_data(80).await;
        comparison.run_steps(100).await;
    });
}

#[test]
fn tenant_with_f16_vectors_matches_the_reference_model() {
    run_seeds(0..12, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        let mut comparison = Comparison::create(seed, 30).await;
        comparison.generator.has_f16_vectors = true;
        comparison.owner.tenant.drop_field("point").await.unwrap();
        comparison.model.drop_field("point");
        comparison.compare_declaration(get_additional_schema()).await;
        for _ in 0..8 {
            comparison.insert_data(10).await;
        }
        comparison.run_steps(60).await;
        comparison.run_indexing_steps(30).await;
    });
}

#[test]
fn tenant_matches_the_reference_model_before_and_after_an_upgrade() {
    run_seeds((0..40).chain([303]), async |seed| {
        let mut comparison =
            Comparison::create_with_analyzer(seed, 30, Some(AnalyzerVersion::V2)).await;
        comparison.insert_data(80).await;
        comparison.run_steps(100).await;
        for _ in 0..10 {
            let successor = comparison.owner.take_over().await;
            successor.context.set_shard_router(comparison.shards.clone());
            std::mem::replace(&mut comparison.owner, successor).tenant.stop();
            // The text fields keep their analyzer until they are declared again.
            for _ in 0..8 {
                comparison.compare_random_commit().await;
                comparison.run_maintenance().await;
            }
            comparison.compare_all_query_types().await;
        }
        comparison.update_analyzers().await;
        comparison.run_steps(40).await;
    });
}

#[test]
fn commits_during_a_replay_match_the_reference_model() {
    run_seeds(0..24, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        let mut comparison = Comparison::create(seed, 30).await;
        for _ in 0..30 {
            comparison.insert_data(20).await;
            comparison.owner.tenant.checkpoint().await.unwrap();
            for _ in 0..3 {
                comparison.compare_random_commit().await;
            }
            let successor = comparison.owner.take_over_with_late_replay().await;
            successor.context.set_shard_router(comparison.shards.clone());
            std::mem::replace(&mut comparison.owner, successor).tenant.stop();
            comparison.compare_random_commit().await;
        }
        comparison.compare_all_query_types().await;
    });
}

/// Runs of this size have many blocks, bitmap postings, and hubs that take several pages.
#[test]
fn large_tenant_matches_the_reference_model() {
    run_seeds(0..2, async |seed| {
        let mut comparison = Comparison::create(seed, 4000).await;
        for operation_count in [9000, 1500, 300] {
            comparison.insert_data(operation_count).await;
            comparison.owner.tenant.checkpoint().await.unwrap();
        }
        comparison.run_steps(25).await;
    });
}

#[test]
fn tenant_with_many_bulk_patches_matches_the_reference_model() {
    run_seeds(0..24, async |seed| {
        let mut comparison = Comparison::create(seed, 60).await;
        comparison.insert_data(160).await;
        comparison.owner.tenant.checkpoint().await.unwrap();
        for _ in 0..30 {
            let generator = &mut comparison.generator;
            let generate_operation = |_| match generator.draw_chance(60) {
                true => generator.generate_bulk_patch(),
                false => generator.generate_operation(),
            };
            let operations = (0..3).map(generate_operation).collect();
            comparison.compare_commit(operations, Vec::new()).await;
            comparison.run_steps(3).await;
        }
    });
}
