//! The local records of a tenant's unfinished imports, one file for each.

use std::{
    fs::{File, TryLockError},
    io::{ErrorKind, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use lantern_api::{Position, Schema, TenantGeneration, TenantName};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

const STATE_EXTENSION: &str = "jsonl";

#[derive(Serialize, Deserialize)]
pub(crate) struct ImportState {
    pub(crate) import_id: String,
    /// Identifies the files and the flags. Without it, the import is never resumed.
    pub(crate) input_hash: Option<String>,
    /// The version of the program, which determines the batches together with `schema`.
    pub(crate) version: String,
    pub(crate) schema: Schema,
    /// The tenant's generation before the first commit.
    pub(crate) generation: TenantGeneration,
    /// The URLs of all runs. Two databases can have tenants of the same name.
    pub(crate) urls: Vec<String>,
    /// The highest `--concurrency` of all runs.
    pub(crate) concurrency: usize,
    /// The URLs through which the commits of the last run have been resolved.
    pub(crate) resolved_urls: Vec<String>,
    /// Whether another import may have overwritten its records since the interruption.
    #[serde(default)]
    pub(crate) is_superseded: bool,
    /// No other writer has changed its edges up to this position. Only set without queries.
    #[serde(default)]
    pub(crate) verified_position: Position,
}

/// A locked file whose last complete line is the state of an import.
pub(crate) struct StateFile {
    pub(crate) state: ImportState,
    path: PathBuf,
    file: File,
}

impl StateFile {
    pub(crate) fn save_state(&mut self) -> Result<()> {
        let line = format!("\n{}", serde_json::to_string(&self.state)?);
        (self.file.write_all(line.as_bytes()).and_then(|()| self.file.sync_all()))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub(crate) fn remove_file(self) -> Result<()> {
        match std::fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", self.path.display())),
        }
    }
}

/// The imports into one tenant name. Only one process at a time has the directory open.
pub(crate) struct StateDirectory {
    pub(crate) interrupted_imports: Vec<StateFile>,
    /// The imports whose file another process has locked.
    pub(crate) running_imports: Vec<ImportState>,
    path: PathBuf,
    _lock_file: File,
}

impl StateDirectory {
    pub(crate) fn open_directory(tenant_name: &TenantName) -> Result<Self> {
        let state_home = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
            .context("neither XDG_STATE_HOME nor HOME is set")?;
        let name_hash = XxHash3_128::oneshot(tenant_name.as_str().as_bytes());
        let path = state_home.join(format!("lantern/imports/{name_hash:032x}"));
        Self::read_states(&path).with_context(|| format!("cannot use {}", path.display()))
    }

    fn read_states(path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path)?;
        let lock_file = File::create(path.join("lock"))?;
        lock_file.lock()?;
        let (mut interrupted_imports, mut running_imports) = (Vec::new(), Vec::new());
        for entry in std::fs::read_dir(path)? {
            let path = entry?.path();
            if path.extension() != Some(STATE_EXTENSION.as_ref()) {
                continue;
            }
            // A running import removes its file when it finishes, and then releases the lock.
            let mut file = match File::options().read(true).append(true).open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result?,
            };
            let mut content = Vec::new();
            file.read_to_end(&mut content)?;
            let mut lines = content.rsplit(|byte| *byte == b'\n');
            // An import sends no commit before its state is saved.
            let Some(state) = lines.find_map(|line| serde_json::from_slice(line).ok()) else {
                continue;
            };
            match file.try_lock() {
                Ok(()) if !path.try_exists()? => {}
                Ok(()) => interrupted_imports.push(StateFile { state, path, file }),
                Err(TryLockError::WouldBlock) => running_imports.push(state),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        Ok(Self { interrupted_imports, running_imports, path: path.into(), _lock_file: lock_file })
    }

    pub(crate) fn create_file(&self, state: ImportState) -> Result<StateFile> {
        let path = self.path.join(&state.import_id).with_extension(STATE_EXTENSION);
        let file = (File::create_new(&path).and_then(|file| file.lock().map(|()| file)))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let mut state_file = StateFile { state, path, file };
        state_file.save_state()?;
        Ok(state_file)
    }
}
