//! What an import does about the earlier imports into its tenant that have not finished.
//!
//! The request id of a batch is the import's id plus the batch's index. A state file keeps the
//! import's id until it has finished, so a second run of the same command makes the same request
//! ids, and the tenant knows which have committed. Any other import first aborts the ids that may
//! still be in flight, so that none overwrites its rows later. An aborted batch has a further
//! request id, with which it can be resumed.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use lantern_api::{ErrorCode, Position, RequestStatus, Schema};
use lantern_client::{Error, TenantClient, generate_request_id};
use twox_hash::XxHash3_128;

use crate::{
    ImportArguments,
    batch::{Batch, encode_chunk},
    overload::OverloadRetries,
    overwrites::find_record_change,
    source::{Dataset, InputFile},
    state_file::{ImportState, StateDirectory, StateFile},
    stored_records::RecordChange,
};

pub(crate) const RESTART_ADVICE: &str = "pass --restart to import every record again";
const HASH_BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct ImportIdentity {
    pub(crate) import_id: String,
    pub(crate) is_resumed: bool,
    state_file: Option<StateFile>,
}

impl ImportIdentity {
    /// Continues the import of the same files and flags into `tenant`, or starts a new one.
    /// Afterwards no commit of another interrupted import can take effect.
    pub(crate) async fn load_or_create(
        dataset: &Arc<Dataset>,
        tenant: &TenantClient,
    ) -> Result<Self> {
        let new_state = ImportState {
            import_id: generate_request_id(),
            input_hash: Some(hash_inputs(dataset)?),
            version: env!("CARGO_PKG_VERSION").into(),
            schema: dataset.schema.clone(),
            generation: tenant.get_commit_generation().context("the generation is not set")?,
            urls: tenant.list_urls(),
            concurrency: dataset.arguments.concurrency.get(),
            resolved_urls: Vec::new(),
            is_superseded: false,
            verified_position: Position::default(),
        };
        let mut directory = match StateDirectory::open_directory(tenant.get_name()) {
            Ok(directory) => directory,
            Err(error) => {
                eprintln!(
                    "warning: an interrupted import will start from the beginning: {error:#}"
                );
                return Ok(Self {
                    import_id: new_state.import_id,
                    is_resumed: false,
                    state_file: None,
                });
            }
        };
        let shares_url = |urls: &[String]| urls.iter().any(|url| new_state.urls.contains(url));
        let has_same_input = |state: &ImportState| {
            state.input_hash.is_some() && state.input_hash == new_state.input_hash
        };
        ensure!(
            !directory
                .running_imports
                .iter()
                .any(|state| has_same_input(state) && shares_url(&state.urls)),
            "another process is importing the same files into {}; wait for it, or terminate it",
            tenant.get_name()
        );

        let (mut resumed_file, mut other_files) = (None, Vec::new());
        for mut file in std::mem::take(&mut directory.interrupted_imports) {
            let state = &mut file.state;
            if !has_same_input(state) && shares_url(&state.resolved_urls) {
                other_files.push(file);
                continue;
            }
            let may_resume =
                has_same_input(state) && !dataset.arguments.restart && resumed_file.is_none();
            let mut has_commit =
                has_same_input(state) && has_committed_batch(tenant, state).await?;
            if !(shares_url(&state.resolved_urls) || (may_resume && has_commit)) {
                has_commit = resolve_batches(tenant, state).await?;
                state.resolved_urls.extend_from_slice(&new_state.urls);
                file.save_state()?;
            }
            let state = &file.state;
            let is_same_database = has_commit || shares_url(&state.urls);
            let is_resumable_later =
                has_commit && state.input_hash.is_some() && !has_same_input(state);
            if may_resume && has_commit {
                resumed_file = Some(file);
            } else if is_same_database && !is_resumable_later {
                file.remove_file()?;
            } else {
                other_files.push(file);
            }
        }

        let is_resumed = resumed_file.is_some();
        let file = match resumed_file {
            None => {
                supersede_imports(other_files, tenant).await?;
                directory.create_file(new_state)?
            }
            Some(mut file) => {
                let state = &mut file.state;
                check_resumption(state, &new_state, dataset, tenant).await?;
                supersede_imports(other_files, tenant).await?;
                state.concurrency = state.concurrency.max(new_state.concurrency);
                state.urls.retain(|url| !new_state.urls.contains(url));
                state.urls.extend(new_state.urls);
                state.resolved_urls.clear();
                file.save_state()?;
                file
            }
        };
        Ok(Self { import_id: file.state.import_id.clone(), is_resumed, state_file: Some(file) })
    }

    pub(crate) fn is_resumable(&self) -> bool {
        self.state_file.is_some()
    }

    /// Makes the next run of the same command a new import, which first aborts this one's commits.
    pub(crate) fn forbid_resumption(&mut self) -> Result<()> {
        let Some(file) = &mut self.state_file else { return Ok(()) };
        file.state.input_hash = None;
        file.save_state()
    }

    /// Makes the next run of the same command a new import. Each commit of this run must have an
    /// outcome. Unless it `is_complete`, an earlier run may have sent further ones.
    pub(crate) fn finish_import(mut self, is_complete: bool) -> Result<()> {
        if is_complete || !self.is_resumed {
            return self.state_file.map_or(Ok(()), StateFile::remove_file);
        }
        self.forbid_resumption()
    }
}

/// The request ids of one batch. Each is used only after the one before it has been aborted.
pub(crate) struct BatchRequest {
    prefix: String,
    aborted_count: usize,
}

impl BatchRequest {
    pub(crate) fn new(import_id: &str, batch_index: usize) -> Self {
        Self { prefix: format!("import-{import_id}-{batch_index}"), aborted_count: 0 }
    }

    pub(crate) fn format_id(&self) -> String {
        match self.aborted_count {
            0 => self.prefix.clone(),
            count => format!("{}-{count}", self.prefix),
        }
    }

    pub(crate) fn skip_aborted_id(&mut self) {
        self.aborted_count += 1;
    }

    /// Skips the aborted ids, and returns the position of the next one if it has committed.
    pub(crate) async fn find_commit(
        &mut self,
        tenant: &TenantClient,
    ) -> Result<Option<Position>, Error> {
        loop {
            match tenant.get_request_status(&self.format_id()).await? {
                RequestStatus::Aborted => self.skip_aborted_id(),
                RequestStatus::Committed { position } => return Ok(Some(position)),
                RequestStatus::NotSeen => return Ok(None),
            }
        }
    }
}

/// Records in `files` that this import may overwrite the batches that they committed to `tenant`.
async fn supersede_imports(files: Vec<StateFile>, tenant: &TenantClient) -> Result<()> {
    for mut file in files {
        if !file.state.is_superseded && has_committed_batch(tenant, &file.state).await? {
            file.state.is_superseded = true;
            file.save_state()?;
        }
    }
    Ok(())
}

/// A later batch is sent only after one of the first `concurrency` has committed.
async fn has_committed_batch(tenant: &TenantClient, state: &ImportState) -> Result<bool> {
    let find_commit =
        async |index| BatchRequest::new(&state.import_id, index).find_commit(tenant).await;
    Ok(try_join_all((0..state.concurrency).map(find_commit)).await?.iter().any(Option::is_some))
}

/// Aborts the batches that may be in flight, and returns whether any batch has committed. Batches
/// are sent in order, so only the first `concurrency` of the uncommitted ones can have been sent.
async fn resolve_batches(tenant: &TenantClient, state: &ImportState) -> Result<bool> {
    let retries = OverloadRetries::default();
    let resolve_batch = async |index| -> Result<bool, Error> {
        let mut request = BatchRequest::new(&state.import_id, index);
        if request.find_commit(tenant).await?.is_some() {
            return Ok(true);
        }
        let request_id = request.format_id();
        Ok(retries.repeat_call(tenant, || tenant.resolve(&request_id)).await?
            != RequestStatus::Aborted)
    };
    let (mut batch_count, mut aborted_count) = (0, 0);
    while aborted_count < state.concurrency {
        let indexes = batch_count..batch_count + state.concurrency - aborted_count;
        let outcomes = (try_join_all(indexes.map(&resolve_batch)).await)
            .context("cannot resolve the commits of an interrupted import")?;
        batch_count += outcomes.len();
        aborted_count += outcomes.iter().filter(|is_committed| !**is_committed).count();
    }
    Ok(batch_count > aborted_count)
}

/// Fails unless the committed batches of `state` are still stored, and `dataset` has the same ones.
/// A restore and a field drop remove data, but keep the outcomes of request ids.
async fn check_resumption(
    state: &mut ImportState,
    new_state: &ImportState,
    dataset: &Arc<Dataset>,
    tenant: &TenantClient,
) -> Result<()> {
    let cause = if state.version != new_state.version {
        format!("version {} started it", state.version)
    } else if state.generation.incarnation != new_state.generation.incarnation {
        "the tenant was deleted and restored".into()
    } else if state.generation != new_state.generation
        && let Some(message) = find_removal(state, tenant.clone()).await?
    {
        message
    } else if state.schema != new_state.schema
        && hash_records(&scan_with_schema(dataset, &state.schema)?) != hash_records(dataset)
    {
        "the tenant's schema has changed for a field of its records".into()
    } else {
        match find_record_change(state, dataset, tenant).await? {
            Some(RecordChange::Deleted) => "some of its records have been deleted".into(),
            Some(RecordChange::Unknown) => {
                "other commits may have changed its edges, which a queries_per_second of 0 hides"
                    .into()
            }
            Some(RecordChange::Overwritten) if state.is_superseded => {
                "a later import or commit has overwritten some of its records".into()
            }
            _ => return Ok(()),
        }
    };
    bail!("the interrupted import of these files cannot be resumed: {cause}; {RESTART_ADVICE}")
}

/// Describes a restore or a field drop after the generation of `state`. Other changes start a
/// generation too, but only these make the tenant refuse a commit, here an empty one.
async fn find_removal(state: &ImportState, mut tenant: TenantClient) -> Result<Option<String>> {
    tenant.set_commit_generation(state.generation);
    match tenant.commit_json(Batch::default().encode_body(&generate_request_id(), None)).await {
        Err(Error::Api(error)) if error.code == ErrorCode::SchemaConflict => {
            Ok(Some(error.message))
        }
        result => Ok(result.map(|_| None)?),
    }
}

fn scan_with_schema(dataset: &Dataset, schema: &Schema) -> Result<Dataset> {
    Dataset::scan_files(dataset.files.clone(), dataset.arguments.clone(), schema.clone())
}

/// Hashes the valid records up to the end of the input, or up to an error of its reader.
fn hash_records(dataset: &Dataset) -> (u128, bool) {
    let mut hasher = XxHash3_128::new();
    let result = dataset.read_chunks(|file, chunk| {
        for record in encode_chunk(chunk, file, dataset).records.iter().flatten() {
            hasher.write(&record.json);
        }
        Ok(())
    });
    (hasher.finish_128(), result.is_ok())
}

/// Hashes the content, since a changed file can keep its size and its modification time.
fn identify_file(file: &InputFile) -> Result<String> {
    let path = file.spool.is_none().then(|| file.path.canonicalize()).transpose()?;
    let mut reader = BufReader::with_capacity(HASH_BUFFER_BYTES, File::open(&file.path)?);
    let mut hasher = XxHash3_128::new();
    while let byte_count @ 1.. = reader.fill_buf()?.len() {
        hasher.write(reader.buffer());
        reader.consume(byte_count);
    }
    Ok(format!("{:?}", (path, &file.shard_name, hasher.finish_128())))
}

fn hash_inputs(dataset: &Dataset) -> Result<String> {
    let files = dataset.files.iter().map(|file| identify_file(file).context(file.name.clone()));
    let files: Vec<_> = files.collect::<Result<_>>()?;
    let arguments = &dataset.arguments;
    let ImportArguments { format, id_key, label, column_type, encoding, skip_invalid, .. } =
        arguments;
    let inputs = (
        (files, arguments.header_line, arguments.quoting, arguments.generate_ids),
        (format, id_key, label, column_type, encoding, skip_invalid),
    );
    Ok(format!("{:032x}", XxHash3_128::oneshot(format!("{inputs:?}").as_bytes())))
}
