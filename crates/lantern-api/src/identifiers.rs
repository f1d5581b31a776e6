//! Positions, epochs, tenant names and request ids.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, abbreviate_text};

macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            /// Returns the following value.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_counter! {
    /// The number of a record in a tenant's log. The first record has position 1.
    Position
}

define_counter! {
    /// The number of an ownership period of a tenant's log. Every claim raises it.
    Epoch
}

/// A tenant name. It matches `[A-Za-z0-9][A-Za-z0-9._-]{0,127}`, so it is safe in an object key,
/// a URL path and a log line.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$")]
pub struct TenantName(Arc<str>);

impl TenantName {
    /// Validates `name`.
    pub fn new(name: &str) -> Result<Self, ApiError> {
        let is_valid = name.len() <= 128
            && name.as_bytes().first().is_some_and(u8::is_ascii_alphanumeric)
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        if !is_valid {
            return Err(ApiError::invalid_request(format!(
                "tenant name {:?} does not match [A-Za-z0-9][A-Za-z0-9._-]{{0,127}}",
                abbreviate_text(name)
            )));
        }
        Ok(Self(name.into()))
    }

    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for TenantName {
    type Error = ApiError;

    fn try_from(name: String) -> Result<Self, ApiError> {
        Self::new(&name)
    }
}

impl std::str::FromStr for TenantName {
    type Err = ApiError;

    fn from_str(name: &str) -> Result<Self, ApiError> {
        Self::new(name)
    }
}

impl fmt::Display for TenantName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Returns the Unix time in milliseconds of a request id that is a hyphenated UUIDv7.
pub fn get_request_id_timestamp(request_id: &str) -> Option<u64> {
    let uuid = uuid::Uuid::try_parse(request_id).ok().filter(|_| request_id.len() == 36)?;
    (uuid.get_version_num() == 7 && uuid.get_variant() == uuid::Variant::RFC4122)
        .then(|| (uuid.as_u128() >> 80) as u64)
}
