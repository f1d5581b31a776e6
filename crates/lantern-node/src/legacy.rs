//! The messages of protocol version 4, which a node exchanges during an upgrade from release 0.3.
//!
//! A request is a variant index and the positional encoding of the variant's fields. Version 4 has
//! no position for the fields that were added after version 2, so some of them travel in the body.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_api::{Epoch, StoppedNode, TenantOperation};
use lantern_cluster::Envelope;
use lantern_encoding::{Encoding, MalformedValue};
use serde::de::DeserializeOwned;

use crate::{
    message::{ForwardedRequest, Message},
    status::NodeReport,
    traffic::QuotaCounts,
};

/// Encodes `message`. A message that version 4 lacks needs an arm with the index `u8::MAX`, to
/// which every receiver replies `unsupported`.
pub(crate) fn encode_request(envelope: Envelope, message: &Message, body: &[u8]) -> Bytes {
    match message {
        Message::Serve(request) => encode_forwarded_request(envelope, request, body),
        Message::PrepareMove { tenant, has_queries, max_wait } => {
            envelope.encode_message(&(1u8, tenant, has_queries, max_wait), body)
        }
        Message::FinishMove { tenant } => envelope.encode_message(&(2u8, tenant), body),
        Message::GetStatus => envelope.encode_message(&3u8, body),
        Message::StopDamagedTenant { tenant } => envelope.encode_message(&(4u8, tenant), body),
        Message::RecordIncarnation { tenant, incarnation } => {
            envelope.encode_message(&(5u8, tenant, incarnation), body)
        }
        Message::UpdateReplica { tenant, update } => {
            envelope.encode_message(&(8u8, tenant, update), body)
        }
        Message::QueryReplica { tenant, position, timeout } => {
            envelope.encode_message(&(9u8, tenant, position, timeout), body)
        }
        Message::GetCheckpoints { checksums } => envelope.encode_message(&(10u8, checksums), body),
        Message::ReadBlocks { tenant, requests } => {
            envelope.encode_message(&(11u8, tenant, requests), body)
        }
        Message::GetLoad => envelope.encode_message(&12u8, body),
        Message::UpdatePlan { planner } => envelope.encode_message(&(13u8, planner), body),
        Message::GetMergeOutputs { .. }
        | Message::SearchShard(_)
        | Message::GetMissingIndexBytes { .. }
        | Message::GetSessionCpuTime { .. }
        | Message::CloseSession { .. }
        | Message::SealStream(_) => envelope.encode_message(&u8::MAX, body),
    }
}

/// The `source_incarnation` of a copy precedes its JSON body as decimal digits.
fn encode_forwarded_request(envelope: Envelope, request: &ForwardedRequest, body: &[u8]) -> Bytes {
    let conditions = &request.conditions;
    let header = (14u8, request, conditions.is_operator, &conditions.idempotency_key);
    match (&request.operation, conditions.source_incarnation) {
        (TenantOperation::CopyFrom { .. }, Some(incarnation)) => {
            envelope.encode_message(&header, &[incarnation.to_string().as_bytes(), body].concat())
        }
        _ => envelope.encode_message(&header, body),
    }
}

type DecodedRequest = Result<(Message, Bytes), MalformedValue>;

struct EncodedRequest<'a>(Envelope, &'a Bytes);

impl EncodedRequest<'_> {
    /// Decodes the fields after the variant index, and passes them to `create_message`.
    fn decode_fields<T: DeserializeOwned>(
        self,
        create_message: fn(T) -> Message,
    ) -> DecodedRequest {
        let ((_index, fields), body) = self.0.decode_message::<(u8, T)>(self.1)?;
        Ok((create_message(fields), body))
    }
}

pub(crate) fn decode_request(envelope: Envelope, bytes: &Bytes) -> DecodedRequest {
    use Message::*;
    let encoded = EncodedRequest(envelope, bytes);
    let (mut message, mut body) = match envelope.decode_message::<u8>(bytes)?.0 {
        0 => encoded.decode_fields(Serve),
        1 => encoded.decode_fields(|(tenant, has_queries, max_wait)| PrepareMove {
            tenant,
            has_queries,
            max_wait,
        }),
        2 => encoded.decode_fields(|tenant| FinishMove { tenant }),
        3 => encoded.decode_fields(|()| GetStatus),
        4 => encoded.decode_fields(|tenant| StopDamagedTenant { tenant }),
        5 => {
            encoded.decode_fields(|(tenant, incarnation)| RecordIncarnation { tenant, incarnation })
        }
        8 => encoded.decode_fields(|(tenant, update)| UpdateReplica { tenant, update }),
        9 => encoded.decode_fields(|(tenant, position, timeout)| QueryReplica {
            tenant,
            position,
            timeout,
        }),
        10 => encoded.decode_fields(|checksums| GetCheckpoints { checksums }),
        11 => encoded.decode_fields(|(tenant, requests)| ReadBlocks { tenant, requests }),
        12 => encoded.decode_fields(|()| GetLoad),
        13 => encoded.decode_fields(|planner| UpdatePlan { planner }),
        14 => encoded.decode_fields(|(mut request, is_operator, key): (ForwardedRequest, _, _)| {
            request.conditions.is_operator = is_operator;
            request.conditions.idempotency_key = key;
            Serve(request)
        }),
        index => Err(MalformedValue(format!("unknown message index {index}"))),
    }?;
    if let Serve(request) = &mut message
        && let TenantOperation::CopyFrom { .. } = request.operation
    {
        let digits = body.split_to(body.iter().take_while(|byte| byte.is_ascii_digit()).count());
        request.conditions.source_incarnation =
            String::from_utf8_lossy(&digits).parse().ok().map(Epoch);
    }
    Ok((message, body))
}

/// The fields of a [`NodeReport`] that form the body of its reply.
type ReportBody = (VecDeque<StoppedNode>, QuotaCounts, Option<u64>);

pub(crate) fn encode_report_body(report: &NodeReport) -> Vec<u8> {
    let fields =
        (&report.failures.stops, &report.traffic.quota_counts, report.bucket_error_percent);
    Encoding::Positional.encode_value(&[], &fields, &[])
}

/// Sets the fields of `report` that are in `body`. The body of a tagged reply is empty.
pub(crate) fn apply_report_body(report: &mut NodeReport, body: &[u8]) {
    if let Ok(fields) = Encoding::Positional.decode_value::<ReportBody>(body) {
        (report.failures.stops, report.traffic.quota_counts, report.bucket_error_percent) = fields;
    }
}

#[cfg(test)]
mod tests {
    use lantern_cluster::Channel;
    use lantern_encoding::samples::{check_samples, check_samples_with};
    use lantern_tenant::{ReaderRefusal, ReaderStatus};

    use super::*;
    use crate::message::{AttemptResult, LoadReport, MoveReadiness};

    const ENVELOPE: Envelope = Envelope { version: 4, channel: Channel::Node };

    #[test]
    fn released_encodings_are_unchanged() {
        let samples = include_str!("encoding_samples.json");
        check_samples_with(samples, "Message", |message| {
            let bytes = encode_request(ENVELOPE, message, b"{}");
            let (decoded, body) = decode_request(ENVELOPE, &bytes).unwrap();
            assert_eq!((&decoded, &body[..]), (message, &b"{}"[..]));
            bytes.into()
        });
        // Release 0.3 sends index 0 for a request without `is_operator` and `idempotency_key`.
        check_samples_with(samples, "ForwardedRequest", |request: &ForwardedRequest| {
            let bytes = ENVELOPE.encode_message(&(0u8, request), b"{}");
            let decoded = decode_request(ENVELOPE, &bytes).unwrap().0;
            assert!(matches!(decoded, Message::Serve(decoded) if decoded == *request));
            bytes.into()
        });
        check_samples::<Vec<TenantOperation>>(samples, "Vec<TenantOperation>");
        check_samples::<AttemptResult>(samples, "AttemptResult");
        check_samples::<MoveReadiness>(samples, "MoveReadiness");
        check_samples::<ReaderStatus>(samples, "ReaderStatus");
        check_samples::<Result<(), ReaderRefusal>>(samples, "Result<(), ReaderRefusal>");
        check_samples::<LoadReport>(samples, "LoadReport");
        check_samples_with(samples, "NodeReport", |report: &NodeReport| {
            report.encode_reply(ENVELOPE).into()
        });
    }
}
