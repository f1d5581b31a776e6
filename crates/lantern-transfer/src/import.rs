//! The import pipeline: one reader, parsers on all cores, and parallel commits.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{Stream, StreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use lantern_api::{ErrorCode, Outcome, Schema, TenantDescription};
use lantern_client::TenantClient;
use tokio::task::{JoinSet, spawn_blocking};

use crate::{
    ImportArguments,
    batch::{Batch, EncodedChunk, encode_chunk},
    commit_window::CommitWindow,
    declarations::{check_declared_fields, check_id_key_flag, check_label_flag},
    overload::OverloadRetries,
    repetition::check_repeated_import,
    resumption::{BatchRequest, ImportIdentity, RESTART_ADVICE},
    source::{Dataset, list_files, read_export_schema},
};

const PROGRESS_STEP_COUNT: f64 = 10_000.0;

/// Loads files into `tenant`, which is created if it is missing. Of two records with one id, the
/// later wins. Each commit is atomic; the import as a whole is not.
pub async fn import_file(mut tenant: TenantClient, arguments: ImportArguments) -> Result<()> {
    let (dataset, description) = prepare_import(&tenant, arguments).await?;
    let vector_fields = tenant.require_vector_fields().await?;
    if let Some(name) = dataset.schema.vectors.keys().find(|name| !vector_fields.contains(name)) {
        let progress = tenant.describe().await?.indexing.remove(name);
        if let Some(row) = progress.iter().flat_map(|progress| &progress.invalid_rows).next() {
            bail!(
                "vector field {name:?} cannot be indexed, since stored rows have other values in \
                 it; correct or unset those that GET /v1/tenants/{} lists as invalid_rows, such as {}",
                description.name,
                serde_json::to_string(row)?
            );
        }
        bail!(
            "vector field {name:?} has been dropped, or its stored values are still being indexed"
        );
    }
    let mut identity = ImportIdentity::load_or_create(&dataset, &tenant).await?;
    if identity.is_resumed {
        eprintln!("resuming an interrupted import; --restart would start from the first record");
    }

    let start_time = Instant::now();
    let mut committer = Committer::new(tenant, &dataset.arguments, &identity);
    let input_result = committer.add_chunks(read_chunks(dataset)).await;
    // The records before an error are stored too. If the reader has failed, a later run may read
    // further, and must not take this shorter batch for the complete one with its request id.
    if committer.has_reader_failed {
        identity.forbid_resumption()?;
        committer.is_resumable = false;
    }
    let last_batch = std::mem::take(&mut committer.batch);
    let commit_result =
        committer.submit_batch(last_batch).await.and(committer.wait_for_all().await);
    committer.progress_bar.finish_and_clear();
    let Committer { row_count, edge_count, invalid_count, failure_advice, .. } = committer;
    let seconds = start_time.elapsed().as_secs_f64();
    println!("imported {row_count} rows and {edge_count} edges into {}", description.name);
    eprintln!("{seconds:.1} s, {:.0} records/s", (row_count + edge_count) as f64 / seconds);

    let result = commit_result.and(input_result);
    // Only a failure of the cluster leaves something to resume; a corrected file is a new import.
    if let Some(advice) = failure_advice {
        return result.context(format!("the import stopped; {advice}"));
    }
    identity.finish_import(result.is_ok())?;
    result?;
    ensure!(invalid_count == 0, "skipped {invalid_count} invalid records");
    Ok(())
}

/// Checks the files, and then changes the schema only if it lacks a field, so that a token without
/// the admin scope can import.
async fn prepare_import(
    tenant: &TenantClient,
    arguments: ImportArguments,
) -> Result<(Arc<Dataset>, TenantDescription)> {
    let files = Vec::from_iter(list_files(&arguments)?.into_iter().map(Arc::new));
    let description = match tenant.describe().await {
        Err(error) if error.get_code() == Some(ErrorCode::TenantNotFound) => None,
        result => Some(result?),
    };
    let existing_schema = description.as_ref().map(add_pending_text_fields).unwrap_or_default();
    let mut default_schema = existing_schema.clone();
    default_schema.vectors.extend(
        (description.iter().flat_map(|description| &description.indexing))
            .filter_map(|(name, progress)| Some((name.clone(), progress.vector?))),
    );
    let mut exported_schema = Schema::default();
    for file in &files {
        if let Some(schema) = read_export_schema(file).context(file.name.clone())? {
            exported_schema = merge_schemas(exported_schema, schema);
        }
    }
    let declared_schema =
        arguments.read_schema(&merge_schemas(default_schema, exported_schema.clone()))?;
    let required_schema = merge_schemas(exported_schema, declared_schema.clone());
    let schema = merge_schemas(existing_schema.clone(), required_schema.clone());
    let dataset = Arc::new(Dataset::scan_files(files, arguments, schema)?);
    check_declared_fields(&dataset, &declared_schema, &existing_schema)?;
    check_label_flag(&dataset)?;
    check_id_key_flag(&dataset)?;
    if description.as_ref().is_some_and(|description| description.row_count > 0) {
        check_repeated_import(tenant, &dataset).await?;
    }
    match description {
        Some(description) if dataset.schema == existing_schema => Ok((dataset, description)),
        _ => Ok((dataset, tenant.put_schema(&required_schema).await?)),
    }
}

fn add_pending_text_fields(description: &TenantDescription) -> Schema {
    let mut schema = description.schema.clone();
    schema.text.extend(
        description
            .indexing
            .iter()
            .filter_map(|(name, progress)| Some((name.clone(), progress.text?))),
    );
    schema
}

fn merge_schemas(mut schema: Schema, additions: Schema) -> Schema {
    schema.vectors.extend(additions.vectors);
    schema.text.extend(additions.text);
    schema
}

/// Returns the chunks in file order. The last item is an error of the reader, or `None`.
pub(crate) fn read_chunks(
    dataset: Arc<Dataset>,
) -> impl Stream<Item = Result<Option<EncodedChunk>>> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let (sender, mut receiver) = tokio::sync::mpsc::channel(core_count);
    spawn_blocking(move || {
        let result = dataset.read_chunks(|file, chunk| {
            let (file, dataset) = (file.clone(), dataset.clone());
            let task = spawn_blocking(move || Ok(Some(encode_chunk(chunk, &file, &dataset))));
            sender.blocking_send(task).map_err(|_| anyhow!("the import has stopped"))
        });
        // The end is marked, so that a reader that panics is not taken for one that has finished.
        let _ = sender.blocking_send(spawn_blocking(move || result.map(|()| None)));
    });
    futures::stream::poll_fn(move |context| receiver.poll_recv(context))
        .then(async |task| task.await?)
}

/// Keeps commits in flight, but never two that write the same row or edge.
struct Committer {
    tenant: TenantClient,
    retries: OverloadRetries,
    import_id: String,
    is_resumable: bool,
    has_reader_failed: bool,
    /// The records that are not submitted yet.
    batch: Batch,
    batch_index: usize,
    max_commit_count: usize,
    skips_invalid_records: bool,
    /// While resuming: how many more batches may be absent before all later ones surely are.
    remaining_lookup_count: usize,
    /// Each ends with its batch, whether that was sent, and its latency.
    commits: JoinSet<Result<(Batch, bool, Duration)>>,
    window: CommitWindow,
    key_hashes_in_flight: HashSet<u64>,
    progress_bar: ProgressBar,
    row_count: usize,
    edge_count: usize,
    invalid_count: usize,
    /// Set once any commit has failed for a cause other than one of its records.
    failure_advice: Option<&'static str>,
}

impl Committer {
    fn new(tenant: TenantClient, arguments: &ImportArguments, identity: &ImportIdentity) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {percent}%  {msg}  {eta} left");
        Self {
            window: CommitWindow::new(tenant.get_timeout()),
            retries: OverloadRetries::default(),
            tenant,
            import_id: identity.import_id.clone(),
            is_resumable: identity.is_resumable(),
            has_reader_failed: false,
            batch: Batch::default(),
            batch_index: 0,
            max_commit_count: arguments.concurrency.get(),
            skips_invalid_records: arguments.skip_invalid,
            remaining_lookup_count: if identity.is_resumed {
                arguments.concurrency.get()
            } else {
                0
            },
            commits: JoinSet::new(),
            key_hashes_in_flight: HashSet::new(),
            progress_bar: ProgressBar::new(PROGRESS_STEP_COUNT as u64)
                .with_style(style.expect("the template is valid")),
            row_count: 0,
            edge_count: 0,
            invalid_count: 0,
            failure_advice: None,
        }
    }

    async fn add_chunks(
        &mut self,
        chunks: impl Stream<Item = Result<Option<EncodedChunk>>>,
    ) -> Result<()> {
        let mut chunks = std::pin::pin!(chunks);
        loop {
            let result = chunks.next().await.unwrap_or_else(|| Err(anyhow!("the reader failed")));
            self.has_reader_failed = result.is_err();
            let Some(chunk) = result? else { return Ok(()) };
            for record in chunk.records {
                match record {
                    Ok(record) => {
                        if let Some(batch) = self.batch.take_if_full(&record, &chunk.file_name) {
                            self.submit_batch(batch).await?;
                        }
                        self.batch.add_record(record);
                        self.batch.progress = chunk.progress;
                    }
                    Err(error) if self.skips_invalid_records => {
                        self.invalid_count += 1;
                        self.progress_bar.suspend(|| eprintln!("skipped {error:#}"));
                    }
                    Err(error) => return Err(error),
                }
            }
        }
    }

    async fn submit_batch(&mut self, batch: Batch) -> Result<()> {
        if batch.locations.is_empty() {
            return Ok(());
        }
        while self.commits.len() >= self.max_commit_count
            || self.window.is_full()
            || batch.key_hashes.iter().any(|hash| self.key_hashes_in_flight.contains(hash))
        {
            self.wait_for_commit().await?;
        }
        self.key_hashes_in_flight.extend(&batch.key_hashes);
        let request = BatchRequest::new(&self.import_id, self.batch_index);
        self.batch_index += 1;
        self.window.start_commit(batch.get_byte_count());
        let commit = commit_batch(
            self.tenant.clone(),
            self.retries.clone(),
            request,
            batch,
            self.remaining_lookup_count > 0,
        );
        self.commits.spawn(async move {
            let start_time = Instant::now();
            commit.await.map(|(batch, was_sent)| (batch, was_sent, start_time.elapsed()))
        });
        Ok(())
    }

    async fn wait_for_commit(&mut self) -> Result<()> {
        let result = self.commits.join_next().await.context("no commit is in flight")??;
        if let Err(error) = &result
            && let Some(error) = error.downcast_ref::<lantern_client::Error>()
        {
            self.failure_advice = Some(match error.get_code() {
                Some(ErrorCode::SchemaConflict | ErrorCode::TenantNotFound) => RESTART_ADVICE,
                _ if self.is_resumable => "run the same command again to resume it",
                _ => "run the same command again to import every record again",
            });
        }
        let (batch, was_sent, latency) = result?;
        self.window.finish_commit(batch.get_byte_count(), was_sent.then_some(latency));
        for key_hash in &batch.key_hashes {
            self.key_hashes_in_flight.remove(key_hash);
        }
        self.remaining_lookup_count = self.remaining_lookup_count.saturating_sub(was_sent.into());
        self.row_count += batch.locations.len() - batch.edge_count;
        self.edge_count += batch.edge_count;
        let step = (batch.progress * PROGRESS_STEP_COUNT) as u64;
        self.progress_bar.set_position(step.max(self.progress_bar.position()));
        self.progress_bar
            .set_message(format!("{} rows, {} edges", self.row_count, self.edge_count));
        Ok(())
    }

    async fn wait_for_all(&mut self) -> Result<()> {
        let mut result = Ok(());
        while !self.commits.is_empty() {
            result = result.and(self.wait_for_commit().await);
        }
        result
    }
}

/// Returns the batch and whether it was sent. The lookup only saves the upload: a committed batch
/// that is sent again is replayed.
async fn commit_batch(
    tenant: TenantClient,
    retries: OverloadRetries,
    mut request: BatchRequest,
    batch: Batch,
    looks_up_first: bool,
) -> Result<(Batch, bool)> {
    if looks_up_first && let Ok(Some(_)) = request.find_commit(&tenant).await {
        return Ok((batch, false));
    }
    loop {
        let request_id = request.format_id();
        let encode_commit = |ticket: Option<&str>| batch.encode_body(&request_id, ticket);
        let send_commit = || tenant.commit_load_batch(&request_id, encode_commit);
        match retries.repeat_call(&tenant, send_commit).await {
            Ok(_) => return Ok((batch, true)),
            Err(error) if error.get_code() == Some(ErrorCode::RequestAborted) => {
                request.skip_aborted_id();
            }
            Err(lantern_client::Error::Api(error)) if error.outcome != Outcome::Unknown => {
                return Err(match locate_operation(&batch, &error.message) {
                    Some(message) => anyhow!(message),
                    None => lantern_client::Error::Api(error).into(),
                });
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// Replaces `operations[index]` in a node's message with the location of that record.
fn locate_operation(batch: &Batch, message: &str) -> Option<String> {
    let (index, cause) = message.strip_prefix("operations[")?.split_once(']')?;
    let location = batch.locations.get(index.parse::<usize>().ok()?)?;
    let (first, last) = (batch.locations.first()?, batch.locations.last()?);
    Some(format!(
        "{}: {location}{cause}; no record from {first} to {last} was imported",
        batch.file_name
    ))
}
