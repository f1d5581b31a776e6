//! The outcome of a request id, which ends its record and outlives it in the request table.

use lantern_api::{ApiError, Epoch};
use lantern_index::codec::{DecodeError, Reader, write_varint};

use super::{redaction::redact_error, write_json};

/// What the log decided about a request.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum RequestOutcome {
    Committed {
        epoch: Epoch,
        affected: Vec<u64>,
    },
    /// It is stored without the request's data; see [`redact_error`].
    Aborted(ApiError),
    /// `resolve` found no record of the id.
    Resolved,
}

impl RequestOutcome {
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Committed { epoch, affected } => {
                output.push(0);
                write_varint(output, epoch.0);
                affected.iter().for_each(|&row_count| write_varint(output, row_count));
            }
            Self::Aborted(error) => {
                output.push(1);
                write_json(output, &redact_error(error));
            }
            Self::Resolved => output.push(2),
        }
    }

    /// Returns whether `bytes` encode [`Self::Committed`].
    pub fn is_commit(bytes: &[u8]) -> bool {
        bytes.first() == Some(&0)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [0, counts @ ..] => {
                let mut reader = Reader::new(counts);
                let epoch = Epoch(reader.read_varint()?);
                let mut affected = Vec::new();
                while !reader.is_empty() {
                    affected.push(reader.read_varint()?);
                }
                Ok(Self::Committed { epoch, affected })
            }
            [1, json @ ..] => (serde_json::from_slice(json).map(Self::Aborted))
                .map_err(|_| DecodeError("logged error is not valid JSON")),
            [2] => Ok(Self::Resolved),
            _ => Err(DecodeError("unknown request outcome")),
        }
    }
}
