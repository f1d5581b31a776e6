//! The file of `--audit-log`: one JSON line for each call that needs `admin`, and for each refusal
//! of a token.
//!
//! An [`AuditEntry`] writes its line when it is dropped. So a call is also logged if its client
//! disconnects, after which a deletion or a restore can still take effect.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    sync::Mutex,
    time::UNIX_EPOCH,
};

use axum::http::request::Parts;
use lantern_api::{ApiError, TenantName, TenantOperation, abbreviate_text, format_time_ms};
use lantern_node::NodeRequest;
use serde::Serialize;
use serde_json::Value;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

use crate::{
    ServerError, ServerState,
    access::authenticate,
    route_table::{Route, decode_parameters},
};

/// Anyone can cause a refusal, so their lines must not fill the disk.
const MAX_REFUSALS_PER_SECOND: u64 = 100;

pub(crate) struct AuditLog {
    writer: NonBlocking,
    flush_guard: Mutex<Option<WorkerGuard>>,
    refusals: Mutex<RefusalCounts>,
}

#[derive(Default)]
struct RefusalCounts {
    unix_second: u64,
    logged_count: u64,
    omitted_count: u64,
}

/// Reports the errors that the writer's thread would ignore.
struct AuditFile(File);

impl Write for AuditFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.write(line).inspect_err(|error| {
            let line = String::from_utf8_lossy(line);
            tracing::error!(%error, %line, "cannot write to --audit-log");
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl AuditLog {
    pub fn open(path: &Path) -> Result<Self, ServerError> {
        let file = File::options().create(true).append(true).open(path).map_err(|error| {
            ServerError::Configuration(format!(
                "cannot open --audit-log {}: {error}",
                path.display()
            ))
        })?;
        let (writer, guard) = NonBlockingBuilder::default().lossy(false).finish(AuditFile(file));
        Ok(Self { writer, flush_guard: Mutex::new(Some(guard)), refusals: Mutex::default() })
    }

    /// Writes the queued lines, and ends the writer's thread.
    pub fn close(&self) {
        self.flush_guard.lock().expect("no holder panics").take();
    }

    /// Returns how many refusals were omitted since the last logged one, unless this one is omitted too.
    fn admit_refusal(&self, unix_second: u64) -> Option<u64> {
        let mut counts = self.refusals.lock().expect("no holder panics");
        if counts.unix_second != unix_second {
            (counts.unix_second, counts.logged_count) = (unix_second, 0);
        }
        if counts.logged_count == MAX_REFUSALS_PER_SECOND {
            counts.omitted_count += 1;
            return None;
        }
        counts.logged_count += 1;
        Some(std::mem::take(&mut counts.omitted_count))
    }
}

#[derive(Serialize)]
pub(crate) struct AuditEntry<'a> {
    #[serde(skip)]
    log: &'a AuditLog,
    time: String,
    sub: Option<Value>,
    key_id: Option<String>,
    route: &'static str,
    uri: String,
    tenant: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<TenantName>,
    outcome: &'static str,
    status: Option<u16>,
    trace_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_refusal_count: Option<u64>,
}

impl<'a> AuditEntry<'a> {
    /// Returns `None` unless the node has an audit log.
    pub fn start(
        state: &'a ServerState,
        route: Route,
        request: &Parts,
        trace_id: u128,
    ) -> Option<Self> {
        let log = state.audit_log.as_ref()?;
        let claims = authenticate(state, request).ok();
        let tenant = match route {
            Route::Tenant(route) => decode_parameters(route, request.uri.path()).ok(),
            _ => None,
        };
        Some(Self {
            log,
            time: format_time_ms(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64),
            sub: claims.as_ref().and_then(|claims| claims.subject.clone()),
            key_id: claims.and_then(|claims| claims.identity.key_id.clone()),
            route: route.get_name(),
            uri: request.uri.to_string().chars().take(1024).collect(),
            tenant: tenant.map(|[name, _]| abbreviate_text(&name).to_string()),
            target: None,
            outcome: "disconnected",
            status: None,
            trace_id: format!("{trace_id:032x}"),
            omitted_refusal_count: None,
        })
    }

    /// Adds what only the body of the call says.
    pub fn record_request(&mut self, request: &NodeRequest) {
        match request.operation {
            TenantOperation::Purge => self.route = "purge",
            TenantOperation::CopyFrom { .. } => self.target = Some(request.tenant.clone()),
            _ => {}
        }
    }

    /// Takes the tenant from `error` if the path has none, as in a search of several tenants.
    pub fn record_error(&mut self, error: &ApiError) {
        if self.tenant.is_none() {
            self.tenant = error.details.get("tenant").and_then(Value::as_str).map(str::to_owned);
        }
    }

    /// Names the tenant of one commit of a batch.
    pub fn with_tenant(mut self, tenant: &TenantName) -> Self {
        self.tenant = Some(tenant.to_string());
        self
    }

    pub fn finish(mut self, status: u16) {
        self.status = Some(status);
        self.outcome = match status {
            ..400 => "succeeded",
            401 | 403 => "denied",
            400..500 => "failed",
            500.. => "unknown",
        };
    }
}

impl Drop for AuditEntry<'_> {
    fn drop(&mut self) {
        if matches!(self.status, Some(401 | 403)) {
            let unix_second = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let Some(omitted_count) = self.log.admit_refusal(unix_second) else { return };
            self.omitted_refusal_count = (omitted_count > 0).then_some(omitted_count);
        }
        let mut line = serde_json::to_vec(self).expect("an entry has only string keys");
        line.push(b'\n');
        if let Err(error) = self.log.writer.clone().write_all(&line) {
            tracing::error!(%error, uri = self.uri, "cannot write to --audit-log");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_above_the_rate_are_counted_in_the_next_line() {
        let log = AuditLog::open(tempfile::NamedTempFile::new().unwrap().path()).unwrap();
        let admitted_count = (0..130).filter_map(|_| log.admit_refusal(7)).count();
        assert_eq!(admitted_count as u64, MAX_REFUSALS_PER_SECOND);
        assert_eq!([log.admit_refusal(8), log.admit_refusal(8)], [Some(30), Some(0)]);
    }
}
