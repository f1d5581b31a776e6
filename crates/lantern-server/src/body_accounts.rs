//! The memory accounts of the bodies that name their tenants themselves: batches of commits, and
//! searches of several tenants.
//!
//! Such a body needs an account while it arrives, before it can be parsed. It gets that of the first
//! tenant that it names, so that one tenant's uploads cannot use up the share of all others. The name
//! only selects the share, so a wrong guess changes no result.

use lantern_api::TenantName;
use lantern_scheduler::{MemoryAccount, MemoryUse, TenantKey};

use crate::{
    ServerState,
    token::{Claims, TenantSelection},
};

/// The first tenant must be named within this many bytes of a body's first chunk.
const MAX_SCANNED_BYTES: usize = 16 << 10;

/// Opens the account that the requests to `path` share if their tokens have the same first tenant, or
/// the same prefix.
pub(crate) fn open_token_account(
    state: &ServerState,
    claims: &Claims,
    path: &str,
) -> MemoryAccount {
    let name = match &claims.tenants {
        TenantSelection::Names(names) => names.first().map_or("", |name| name.as_str()),
        TenantSelection::Prefix(prefix) => prefix,
    };
    open_account(state, path, name)
}

/// Opens the account that the requests to `path` share if their bodies start with the same tenant.
/// Without a tenant that `claims` cover in `first_chunk`, it is the account of the token.
pub(crate) fn open_body_account(
    state: &ServerState,
    claims: &Claims,
    path: &str,
    first_chunk: &[u8],
) -> MemoryAccount {
    let is_covered = |tenant: &TenantName| {
        claims.scopes.iter().any(|scope| claims.authorize(*scope, Some(tenant)).is_ok())
    };
    match find_first_tenant(first_chunk).filter(is_covered) {
        Some(tenant) => open_account(state, path, tenant.as_str()),
        None => open_token_account(state, claims, path),
    }
}

fn open_account(state: &ServerState, path: &str, name: &str) -> MemoryAccount {
    let key = TenantKey::from_name(&format!("{path}/{name}"));
    state.node.get_ledger().open_account(key, MemoryUse::Request)
}

/// Returns the string of the first key `tenant`, or of the first key `name` after `tenants`.
fn find_first_tenant(json: &[u8]) -> Option<TenantName> {
    let mut parts = json[..json.len().min(MAX_SCANNED_BYTES)].split(|byte| *byte == b'"');
    let key = parts.find(|part| matches!(*part, b"tenant" | b"tenants"))?;
    if key == b"tenants" {
        parts.find(|part| *part == b"name")?;
    }
    // The part between the key and its value is the colon.
    str::from_utf8(parts.nth(1)?).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_tenant_is_found_in_each_form_of_a_body() {
        for (json, expected) in [
            (r#"{"commits":[{"tenant":"lab","operations":[{"op"#, Some("lab")),
            (r#"{"commits": [{"request_id": "a\"b", "tenant" : "name"}]}"#, Some("name")),
            (r#"{"tenants": [{"filter": {"a": 1}, "name": "lab"}]}"#, Some("lab")),
            (r#"{"commits": [{"tenant": "not/a name"}]}"#, None),
            (r#"{"commits": [{"tenant":"#, None),
        ] {
            let tenant = find_first_tenant(json.as_bytes());
            assert_eq!(tenant.as_ref().map(TenantName::as_str), expected, "{json}");
        }
    }
}
