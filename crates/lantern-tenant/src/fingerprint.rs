//! The fingerprint of a commit request, which tells a retry from a reuse of its request id.
//!
//! It hashes the parsed request, so spacing, key order, escapes and omitted defaults do not
//! matter. Numbers are hashed by value, and vectors as f32 bytes in either encoding. Which fields
//! are vectors depends on the schema, so a retry is hashed with the vector fields that were
//! declared at the position of the first attempt (see [`VectorFieldHistory`]).

use lantern_api::{
    BlindOperation, BlindWrite, BorrowedFields, CommitRequest, EdgeDeletion, FieldValue, Fields,
    Filter, JsonEvent, Operation, Position, Precondition, Schema, VectorEncoding,
    append_vector_bytes, decode_vector, encode_vector,
};
use lantern_index::codec::{write_bytes, write_varint};
use serde::{Deserialize, Serialize};
use serde_json::{Number, Value};
use twox_hash::XxHash3_128;

/// A 128-bit hash of a request without its id. Stored in the log and in runs, so it is stable.
pub(crate) type Fingerprint = [u8; 16];

/// The shortest digits of each f32, the digits of its f64 value, and base64.
const VECTOR_SPELLINGS: [fn(&[f32]) -> Value; 3] = [
    |vector| vector.iter().map(|number| number.to_string().parse::<f64>().ok()).collect(),
    |vector| encode_vector(vector, VectorEncoding::Array),
    |vector| encode_vector(vector, VectorEncoding::Base64),
];

/// The positions between which each field has been a vector field.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VectorFieldHistory {
    /// Name, position of the declaration, and position of the drop.
    intervals: Vec<(String, Position, Option<Position>)>,
}

impl VectorFieldHistory {
    /// Records that `schema` is in force after `position`.
    pub fn record_schema(&mut self, position: Position, schema: &Schema) {
        for (name, _, end) in &mut self.intervals {
            if end.is_none() && !schema.vectors.contains_key(name) {
                *end = Some(position);
            }
        }
        for name in schema.vectors.keys() {
            if !self.intervals.iter().any(|(other, _, end)| other == name && end.is_none()) {
                self.intervals.push((name.clone(), position, None));
            }
        }
    }

    /// Returns the history as it was at `position`.
    pub fn truncate(mut self, position: Position) -> Self {
        self.intervals.retain(|(_, start, _)| *start <= position);
        self.intervals.iter_mut().for_each(|(_, _, end)| *end = end.filter(|end| *end <= position));
        self
    }

    /// Returns whether `request` repeats the request at `position`, which has `fingerprint`.
    pub fn is_retry(
        &self,
        request: &CommitRequest,
        position: Position,
        fingerprint: Fingerprint,
    ) -> bool {
        let names = self.get_names(position);
        let is_vector_field = |name: &str| names.iter().any(|other| other == name);
        if compute_fingerprint(request, is_vector_field) == fingerprint {
            return true;
        }
        // Before its declaration, a vector was hashed as JSON, in a spelling that is not recorded.
        let is_declared_later = |name: &str| {
            !is_vector_field(name)
                && self.intervals.iter().any(|(other, start, _)| other == name && *start > position)
        };
        VECTOR_SPELLINGS.iter().any(|spell_vector| {
            hash_request(request, is_vector_field, |name, value| {
                let vector = is_declared_later(name).then(|| decode_vector(name, value).ok())??;
                Some(spell_vector(&vector))
            }) == fingerprint
        })
    }

    /// Returns the vector fields under which the request at `position` was evaluated.
    fn get_names(&self, position: Position) -> Vec<String> {
        let intervals = self.intervals.iter();
        intervals
            .filter(|(_, start, end)| *start < position && end.is_none_or(|end| position < end))
            .map(|(name, ..)| name.clone())
            .collect()
    }
}

/// Hashes `request`, decoding the fields for which `is_vector_field` holds.
pub(crate) fn compute_fingerprint(
    request: &CommitRequest,
    is_vector_field: impl Fn(&str) -> bool,
) -> Fingerprint {
    hash_request(request, is_vector_field, |_, _| None)
}

/// `replace_value` may return another value to hash for a row's field that is not a vector.
fn hash_request(
    request: &CommitRequest,
    is_vector_field: impl Fn(&str) -> bool,
    replace_value: impl Fn(&str, &Value) -> Option<Value>,
) -> Fingerprint {
    let mut writer = CanonicalWriter::new(is_vector_field, replace_value);
    writer.write_count(request.preconditions.len());
    for precondition in &request.preconditions {
        match precondition {
            Precondition::Row { id, version } => {
                writer.write_head(u8::from(version.is_some()), id);
                write_varint(&mut writer.output, version.unwrap_or_default().0);
            }
            Precondition::Position { position } => {
                writer.output.push(2);
                write_varint(&mut writer.output, position.0);
            }
        }
    }
    for operation in &request.operations {
        writer.write_operation(operation);
        writer.finish_operation();
    }
    writer.compute_digest()
}

/// Returns what [`compute_fingerprint`] returns for the request that `write` was parsed from.
pub(crate) fn compute_blind_fingerprint(write: &BlindWrite) -> Fingerprint {
    let mut writer = CanonicalWriter::new(|_: &str| false, |_: &str, _: &Value| None);
    writer.write_count(0);
    for operation in &write.operations {
        match operation {
            BlindOperation::Upsert { id, fields } => {
                writer.write_head(0, id);
                writer.write_borrowed_fields(fields);
            }
            BlindOperation::Delete { id, edges } => writer.write_deletion(id, *edges),
            BlindOperation::UpsertEdge { components, fields } => {
                writer.write_edge_key(*components);
                writer.output.push(b'{');
                writer.write_borrowed_fields(fields);
            }
            BlindOperation::DeleteEdges { components } => writer.write_edge_deletion(*components),
        }
        writer.finish_operation();
    }
    writer.compute_digest()
}

struct CanonicalWriter<F, R> {
    output: Vec<u8>,
    is_vector_field: F,
    replace_value: R,
}

impl<F: Fn(&str) -> bool, R: Fn(&str, &Value) -> Option<Value>> CanonicalWriter<F, R> {
    fn new(is_vector_field: F, replace_value: R) -> Self {
        Self { output: Vec::with_capacity(8192), is_vector_field, replace_value }
    }

    /// Chaining the digests keeps the buffer of a large request within the CPU cache.
    fn finish_operation(&mut self) {
        if self.output.len() > 65_536 {
            let digest = self.compute_digest();
            self.output.clear();
            self.output.extend_from_slice(&digest);
        }
    }

    fn compute_digest(&self) -> Fingerprint {
        XxHash3_128::oneshot(&self.output).to_le_bytes()
    }

    fn write_count(&mut self, count: usize) {
        write_varint(&mut self.output, count as u64);
    }

    fn write_head(&mut self, tag: u8, text: &str) {
        self.output.push(tag);
        write_bytes(&mut self.output, text.as_bytes());
    }

    fn write_operation(&mut self, operation: &Operation) {
        if let Some(updates) = operation.get_updates() {
            self.output.push(8);
            self.write_value(&serde_json::json!([updates.increment, updates.add, updates.remove]));
        }
        match operation {
            Operation::Upsert(upsert) => {
                self.write_head(0, &upsert.id);
                self.write_row_fields(&upsert.fields);
            }
            Operation::Patch(patch) => {
                self.write_head(1, &patch.id);
                self.write_patch(&patch.set, &patch.unset);
                self.output.push(patch.create.into());
            }
            Operation::Delete(delete) => self.write_deletion(&delete.id, delete.edges),
            Operation::PatchWhere(patch) => {
                self.write_selection(3, &patch.filter, patch.max_rows);
                self.write_patch(&patch.set, &patch.unset);
            }
            Operation::DeleteWhere(delete) => {
                self.write_selection(4, &delete.filter, delete.max_rows);
                self.output.push(delete.edges as u8);
            }
            Operation::UpsertEdge(edge) => {
                self.write_edge_key([&edge.source, &edge.label, &edge.target]);
                self.write_object(&edge.fields);
            }
            Operation::DeleteEdges(edges) => self.write_edge_deletion(
                [&edges.source, &edges.label, &edges.target].map(Option::as_deref),
            ),
        }
    }

    fn write_deletion(&mut self, id: &str, edges: EdgeDeletion) {
        self.write_head(2, id);
        self.output.push(edges as u8);
    }

    fn write_edge_key(&mut self, components: [&str; 3]) {
        components.iter().for_each(|component| self.write_head(5, component));
    }

    fn write_edge_deletion(&mut self, components: [Option<&str>; 3]) {
        for component in components {
            self.write_head(if component.is_some() { 6 } else { 7 }, component.unwrap_or_default());
        }
    }

    fn write_borrowed_fields(&mut self, fields: &BorrowedFields) {
        self.write_count(fields.len());
        for (name, value) in fields {
            self.write_head(0, name);
            match value {
                FieldValue::Text(text) => self.write_head(b'"', text),
                FieldValue::TextList(texts) => {
                    self.output.push(b'[');
                    self.write_count(texts.len());
                    texts.iter().for_each(|text| self.write_head(b'"', text));
                }
                FieldValue::Integer(integer, _) => self.write_integer((*integer).into()),
                FieldValue::Vector(vector) => {
                    self.output.push(b'v');
                    self.output.extend_from_slice(&((vector.len() / 4) as u16).to_le_bytes());
                    self.output.extend_from_slice(vector);
                }
                FieldValue::Parsed(value) => self.write_value(value),
            }
        }
    }

    fn write_integer(&mut self, integer: i128) {
        self.output.push(b'i');
        self.output.extend_from_slice(&integer.to_le_bytes());
    }

    fn write_selection(&mut self, tag: u8, filter: &Filter, max_rows: usize) {
        self.output.push(tag);
        filter.visit_normal_form(&mut |event| self.write_event(event));
        self.write_count(max_rows);
    }

    /// Writes the same bytes as [`Self::write_value`] does for the value that has the events.
    fn write_event(&mut self, event: JsonEvent) {
        let (tag, count) = match event {
            JsonEvent::Object { member_count } => (b'{', member_count),
            JsonEvent::Array { element_count } => (b'[', element_count),
            JsonEvent::Key(name) => return self.write_head(0, name),
            JsonEvent::Text(text) => return self.write_head(b'"', text),
            JsonEvent::Value(value) => return self.write_value(value),
        };
        self.output.push(tag);
        self.write_count(count);
    }

    fn write_patch(&mut self, set: &Fields, unset: &[String]) {
        self.write_row_fields(set);
        let names: std::collections::BTreeSet<&String> = unset.iter().collect();
        self.write_count(names.len());
        names.into_iter().for_each(|name| self.write_head(0, name));
    }

    fn write_row_fields(&mut self, fields: &Fields) {
        self.write_count(fields.len());
        for (name, value) in fields {
            self.write_head(0, name);
            if (self.is_vector_field)(name) {
                let start = self.output.len();
                self.output.extend_from_slice(&[b'v', 0, 0]);
                if let Ok(dimension_count) = append_vector_bytes(name, value, &mut self.output) {
                    let count_bytes = (dimension_count as u16).to_le_bytes();
                    self.output[start + 1..start + 3].copy_from_slice(&count_bytes);
                    continue;
                }
                self.output.truncate(start);
            }
            self.write_value((self.replace_value)(name, value).as_ref().unwrap_or(value));
        }
    }

    fn write_object(&mut self, fields: &Fields) {
        self.output.push(b'{');
        self.write_count(fields.len());
        for (name, value) in fields {
            self.write_head(0, name);
            self.write_value(value);
        }
    }

    fn write_value(&mut self, value: &Value) {
        match value {
            Value::Null => self.output.push(b'n'),
            Value::Bool(flag) => self.output.push(if *flag { b't' } else { b'f' }),
            Value::Number(number) => self.write_number(number),
            Value::String(text) => self.write_head(b'"', text),
            Value::Object(fields) => self.write_object(fields),
            Value::Array(elements) => {
                self.output.push(b'[');
                self.write_count(elements.len());
                elements.iter().for_each(|element| self.write_value(element));
            }
        }
    }

    /// `1`, `1.0` and `1e0` are one number: JSON libraries turn one into another.
    fn write_number(&mut self, number: &Number) {
        let float = number.as_f64().unwrap_or_default();
        let is_integral = float.fract() == 0.0 && float.abs() < 1e30;
        match number.as_i128().or(is_integral.then_some(float as i128)) {
            Some(integer) => self.write_integer(integer),
            None => {
                self.output.push(b'd');
                self.output.extend_from_slice(&float.to_le_bytes());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn hash_body(body: &str) -> Fingerprint {
        let request = format!(r#"{{"request_id":"id",{body}}}"#);
        let request = lantern_api::parse_request(request.as_bytes()).unwrap();
        compute_fingerprint(&request, |name| name == "v")
    }

    fn hash_operation(operation: &str) -> Fingerprint {
        hash_body(&format!(r#""operations":[{{{operation}}}]"#))
    }

    #[test]
    fn equivalent_spellings_have_one_fingerprint() {
        let pairs = [
            (r#""op":"delete","id":"a""#, r#""edges":"all", "id":"\u0061", "op":"delete""#),
            (
                r#""op":"patch","id":"a","set":{"v":[1],"n":{"x":100,"y":0.5}},"unset":["p","q"]"#,
                r#""op":"patch","id":"a","set":{"n":{"y":5e-1,"x":1e2},"v":"AACAPw=="},"unset":["q","p"]"#,
            ),
            (
                r#""op":"delete_where","filter":{"a":1,"b":2}"#,
                r#""op":"delete_where","filter":{"b":2.0,"a":{"$eq":1}},"max_rows":1000"#,
            ),
        ];
        for (left, right) in pairs {
            assert_eq!(hash_operation(left), hash_operation(right), "{left}");
        }
    }

    #[test]
    fn different_requests_have_different_fingerprints() {
        let operations = [
            r#""op":"upsert","id":"a""#,
            r#""op":"patch","id":"a""#,
            r#""op":"patch","id":"a","create":true"#,
            r#""op":"patch","id":"a","increment":{"n":1}"#,
            r#""op":"patch","id":"a","increment":{"n":2}"#,
            r#""op":"patch","id":"a","add":{"n":[1]}"#,
            r#""op":"patch","id":"a","remove":{"n":[1]}"#,
            r#""op":"delete","id":"a""#,
            r#""op":"delete","id":"a","edges":"out""#,
            r#""op":"delete_edges","source":"a""#,
            r#""op":"delete_edges","target":"a""#,
            r#""op":"delete_edges","source":"a","label":"""#,
            r#""op":"upsert","id":"a","fields":{"n":9007199254740992}"#,
            r#""op":"upsert","id":"a","fields":{"n":9007199254740993}"#,
            r#""op":"upsert","id":"a","fields":{"n":[1]}"#,
            r#""op":"upsert","id":"a","fields":{"n":"AACAPw=="}"#,
        ];
        let preconditions =
            [r#""id":"a","version":null"#, r#""id":"a","version":0"#, r#""position":0"#];
        let bodies =
            preconditions.map(|keys| format!(r#""preconditions":[{{{keys}}}],"operations":[]"#));
        let fingerprints: BTreeSet<_> = operations
            .map(hash_operation)
            .into_iter()
            .chain(bodies.map(|body| hash_body(&body)))
            .collect();
        assert_eq!(fingerprints.len(), operations.len() + preconditions.len());
    }
}
