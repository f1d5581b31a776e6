//! `lantern rollback`, `undelete` and `copy`, which restore or copy a state of a tenant.

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use lantern_api::{CopyRequest, Outcome, Position, RestoreRequest, TenantName};
use lantern_client::{TenantClient, generate_request_id};

#[derive(Args)]
pub struct RollbackArguments {
    /// The position whose state comes back: the one before the bad change
    #[arg(long, required_unless_present = "time", conflicts_with = "time")]
    position: Option<u64>,
    /// The RFC 3339 time whose state comes back
    #[arg(long)]
    time: Option<String>,
    /// Put that state into a new tenant, and leave this one as it is
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<TenantName>,
}

#[derive(Args)]
pub struct UndeleteArguments {}

#[derive(Args)]
pub struct CopyArguments {
    /// The name of the new tenant
    #[arg(long = "as", value_name = "NAME")]
    new_name: TenantName,
    /// Copy this position, which must be pinned or within the retention [default: the present one]
    #[arg(long, conflicts_with = "time")]
    position: Option<u64>,
    /// Copy the state at this RFC 3339 time
    #[arg(long)]
    time: Option<String>,
}

pub async fn copy_tenant(
    tenant: TenantClient,
    CopyArguments { new_name: target, position, time }: CopyArguments,
) -> Result<()> {
    let (request_id, position) = (generate_request_id(), position.map(Position));
    let request = CopyRequest { request_id, target, position, time };
    (tenant.copy(&request).await)
        .map_err(|error| add_request_id(error, &request.request_id, &request.target))?;
    Ok(writeln!(io::stdout(), "created tenant {}", request.target)?)
}

pub async fn roll_back_tenant(
    tenant: TenantClient,
    RollbackArguments { position, time, new_name }: RollbackArguments,
    flags: &str,
) -> Result<()> {
    if let Some(new_name) = new_name {
        return copy_tenant(tenant, CopyArguments { new_name, position, time }).await;
    }
    let (request_id, position) = (generate_request_id(), position.map(Position));
    let replaced_position =
        restore_tenant(&tenant, RestoreRequest { request_id, position, time }).await?.0 - 1;
    // A pin can be restored without a history.
    if tenant.get_history().await.is_ok_and(|range| range.earliest_position.0 <= replaced_position)
    {
        writeln!(
            io::stdout(),
            "To reverse this:\n  lantern rollback {flags} --position {replaced_position}"
        )?;
    }
    Ok(())
}

pub async fn undelete_tenant(tenant: TenantClient, _: UndeleteArguments) -> Result<()> {
    anyhow::ensure!(
        tenant.describe().await.is_err(),
        "tenant {} is not deleted",
        tenant.get_name()
    );
    let request = RestoreRequest { request_id: generate_request_id(), ..Default::default() };
    restore_tenant(&tenant, request).await.map(drop)
}

async fn restore_tenant(tenant: &TenantClient, request: RestoreRequest) -> Result<Position> {
    let position = (tenant.restore(&request).await)
        .map_err(|error| add_request_id(error, &request.request_id, tenant.get_name()))?;
    writeln!(
        io::stdout(),
        "restored tenant {}, at the new position {position}",
        tenant.get_name()
    )?;
    Ok(position)
}

/// Names what an operator needs to resolve a request whose outcome is unknown.
fn add_request_id(
    error: lantern_client::Error,
    request_id: &str,
    tenant: &TenantName,
) -> anyhow::Error {
    match error.get_outcome() {
        Outcome::Unknown => {
            anyhow::Error::new(error).context(format!("request_id {request_id} of tenant {tenant}"))
        }
        _ => error.into(),
    }
}
