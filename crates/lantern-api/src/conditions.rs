//! The request headers that keep a repeated or late request from taking effect, and a read from
//! being stale.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Epoch, abbreviate_text, check_request_id};

pub const INCARNATION_HEADER: &str = "lantern-incarnation";
pub const SOURCE_INCARNATION_HEADER: &str = "lantern-source-incarnation";
pub const DROP_GENERATION_HEADER: &str = "lantern-drop-generation";
pub const CLOCK_HEADER: &str = "lantern-clock";
pub const DATABASE_HEADER: &str = "lantern-database";
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

/// The most entries of a `Lantern-Clock` request header.
pub const MAX_CLOCK_ECHO_COUNT: usize = 64;

/// The conditional headers of a request. An absent header sets no condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestConditions {
    /// The request applies only to the tenant that this epoch created, or would create.
    pub incarnation: Option<Epoch>,
    /// A change skips the fields that were dropped, and the settings changed, after this generation.
    /// A commit is refused if there is such a field, since it would store a base64 vector as text.
    pub drop_generation: Option<u64>,
    /// The read lease must also hold by the client's estimate of the owner's clock.
    pub clock_echoes: Option<Vec<ClockEcho>>,
    /// Whether the sender has `admin` on all tenants, so that a copy or a purge also reaches the
    /// deleted tenants that had this name. The server sets it from the token, never from a header.
    #[serde(default, with = "crate::tagged_only")]
    pub is_operator: bool,
    /// Identifies a call that changes a pin.
    #[serde(default, with = "crate::tagged_only")]
    pub idempotency_key: Option<String>,
    /// A copy reads only the source that this epoch created. Zero matches no tenant.
    #[serde(default, with = "crate::tagged_only")]
    pub source_incarnation: Option<Epoch>,
    /// The OpenTelemetry span under which a node that is forwarded this request records its own. It
    /// is absent unless the trace is sampled. The server sets it, and it has no effect on the result.
    #[serde(default, with = "crate::tagged_only", skip_serializing_if = "Option::is_none")]
    pub parent_span_id: Option<u64>,
    /// The upper half of the id that a `HoldSnapshot` assigns. With it, the coordinator can release the
    /// snapshot without having received the reply. No header sets it.
    #[serde(default, with = "crate::tagged_only", skip_serializing_if = "Option::is_none")]
    pub snapshot_id_prefix: Option<u64>,
}

impl RequestConditions {
    /// Parses the headers that `find_header` returns for their lower-case names.
    pub fn parse_headers<'a>(
        find_header: impl Fn(&'static str) -> Option<&'a str>,
    ) -> Result<Self, ApiError> {
        let create_error = |name: &str, value: &str, expected: &str| {
            let value = abbreviate_text(value);
            ApiError::invalid_request(format!("header {name} is {value:?}, expected {expected}"))
        };
        let parse_integer = |name| {
            let parse_value = |value: &str| {
                value.parse::<u64>().map_err(|_| create_error(name, value, "an unsigned integer"))
            };
            find_header(name).map(parse_value).transpose()
        };
        let parse_echoes = |value: &str| {
            let entries = value.split(',').filter(|_| value != "none");
            let echoes: Option<Vec<_>> = entries.map(ClockEcho::parse_entry).collect();
            echoes.filter(|echoes| echoes.len() <= MAX_CLOCK_ECHO_COUNT).ok_or_else(|| {
                let expected =
                    format!("none, or up to {MAX_CLOCK_ECHO_COUNT} of NODE.SAMPLE_MS.ELAPSED_MS");
                create_error(CLOCK_HEADER, value, &expected)
            })
        };
        let parse_key = |value: &str| match check_request_id(value) {
            Ok(()) => Ok(value.to_owned()),
            Err(_) => Err(create_error(IDEMPOTENCY_KEY_HEADER, value, "1 to 128 ASCII characters")),
        };
        let conditions = Self {
            incarnation: parse_integer(INCARNATION_HEADER)?.map(Epoch),
            drop_generation: parse_integer(DROP_GENERATION_HEADER)?,
            clock_echoes: find_header(CLOCK_HEADER).map(parse_echoes).transpose()?,
            is_operator: false,
            parent_span_id: None,
            snapshot_id_prefix: None,
            source_incarnation: parse_integer(SOURCE_INCARNATION_HEADER)?.map(Epoch),
            idempotency_key: find_header(IDEMPOTENCY_KEY_HEADER).map(parse_key).transpose()?,
        };
        if conditions.drop_generation.is_some() && conditions.incarnation.is_none() {
            let message = format!("header {DROP_GENERATION_HEADER} needs {INCARNATION_HEADER}");
            return Err(ApiError::invalid_request(message));
        }
        Ok(conditions)
    }

    /// Returns the names and values of the headers that are set.
    pub fn format_headers(&self) -> impl Iterator<Item = (&'static str, String)> + use<> {
        let format_echoes = |echoes: &[ClockEcho]| match echoes {
            [] => "none".to_owned(),
            _ => echoes.iter().map(ToString::to_string).collect::<Vec<_>>().join(","),
        };
        let headers = [
            (INCARNATION_HEADER, self.incarnation.map(|value| value.to_string())),
            (SOURCE_INCARNATION_HEADER, self.source_incarnation.map(|value| value.to_string())),
            (DROP_GENERATION_HEADER, self.drop_generation.map(|value| value.to_string())),
            (CLOCK_HEADER, self.clock_echoes.as_deref().map(format_echoes)),
            (IDEMPOTENCY_KEY_HEADER, self.idempotency_key.clone()),
        ];
        headers.into_iter().filter_map(|(name, value)| Some((name, value?)))
    }
}

/// The identity of a tenant among those that have had its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantIncarnation {
    /// Identifies the tenant among those of its name. A later one has a higher value.
    pub incarnation: Epoch,
    /// The fields in which a commit reads a string as a base64 vector.
    #[serde(default)]
    pub vector_fields: Vec<String>,
    /// The `Lantern-Drop-Generation` for a commit that relies on `vector_fields`.
    #[serde(default)]
    pub vector_fields_generation: u64,
    /// Orders the commits of a bulk load after those of earlier loads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_ticket: Option<String>,
}

/// The state of a tenant that a change without a request id refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantGeneration {
    /// Identifies the tenant among those of its name. A later one has a higher value.
    pub incarnation: Epoch,
    /// The number of field drops and settings changes in this incarnation.
    pub drop_generation: u64,
}

/// What a client looks up before a change without a request id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GenerationLookup {
    /// The `Lantern-Incarnation` of the change.
    pub incarnation: Epoch,
    /// The `Lantern-Drop-Generation` of the change.
    pub drop_generation: u64,
    /// The Unix time for a new UUIDv7 in a pin id or an `Idempotency-Key`. A time from the client's
    /// clock may be so early that the tenant takes the call for a late copy.
    #[serde(default)]
    pub time_ms: Option<u64>,
}

impl From<TenantGeneration> for RequestConditions {
    fn from(generation: TenantGeneration) -> Self {
        Self {
            incarnation: Some(generation.incarnation),
            drop_generation: Some(generation.drop_generation),
            ..Self::default()
        }
    }
}

impl ApiError {
    /// Returns the generation that creating an absent tenant would start, from the
    /// `tenant_not_found` of a generation lookup.
    pub fn find_next_generation(&self) -> Option<TenantGeneration> {
        let incarnation = Epoch(self.details.get("next_incarnation")?.as_u64()?);
        Some(TenantGeneration { incarnation, drop_generation: 0 })
    }

    /// Returns the generation that a purge needs, if the tenant is deleted and can be restored.
    pub fn find_retained_generation(&self) -> Option<TenantGeneration> {
        let incarnation = Epoch(self.details.get("retained_incarnation")?.as_u64()?);
        Some(TenantGeneration { incarnation, drop_generation: 0 })
    }

    /// Returns whether the incarnation that a request named had ended before the attempt began.
    /// Otherwise a proxy may have delivered a copy of the attempt to it.
    pub fn is_deleted_before(&self, attempt_duration: Duration) -> bool {
        let age_ms = self.details.get("age_ms").and_then(|age_ms| age_ms.as_u64());
        age_ms.is_some_and(|age_ms| attempt_duration < Duration::from_millis(age_ms))
    }

    /// Returns the tenant's present incarnation, if the request named another one.
    pub fn find_replacement_incarnation(&self) -> Option<Epoch> {
        Some(Epoch(self.details.get("incarnation")?.as_u64()?))
    }
}

/// A reading of one node's monotonic clock, and the client's time since it asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockEcho {
    pub node_id: u64,
    pub sample_ms: u64,
    /// From the sending of the request that returned the sample, to the sending of this one.
    pub elapsed_ms: u64,
}

impl ClockEcho {
    fn parse_entry(entry: &str) -> Option<Self> {
        let (sample, elapsed_ms) = entry.trim().rsplit_once('.')?;
        let ClockSample { node_id, sample_ms } = sample.parse().ok()?;
        Some(Self { node_id, sample_ms: sample_ms?, elapsed_ms: elapsed_ms.parse().ok()? })
    }
}

impl fmt::Display for ClockEcho {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}.{}.{}", self.node_id, self.sample_ms, self.elapsed_ms)
    }
}

/// The `Lantern-Clock` header of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    pub node_id: u64,
    /// `None` if the client should keep its sample of this node.
    pub sample_ms: Option<u64>,
}

impl FromStr for ClockSample {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (node_id, sample_ms) = text.split_once('.').unzip();
        Ok(Self {
            node_id: u64::from_str_radix(node_id.unwrap_or(text), 16)?,
            sample_ms: sample_ms.map(str::parse).transpose()?,
        })
    }
}

impl fmt::Display for ClockSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.node_id)?;
        self.sample_ms.map_or(Ok(()), |sample_ms| write!(formatter, ".{sample_ms}"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn conditions_round_trip_through_headers() {
        let echo = ClockEcho { node_id: u64::MAX, sample_ms: 17, elapsed_ms: 0 };
        for clock_echoes in [None, Some(Vec::new()), Some(vec![echo; MAX_CLOCK_ECHO_COUNT])] {
            let generation = TenantGeneration { incarnation: Epoch(3), drop_generation: 2 };
            let conditions = RequestConditions { clock_echoes, ..generation.into() };
            let headers: BTreeMap<_, _> = conditions.format_headers().collect();
            let find_header = |name| headers.get(name).map(String::as_str);
            assert_eq!(RequestConditions::parse_headers(find_header), Ok(conditions));
        }
    }

    #[test]
    fn invalid_header_is_named() {
        let long_list = vec!["a.1.1"; MAX_CLOCK_ECHO_COUNT + 1].join(",");
        for (name, value) in [
            (INCARNATION_HEADER, "-1"),
            (DROP_GENERATION_HEADER, "1"),
            (IDEMPOTENCY_KEY_HEADER, ""),
            (CLOCK_HEADER, ""),
            (CLOCK_HEADER, "a.1"),
            (CLOCK_HEADER, &long_list),
        ] {
            let result = RequestConditions::parse_headers(|other| (other == name).then_some(value));
            assert!(result.unwrap_err().message.contains(name), "{name}: {value}");
        }
    }
}
