//! The payload of a token as its issuer wrote it, and the rules that make it [`Claims`].

use std::collections::BTreeSet;

use lantern_api::{Filter, TenantName};
use serde::{Deserialize, Deserializer};

use super::{Claims, Scope, TenantSelection};

/// An `exp` in this range is a time from 2001 to 2065 in milliseconds. As seconds it would make a
/// short-lived token valid for over 30,000 years.
const MILLISECOND_TIMES: std::ops::Range<f64> = 1e12..3e12;
/// How far the issuer's clock may be ahead of the node's.
const CLOCK_SKEW_SECONDS: f64 = 60.0;

/// A repeated member is an error. Other claims, such as `iss`, are ignored: the key
/// identifies the issuer.
#[derive(Deserialize)]
pub(super) struct Payload {
    exp: f64,
    nbf: Option<f64>,
    aud: Option<Audience>,
    #[serde(default, deserialize_with = "deserialize_non_null")]
    tenants: Option<BTreeSet<TenantName>>,
    tenant_prefix: Option<String>,
    scopes: BTreeSet<Scope>,
    #[serde(default, deserialize_with = "deserialize_non_null")]
    filter: Option<Filter>,
    sub: Option<serde_json::Value>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "aud must be a string or an array of strings")]
enum Audience {
    Single(String),
    Multiple(Vec<String>),
}

/// An issuer that serializes an empty struct writes `"tenants": null, "tenant_prefix": ""`, which
/// must not cover every tenant.
fn deserialize_non_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl Payload {
    /// Checks everything but the expiry, which is all that can fail at a later `unix_time`.
    pub fn into_claims(self, audience: &str, unix_time: u64) -> Result<Claims, String> {
        let tenants = match (self.tenants, self.tenant_prefix) {
            (Some(names), None) => TenantSelection::Names(names),
            (None, Some(prefix)) if prefix.is_empty() || TenantName::new(&prefix).is_ok() => {
                TenantSelection::Prefix(prefix)
            }
            (None, Some(prefix)) => {
                return Err(format!("no tenant name can start with the tenant_prefix {prefix:?}"));
            }
            _ => return Err("the token must have exactly one of tenants and tenant_prefix".into()),
        };
        let is_for_audience = self.aud.is_none_or(|claim| match claim {
            Audience::Single(name) => name == audience,
            Audience::Multiple(names) => names.iter().any(|name| name == audience),
        });
        if !is_for_audience {
            return Err(format!(
                "the token's aud does not include {audience:?}, the audience of its key"
            ));
        }
        if MILLISECOND_TIMES.contains(&self.exp) {
            return Err(format!(
                "the token's exp is {}; expected seconds, not milliseconds",
                self.exp
            ));
        }
        if let Some(start) = self.nbf.filter(|&nbf| nbf > unix_time as f64 + CLOCK_SKEW_SECONDS) {
            return Err(format!("the token's nbf is {start}, but the time is {unix_time}"));
        }
        // The cast rounds down, and saturates.
        let claims = Claims::new(self.exp as u64, tenants, self.scopes);
        let claims = Claims { filter: self.filter, subject: self.sub, ..claims };
        claims.check_filter().map(|()| claims)
    }
}
