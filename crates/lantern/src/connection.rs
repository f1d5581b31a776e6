//! The flags of the commands that call a cluster.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use lantern_api::{Outcome, TenantName};
use lantern_client::{Client, ClientOptions, TenantClient};

#[derive(Args)]
pub struct ConnectionArguments {
    /// The URL of a node; several are separated by commas
    #[arg(
        long,
        env = "LANTERN_URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7700"
    )]
    url: Vec<String>,
    /// The access token
    #[arg(long, env = "LANTERN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// PEM certificates to trust, in addition to the system's
    #[arg(long, env = "LANTERN_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// How long a request is retried
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Send requests straight to each tenant's owner, which must be reachable from here
    #[arg(long)]
    follow_owner: bool,
}

impl ConnectionArguments {
    pub fn create_client(self) -> Result<Client> {
        let read_certificates = |path: PathBuf| {
            std::fs::read(&path).with_context(|| format!("cannot read --tls-ca {}", path.display()))
        };
        Ok(Client::new(ClientOptions {
            token: self.token,
            ca_certificates: self.tls_ca.map(read_certificates).transpose()?,
            timeout: self.timeout,
            follow_owner: self.follow_owner,
            ..ClientOptions::new(self.url)
        })?)
    }
}

pub fn has_unknown_outcome(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<lantern_client::Error>())
        .is_some_and(|error| error.get_outcome() == Outcome::Unknown)
}

/// The flags of a command that works on one tenant.
#[derive(Args)]
pub struct TenantCommand<T: Args> {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The name of the tenant
    #[arg(long, env = "LANTERN_TENANT", value_name = "NAME")]
    tenant: TenantName,
    #[command(flatten)]
    arguments: T,
}

impl<T: Args> TenantCommand<T> {
    pub async fn run(self, command: impl AsyncFnOnce(TenantClient, T) -> Result<()>) -> Result<()> {
        command(self.connection.create_client()?.get_tenant(self.tenant), self.arguments).await
    }

    /// Also passes the flags with which a suggested command reaches this tenant, apart from the token.
    pub async fn run_with_flags(
        self,
        command: impl AsyncFnOnce(TenantClient, T, &str) -> Result<()>,
    ) -> Result<()> {
        let quote_argument = |text: String| format!("'{}'", text.replace('\'', r"'\''"));
        let mut flags = format!(
            "--tenant {} --url {}",
            self.tenant,
            quote_argument(self.connection.url.join(","))
        );
        if let Some(path) = &self.connection.tls_ca {
            flags += &format!(" --tls-ca {}", quote_argument(path.display().to_string()));
        }
        self.run(async |tenant, arguments| command(tenant, arguments, &flags).await).await
    }
}
