//! Export of a tenant at one position.
//!
//! The output is JSON Lines: a header with the schema, one `upsert` or `upsert_edge` operation on
//! each line, and a trailer with their count, by which an import detects a truncated file.

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use lantern_api::{
    EdgesQuery, ErrorCode, Operation, Position, Query, QueryRequest, QueryResult, ScanQuery,
    Schema, TenantDescription, TenantName, Upsert, UpsertEdge, VectorEncoding,
    limits::{MAX_RESULT_COUNT, MAX_TIMEOUT_MS},
};
use lantern_client::TenantClient;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

pub(crate) const EXPORT_FORMAT_VERSION: u32 = 1;
/// How long the snapshot of an export that crashed keeps its data in the bucket.
const PIN_TTL_SECONDS: u64 = 300;
const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
const ROW_PAGE_SIZE: usize = 2000;

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportHeader {
    #[serde(rename = "lantern_export")]
    pub(crate) format_version: u32,
    tenant: TenantName,
    position: Position,
    pub(crate) schema: Schema,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportTrailer {
    #[serde(rename = "lantern_export_end")]
    pub(crate) record_count: u64,
}

/// Writes `tenant` at `position`, or else at its present position, to `output` as JSON Lines.
pub(crate) async fn export_snapshot(
    tenant: &TenantClient,
    position: Option<Position>,
    output: impl Write,
) -> Result<()> {
    let output = BufWriter::with_capacity(1 << 20, output);
    if position.is_some() {
        return write_export(tenant, position, output).await;
    }
    let (pin_id, pin) = match tenant.create_single_use_pin("export-", PIN_TTL_SECONDS).await {
        // Cursors keep the position too, but through a takeover only if the tenant has a retention.
        Err(error)
            if matches!(
                error.get_code(),
                Some(ErrorCode::Forbidden | ErrorCode::LimitExceeded)
            ) =>
        {
            return write_export(tenant, None, output).await;
        }
        result => result?,
    };
    let position = pin.position;
    // A task of its own goes on while a slow reader blocks `output`.
    let mut renewal = JoinSet::new();
    renewal.spawn(renew_pin_periodically(tenant.clone(), pin_id.clone()));
    let result = write_export(tenant, Some(position), output).await;
    renewal.shutdown().await;
    if let Err(error) = tenant.delete_pin(&pin_id).await {
        eprintln!("warning: snapshot {position} stays pinned until it expires: {error}");
    }
    result
}

async fn renew_pin_periodically(tenant: TenantClient, pin_id: String) {
    loop {
        tokio::time::sleep(PIN_RENEWAL_INTERVAL).await;
        if let Err(error) = tenant.renew_pin(&pin_id, PIN_TTL_SECONDS).await {
            eprintln!("warning: cannot renew pin {pin_id}: {error}");
        }
    }
}

async fn write_export(
    tenant: &TenantClient,
    at_position: Option<Position>,
    mut output: impl Write,
) -> Result<()> {
    let describe_tenant = async || match at_position {
        Some(position) => tenant.describe_at(position).await,
        None => tenant.describe().await,
    };
    let create_request = |queries| QueryRequest {
        at_position,
        vector_encoding: VectorEncoding::Base64,
        timeout_ms: Some(MAX_TIMEOUT_MS / 10),
        queries,
        ..Default::default()
    };
    let query_factories: [fn(Option<String>) -> Query; 2] = [
        |cursor| {
            ScanQuery {
                cursor,
                select: Some(vec!["*".to_owned()]),
                limit: Some(ROW_PAGE_SIZE),
                ..Default::default()
            }
            .into()
        },
        |cursor| {
            EdgesQuery {
                limit: Some(if cursor.is_some() { MAX_RESULT_COUNT } else { 1 }),
                cursor,
                ..Default::default()
            }
            .into()
        },
    ];
    let TenantDescription { schema, indexing, .. } = describe_tenant().await?;
    for name in indexing.keys() {
        eprintln!(
            "warning: field {name:?} is still being indexed; the export has its values, but not that declaration"
        );
    }
    // One request gives both cursors the same position.
    let first_pages = tenant
        .query(create_request(query_factories.map(|create_query| create_query(None)).into()))
        .await?;
    ensure!(
        describe_tenant().await?.schema == schema,
        "the schema changed as the export began; run it again"
    );
    let header = ExportHeader {
        format_version: EXPORT_FORMAT_VERSION,
        tenant: tenant.get_name().clone(),
        position: first_pages.position,
        schema,
    };
    write_line(&mut output, &header)?;
    let progress_bar = ProgressBar::new_spinner();
    let mut record_count = 0;
    for (mut page, create_query) in first_pages.results.into_iter().zip(query_factories) {
        loop {
            let cursor = page.next_cursor.take();
            for operation in convert_page(page) {
                write_line(&mut output, &operation)?;
                record_count += 1;
            }
            progress_bar.set_message(format!("{record_count} records"));
            if cursor.is_none() {
                break;
            }
            page = tenant
                .query(create_request(vec![create_query(cursor)]))
                .await?
                .results
                .pop()
                .context("the reply has no result")?;
        }
    }
    write_line(&mut output, &ExportTrailer { record_count })?;
    output.flush()?;
    progress_bar.finish_and_clear();
    eprintln!(
        "exported {record_count} records of {} at position {}",
        header.tenant, header.position
    );
    Ok(())
}

fn convert_page(page: QueryResult) -> impl Iterator<Item = Operation> {
    let rows =
        page.rows.into_iter().flatten().map(|row| Upsert { id: row.id, fields: row.fields }.into());
    rows.chain(page.edges.into_iter().flatten().map(|edge| {
        UpsertEdge {
            source: edge.source,
            label: edge.label,
            target: edge.target,
            fields: edge.fields,
        }
        .into()
    }))
}

fn write_line(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    output.write_all(b"\n")
}
