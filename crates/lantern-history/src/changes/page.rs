//! Encodes a [`lantern_api::ChangePage`] directly from effects.
//!
//! Records hold fields as JSON, whose parsed form can take a hundred times as much memory.

use bytes::Bytes;
use lantern_api::{
    ApiError, ErrorCode, Position, SchemaOperation, VectorEncoding, encode_vector_bytes,
    format_time_ms, write_json_object,
};
use lantern_run::{Row, RowPatch, TenantSchema};
use lantern_scheduler::{MemoryAccount, ReservedBuffer, yield_if_due};
use lantern_snapshot::Effect;
use lantern_tenant::SentRequest;
use serde::Serialize;

type Result<T = ()> = std::result::Result<T, ApiError>;

/// The contents of a [`lantern_api::CommittedChange`], apart from its position and time.
#[derive(Default)]
pub(super) struct ChangeContents<'a> {
    pub request_id: Option<&'a str>,
    pub request: Option<SentRequest<'a>>,
    pub schema_operations: Vec<SchemaOperation>,
    pub effects: &'a [Effect],
}

/// Each method fails if the current request cannot reserve the memory.
pub(super) struct PageEncoder {
    output: ReservedBuffer,
    vector_encoding: VectorEncoding,
    change_count: usize,
    /// Of the last change.
    operation_count: usize,
}

impl PageEncoder {
    pub fn new(vector_encoding: VectorEncoding) -> Result<Self> {
        let mut output = ReservedBuffer::new(&MemoryAccount::get_current(), None);
        output.append_bytes(br#"{"changes":["#)?;
        Ok(Self { output, vector_encoding, change_count: 0, operation_count: 0 })
    }

    pub fn get_change_count(&self) -> usize {
        self.change_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.output.get_length()
    }

    /// Returns the page, which stays reserved until the current request ends.
    pub fn finish(mut self, position: Position, cursor: Option<&str>) -> Result<Bytes> {
        self.write_text(&format!(r#"],"position":{position}"#))?;
        self.write_members([("cursor", cursor)])?;
        self.write_text("}")?;
        Ok(self.output.transfer_to_account())
    }

    /// `schema` names the vectors of the rows.
    pub async fn write_change(
        &mut self,
        position: Position,
        time_ms: u64,
        change: ChangeContents<'_>,
        schema: &TenantSchema,
    ) -> Result {
        let separator = if self.change_count > 0 { "," } else { "" };
        let time = format_time_ms(time_ms);
        self.write_text(&format!(r#"{separator}{{"position":{position},"time":"{time}""#))?;
        (self.change_count, self.operation_count) = (self.change_count + 1, 0);
        self.write_members([("request_id", change.request_id)])?;
        if let Some(SentRequest { resolutions, preconditions }) = change.request {
            if let Some(preconditions) = preconditions {
                self.write_key("preconditions")?;
                self.output.append_bytes(preconditions)?;
            }
            self.write_key("resolutions")?;
            self.output.append_bytes(resolutions)?;
        }
        self.write_text(r#","operations":["#)?;
        for operation in &change.schema_operations {
            self.start_operation("")?;
            self.write_value(operation)?;
        }
        for effect in change.effects {
            self.write_effect(effect, schema).await?;
            yield_if_due().await;
        }
        self.write_text("]}")
    }

    async fn write_effect(&mut self, effect: &Effect, schema: &TenantSchema) -> Result {
        match effect {
            Effect::PutRow(row) => {
                self.start_operation(r#"{"op":"upsert","id":"#)?;
                self.write_value(row.id.as_str())?;
                self.write_row_fields(row, schema)?;
            }
            Effect::PatchRows(bulk) => {
                let members = encode_patch_members(&bulk.patch);
                for id in &bulk.ids {
                    self.start_operation(r#"{"op":"patch","id":"#)?;
                    self.write_value(id.as_str())?;
                    self.output.append_bytes(&members)?;
                    self.write_text("}")?;
                    yield_if_due().await;
                }
                return Ok(());
            }
            Effect::DeleteRow(id) => {
                self.start_operation(r#"{"op":"delete""#)?;
                self.write_members([("id", Some(id)), ("edges", Some("none"))])?;
            }
            Effect::PutEdge(edge) => {
                self.start_operation(r#"{"op":"upsert_edge""#)?;
                self.write_edge([&*edge.source, &edge.label, &edge.target].map(Some))?;
                if *edge.fields != *b"{}" {
                    self.write_key("fields")?;
                    self.output.append_bytes(&edge.fields)?;
                }
            }
            Effect::DeleteEdges { source, label, target } => {
                self.start_operation(r#"{"op":"delete_edges""#)?;
                self.write_edge([source, label, target].map(Option::as_deref))?;
            }
            Effect::SetSchema(_) => return Ok(()),
        }
        self.write_text("}")
    }

    fn write_row_fields(&mut self, row: &Row, schema: &TenantSchema) -> Result {
        self.write_key("fields")?;
        let unclosed_object = row.fields.strip_suffix(b"}").unwrap_or(&row.fields);
        self.output.append_bytes(unclosed_object)?;
        let mut separator = if unclosed_object == b"{" { "" } else { "," };
        for (name, field) in &schema.vectors {
            if let Some(vector) = row.get_vector(field.id) {
                self.write_text(std::mem::replace(&mut separator, ","))?;
                self.write_value(name)?;
                self.write_text(":")?;
                self.write_value(encode_vector_bytes(vector, self.vector_encoding))?;
            }
        }
        self.write_text("}")
    }

    fn write_edge(&mut self, [source, label, target]: [Option<&str>; 3]) -> Result {
        self.write_members([("source", source), ("label", label), ("target", target)])
    }

    /// Adds the `members` that have a value to an object that is not empty.
    fn write_members<const N: usize>(&mut self, members: [(&str, Option<&str>); N]) -> Result {
        for (key, value) in members.into_iter().filter(|(_, value)| value.is_some()) {
            self.write_key(key)?;
            self.write_value(value)?;
        }
        Ok(())
    }

    fn start_operation(&mut self, prefix: &str) -> Result {
        self.write_text(if self.operation_count > 0 { "," } else { "" })?;
        self.operation_count += 1;
        self.write_text(prefix)
    }

    fn write_key(&mut self, key: &str) -> Result {
        [",\"", key, "\":"].into_iter().try_for_each(|text| self.write_text(text))
    }

    fn write_text(&mut self, text: &str) -> Result {
        self.output.append_bytes(text.as_bytes())
    }

    fn write_value(&mut self, value: impl Serialize) -> Result {
        serde_json::to_writer(&mut self.output, &value).map_err(|error| {
            (std::io::Error::from(error).downcast())
                .unwrap_or_else(|error| ApiError::new(ErrorCode::Internal, error.to_string()))
        })
    }
}

/// Returns `set` and `unset`, each after a comma and only if it is not empty.
fn encode_patch_members(patch: &RowPatch) -> Vec<u8> {
    let set = patch.0.iter().filter_map(|(name, value)| Some((name, value.as_deref()?)));
    let unset = patch.0.iter().filter(|(_, value)| value.is_none()).map(|(name, _)| name.as_str());
    let (set, unset, mut output) = (Vec::from_iter(set), Vec::from_iter(unset), Vec::new());
    if !set.is_empty() {
        output.extend_from_slice(br#","set":"#);
        write_json_object(&mut output, set);
    }
    if !unset.is_empty() {
        output.extend_from_slice(br#","unset":"#);
        serde_json::to_writer(&mut output, &unset).expect("a Vec accepts every write");
    }
    output
}
