//! `lantern token`: signing keys and access tokens.

use std::{
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use lantern_api::{Filter, TenantName, limits::MAX_HEAD_BYTES};
use lantern_server::token::{Claims, Key, KeySet, Scope, TenantSelection};

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Add a signing key to a key file, which is created if it is missing, and print its id
    AddKey {
        #[command(flatten)]
        file: KeyFileArgument,
        /// The id of the new key [default: a generated one]
        #[arg(long)]
        key_id: Option<String>,
    },
    /// Remove a key from a key file, which revokes every token that it has signed
    RemoveKey {
        #[command(flatten)]
        file: KeyFileArgument,
        /// The id of the key
        #[arg(long)]
        key_id: String,
    },
    /// Print a new token
    Create {
        #[command(flatten)]
        file: KeyFileArgument,
        /// The key that signs it [default: the newest]
        #[arg(long)]
        key_id: Option<String>,
        #[command(flatten)]
        tenants: TenantArguments,
        /// The scopes, separated by commas: query, read, write, admin
        #[arg(long, required = true, value_delimiter = ',')]
        scopes: Vec<Scope>,
        /// Limit its queries to the rows that match this filter; needs `--scopes query`
        #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<Filter>(text))]
        filter: Option<Filter>,
        /// Who holds it, for the audit log
        #[arg(long, value_name = "NAME")]
        subject: Option<String>,
        /// The lifetime, such as 15m or 90d
        #[arg(long, default_value = "24h", value_parser = humantime::parse_duration)]
        ttl: Duration,
    },
}

#[derive(Args)]
pub struct KeyFileArgument {
    /// The key file that the nodes read
    #[arg(long, env = "LANTERN_AUTH_KEYS", value_name = "FILE")]
    auth_keys: PathBuf,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct TenantArguments {
    /// The tenants that it covers, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    tenants: Vec<TenantName>,
    /// Cover every tenant whose name starts with this
    #[arg(long, value_name = "PREFIX")]
    tenant_prefix: Option<TenantName>,
    /// Cover every tenant and, with the admin scope, the cluster's status
    #[arg(long)]
    all_tenants: bool,
}

pub fn run_command(command: TokenCommand) -> Result<()> {
    match command {
        TokenCommand::AddKey { file: KeyFileArgument { auth_keys: path }, key_id } => {
            let mut key_set =
                if path.exists() { KeySet::read_file(&path)? } else { KeySet::default() };
            let key_id = key_id.unwrap_or_else(lantern_client::generate_request_id);
            ensure!(find_key(&key_set, Some(&key_id)).is_err(), "key id {key_id:?} already exists");
            key_set.keys.push(Key::generate(key_id.clone()));
            write_key_file(&path, &key_set)?;
            println!("{key_id}");
        }
        TokenCommand::RemoveKey { file: KeyFileArgument { auth_keys: path }, key_id } => {
            let mut key_set = KeySet::read_file(&path)?;
            find_key(&key_set, Some(&key_id))?;
            key_set.keys.retain(|key| key.id != key_id);
            write_key_file(&path, &key_set)?;
        }
        TokenCommand::Create { file, key_id, tenants, scopes, filter, subject, ttl } => {
            let key_set = KeySet::read_file(&file.auth_keys)?;
            let tenants = match tenants.tenant_prefix {
                Some(prefix) => TenantSelection::Prefix(prefix.to_string()),
                None if tenants.all_tenants => TenantSelection::Prefix(String::new()),
                None => TenantSelection::Names(tenants.tenants.into_iter().collect()),
            };
            let expires_at = UNIX_EPOCH.elapsed()?.saturating_add(ttl).as_secs();
            let mut claims = Claims::new(expires_at, tenants, scopes.into_iter().collect());
            (claims.filter, claims.subject) = (filter, subject.map(Into::into));
            claims.check_filter().map_err(anyhow::Error::msg)?;
            let token = find_key(&key_set, key_id.as_deref())?.sign_token(&claims);
            ensure!(
                token.len() < MAX_HEAD_BYTES,
                "the token has {} bytes, but a request's headers may have {MAX_HEAD_BYTES}; instead of a \
                 list of ids, use $reachable in --filter, or --tenant-prefix",
                token.len()
            );
            println!("{token}");
        }
    }
    Ok(())
}

/// Returns the key with `key_id`, or the newest key.
fn find_key<'a>(key_set: &'a KeySet, key_id: Option<&str>) -> Result<&'a Key> {
    (key_set.keys.iter().rfind(|key| key_id.is_none_or(|key_id| key.id == key_id)))
        .with_context(|| format!("the key file has no key {}", key_id.unwrap_or("to sign with")))
}

/// Replaces the file atomically, so that a node never reads half of it. A new file has mode 0600;
/// an existing one keeps its mode.
fn write_key_file(path: &Path, key_set: &KeySet) -> Result<()> {
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
        serde_json::to_writer_pretty(&mut file, key_set)?;
        if let Ok(metadata) = path.metadata() {
            file.as_file().set_permissions(metadata.permissions())?;
        }
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write the key file {}", path.display()))
}
