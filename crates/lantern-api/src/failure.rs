//! Why a node was declared failed, and the suspension of evictions.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Validate, check_limit};

pub const EVICTION_SUSPENSION_PATH: &str = "/v1/cluster/eviction-suspension";

/// A suspension that an operator forgets ends after a day.
pub const MAX_EVICTION_SUSPENSION_SECONDS: u64 = 24 * 3600;

/// The rule by which a node has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureReason {
    /// Most members could not reach it.
    Unreachable,
    /// It could not reach most members.
    NoOutboundLinks,
    /// None of its bucket requests succeeded, while those of other members did.
    NoBucketAccess,
    /// Its commits waited for the bucket, while that worked for other members.
    Stall,
    /// Nearly none of its writes succeeded, while some of another member's did.
    WriteOutage,
    /// No majority was left, and it did not clear its challenge in the member list.
    UnansweredChallenge,
    /// Another process started at its address.
    Restarted,
    /// It was evicted on evidence that no reporting node has, as by the other side of a partition.
    Evicted,
}

impl FailureReason {
    /// Returns a sentence for an operator.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Unreachable => "Most members could not reach it.",
            Self::NoOutboundLinks => "It could not reach most members.",
            Self::NoBucketAccess => "None of its bucket requests succeeded.",
            Self::Stall => "Its commits waited for the bucket, which worked for other members.",
            Self::WriteOutage => "Nearly none of its writes succeeded.",
            Self::UnansweredChallenge => "It did not clear its challenge in the member list.",
            Self::Restarted => "Another process started at its address.",
            Self::Evicted => "Another member evicted it.",
        }
    }
}

/// Why a stalled node keeps its tenants, although other members would do better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeferralReason {
    /// It lacks CPU time, which may explain its stall.
    Starved,
    /// Most members have stalled recently.
    BucketAtFault,
    /// The cluster has made all evictions that its budget allows for the present two minutes.
    BudgetSpent,
    /// An operator has suspended evictions.
    Suspended,
}

/// How a probe has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProbeError {
    /// The connection was refused or reset, or another process answered, as after a crash.
    ConnectionRefused,
    /// No reply arrived, as during a pause, a power loss or a partition.
    Timeout,
}

/// What the members had observed when they declared a node failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailureEvidence {
    /// Absent if the node answered its probes.
    pub probe_error: Option<ProbeError>,
    /// The URLs of the members that could not reach it, or that were the witnesses of its stall.
    pub reported_by: Vec<String>,
    /// For how long its process did not run. The node supplies this when it returns.
    pub local_pause_ms: Option<u64>,
    /// For how long it had kept commits waiting for the bucket, after a grace period.
    pub stall_ms: Option<u64>,
}

/// Suspends the evictions of nodes that answer their probes and complete some bucket requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EvictionSuspensionRequest {
    /// At most 86,400. It replaces any earlier suspension, so 0 resumes evictions.
    pub duration_seconds: u64,
}

impl Validate for EvictionSuspensionRequest {
    fn validate(&self) -> Result<(), ApiError> {
        let seconds = usize::try_from(self.duration_seconds).unwrap_or(usize::MAX);
        check_limit("duration_seconds", seconds, MAX_EVICTION_SUSPENSION_SECONDS as usize)
    }
}

/// The suspension that the member list now stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvictionSuspension {
    /// A Unix time in milliseconds. Absent if evictions have been resumed.
    pub suspended_until_ms: Option<u64>,
}
