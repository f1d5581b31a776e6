//! Resumption of an interrupted import.
//!
//! The request id of a batch is the import's id plus the batch's index. A small file keeps the
//! import's id until it has finished, so a second run of the same command makes the same request
//! ids. The tenant alone knows which have committed: no batch is skipped or applied twice, even if
//! a commit of the first run arrives late or the tenant was recreated in between.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lantern_api::TenantDescription;
use lantern_client::generate_request_id;
use twox_hash::XxHash3_128;

use crate::{
    ImportArguments,
    source::{Dataset, InputFile},
};

pub(crate) struct ImportIdentity {
    pub(crate) import_id: String,
    pub(crate) is_resumed: bool,
    state_path: Option<PathBuf>,
}

impl ImportIdentity {
    /// Continues the import of the same files, flags, tenant and schema, or starts a new one.
    pub(crate) fn load_or_create(dataset: &Dataset, tenant: &TenantDescription) -> Self {
        let mut identity =
            Self { import_id: generate_request_id(), is_resumed: false, state_path: None };
        if dataset.files.iter().all(|file| file.spool.is_none())
            && let Err(error) = identity.attach_state_file(dataset, tenant)
        {
            eprintln!("warning: an interrupted import will start from the beginning: {error:#}");
        }
        identity
    }

    fn attach_state_file(&mut self, dataset: &Dataset, tenant: &TenantDescription) -> Result<()> {
        let identify_file = |file: &InputFile| {
            let metadata = file.path.metadata()?;
            Ok((
                file.path.canonicalize()?,
                file.shard_name.clone(),
                metadata.len(),
                metadata.modified()?,
            ))
        };
        let files: Vec<_> =
            dataset.files.iter().map(|file| identify_file(file)).collect::<Result<_>>()?;
        let arguments = &dataset.arguments;
        let ImportArguments { format, id_key, label, column_type, encoding, skip_invalid, .. } =
            arguments;
        let inputs = (
            (env!("CARGO_PKG_VERSION"), &tenant.name, &tenant.schema),
            (files, arguments.quoting, arguments.generate_ids),
            (format, id_key, label, column_type, encoding, skip_invalid),
        );
        let directory = get_state_directory()?;
        let path = directory
            .join(format!("{:032x}", XxHash3_128::oneshot(format!("{inputs:?}").as_bytes())));
        match std::fs::read_to_string(&path) {
            Ok(import_id) if !arguments.restart && import_id.len() == self.import_id.len() => {
                (self.import_id, self.is_resumed) = (import_id, true);
            }
            _ => (std::fs::create_dir_all(&directory))
                .and_then(|()| std::fs::write(&path, &self.import_id))
                .with_context(|| format!("cannot write {}", path.display()))?,
        }
        self.state_path = Some(path);
        Ok(())
    }

    /// Makes the next run of the same command a new import.
    pub(crate) fn finish_import(self) -> Result<()> {
        let remove_file = |path: PathBuf| {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
        };
        self.state_path.filter(|path| path.exists()).map_or(Ok(()), remove_file)
    }
}

fn get_state_directory() -> Result<PathBuf> {
    let state_home = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
        .context("neither XDG_STATE_HOME nor HOME is set")?;
    Ok(state_home.join(Path::new("lantern/imports")))
}
