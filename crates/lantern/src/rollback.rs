//! `lantern rollback` and `lantern undelete`, which restore a tenant from its own history.

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use lantern_api::{CopyRequest, Position, RestoreRequest, TenantName};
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

pub async fn roll_back_tenant(
    tenant: TenantClient,
    RollbackArguments { position, time, new_name }: RollbackArguments,
    flags: &str,
) -> Result<()> {
    let (request_id, position) = (generate_request_id(), position.map(Position));
    if let Some(target) = new_name {
        let request = CopyRequest { request_id, target, position, time };
        tenant.copy(&request).await?;
        return Ok(writeln!(io::stdout(), "created tenant {}", request.target)?);
    }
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
    let position = tenant.restore(&request).await?;
    writeln!(
        io::stdout(),
        "restored tenant {}, at the new position {position}",
        tenant.get_name()
    )?;
    Ok(position)
}
