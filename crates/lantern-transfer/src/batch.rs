//! Conversion of records to operations, and of operations to the bodies of commits.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use lantern_api::{
    Fields, MAX_FIELDS_DEPTH, Operation, Schema, Upsert, UpsertEdge, VectorEncoding,
    abbreviate_text, check_limit, encode_vector_bytes,
    limits::{MAX_ID_BYTES, MAX_REQUEST_ID_BYTES, MAX_ROW_BYTES, measure_row_size},
};
use serde_json::Value;

use crate::{
    ImportArguments,
    file_type::Format,
    repetition::parse_generated_id,
    source::{
        Chunk, Dataset, InputFile, Location, MAX_CHUNK_RECORD_COUNT, Record, parse_exact_json,
        parse_vector,
    },
};

pub(crate) const EDGE_KEYS: [&str; 3] = ["source", "label", "target"];

/// The default limit of nginx for a request body. It is also about the size at which the log closes
/// a segment, so that other tenants' commits do not wait.
const MAX_BODY_BYTES: usize = 1 << 20;
/// An upper bound of the JSON around the operations.
const ENVELOPE_BYTES: usize = MAX_REQUEST_ID_BYTES + 64;

/// A record as the JSON of an operation.
pub(crate) struct EncodedRecord {
    location: Location,
    key_hash: u64,
    is_edge: bool,
    pub(crate) has_generated_id: bool,
    /// The id of a row, if it has the form of a generated one.
    pub(crate) numeric_id: Option<u128>,
    pub(crate) json: Vec<u8>,
}

pub(crate) struct EncodedChunk {
    pub(crate) file_name: String,
    pub(crate) progress: f64,
    pub(crate) records: Vec<Result<EncodedRecord>>,
}

pub(crate) fn encode_chunk(chunk: Chunk, file: &InputFile, dataset: &Dataset) -> EncodedChunk {
    let encode_record = |location, record: Result<Record>| -> Result<EncodedRecord> {
        let ConvertedRecord { operation, key_hash, has_generated_id } =
            convert_record(record?, file, location, dataset)?;
        let is_edge = matches!(operation, Operation::UpsertEdge(_));
        let numeric_id = match &operation {
            Operation::Upsert(row) => parse_generated_id(&row.id),
            _ => None,
        };
        Ok(EncodedRecord {
            location,
            key_hash,
            is_edge,
            has_generated_id,
            numeric_id,
            json: serde_json::to_vec(&operation)?,
        })
    };
    let records = (chunk.parse_records)().into_iter().map(|(location, record)| {
        encode_record(location, record).context(location).with_context(|| file.name.clone())
    });
    EncodedChunk {
        file_name: file.name.clone(),
        progress: chunk.progress,
        records: records.collect(),
    }
}

/// One commit of an import, with consecutive records of one file.
#[derive(Default)]
pub(crate) struct Batch {
    /// Separated by commas.
    operations: Vec<u8>,
    pub(crate) file_name: String,
    /// The location of each operation.
    pub(crate) locations: Vec<Location>,
    /// The hash of each row id and edge, by which two batches that write one of them are ordered.
    pub(crate) key_hashes: Vec<u64>,
    pub(crate) edge_count: usize,
    pub(crate) progress: f64,
}

impl Batch {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.operations.len()
    }

    /// Starts a new batch unless this one can take `record`, and returns the old one if it has records.
    pub(crate) fn take_if_full(&mut self, record: &EncodedRecord, file_name: &str) -> Option<Self> {
        if self.file_name == file_name
            && self.locations.len() < MAX_CHUNK_RECORD_COUNT
            && ENVELOPE_BYTES + self.operations.len() + record.json.len() < MAX_BODY_BYTES
        {
            return None;
        }
        let new_batch = Self { file_name: file_name.into(), ..Self::default() };
        Some(std::mem::replace(self, new_batch)).filter(|batch| !batch.locations.is_empty())
    }

    pub(crate) fn add_record(&mut self, record: EncodedRecord) {
        if !self.operations.is_empty() {
            self.operations.push(b',');
        }
        self.operations.extend(record.json);
        self.locations.push(record.location);
        self.key_hashes.push(record.key_hash);
        self.edge_count += usize::from(record.is_edge);
    }

    pub(crate) fn decode_operations(&self) -> Result<Vec<Operation>> {
        Ok(serde_json::from_slice(&[b"[", &self.operations[..], b"]"].concat())?)
    }

    /// Returns the body of a commit.
    pub(crate) fn encode_body(&self, request_id: &str, load_ticket: Option<&str>) -> Bytes {
        let ticket_member = load_ticket.map_or_else(String::new, |ticket| {
            format!(r#""load_ticket":{},"#, Value::from(ticket))
        });
        let header =
            format!(r#"{{"request_id":{},{ticket_member}"operations":["#, Value::from(request_id));
        [header.as_bytes(), &self.operations, b"]}"].concat().into()
    }
}

pub(crate) struct ConvertedRecord {
    pub(crate) operation: Operation,
    pub(crate) has_generated_id: bool,
    key_hash: u64,
}

/// Makes the checks that a node would make, so that one record cannot abort a whole commit.
pub(crate) fn convert_record(
    record: Record,
    file: &InputFile,
    location: Location,
    dataset: &Dataset,
) -> Result<ConvertedRecord> {
    let Dataset { arguments, schema, .. } = dataset;
    let has_generated_id = std::cell::Cell::new(false);
    let generate_id = |id_fields: &Fields| {
        has_generated_id.set(true);
        dataset.id_generator.generate_id(file, location, id_fields)
    };
    let mut operation = match record {
        Record::Operation(operation) => check_id_key(operation, arguments.get_id_key())?,
        Record::Flat(fields) => convert_flat_record(fields, arguments, schema, generate_id)?,
        Record::Converted { fields, id_fields } => {
            convert_flat_record(fields, arguments, schema, |_| generate_id(&id_fields))?
        }
    };
    let (key, row_bytes) = match &mut operation {
        Operation::Upsert(Upsert { id, fields }) => (vec![&*id], prepare_fields(fields, schema)?),
        Operation::UpsertEdge(UpsertEdge { source, label, target, fields }) => {
            if file.format == Format::Csv {
                parse_vector_columns(fields, schema);
            }
            (vec![&*source, label, target], prepare_fields(fields, &Schema::default())?)
        }
        _ => bail!("an export holds only `upsert` and `upsert_edge` operations"),
    };
    key.iter()
        .try_for_each(|id| check_limit("the length of an id in bytes", id.len(), MAX_ID_BYTES))?;
    check_limit("the size of the record in bytes", row_bytes, MAX_ROW_BYTES)?;
    let key_hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(key);
    Ok(ConvertedRecord { operation, has_generated_id: has_generated_id.get(), key_hash })
}

/// An export has its own ids. Fails if `--id-key` names a field that would give its row another.
fn check_id_key(operation: Operation, id_key: &str) -> Result<Operation> {
    if let Operation::Upsert(Upsert { id, fields }) = &operation
        && !id_key.eq_ignore_ascii_case("id")
        && let Some((_, value)) = fields.iter().find(|(name, _)| name.eq_ignore_ascii_case(id_key))
        && value.as_str().map_or_else(|| value.to_string(), str::to_owned) != *id
    {
        bail!(
            "--id-key is {id_key:?}, but the file is an export, whose rows have their own ids; \
             copy the values of {id_key:?} to those ids, or omit --id-key"
        );
    }
    Ok(operation)
}

/// The CSV reader leaves the cells of a declared vector as text, but an edge stores them as lists.
fn parse_vector_columns(fields: &mut Fields, schema: &Schema) {
    for (_, value) in fields.iter_mut().filter(|(name, _)| schema.vectors.contains_key(*name)) {
        let text = value.as_str().filter(|text| text.starts_with(['[', '{', '(']));
        if let Some(list) =
            text.and_then(|text| parse_exact_json(text).ok().or_else(|| parse_vector(text)))
        {
            *value = list;
        }
    }
}

/// Fails if a table or a record with an id also has the keys of an edge among its `key_names`, unless
/// `--id-key` decides. An edge list would otherwise replace the rows that have its ids.
pub(crate) fn check_row_keys<'a>(
    key_names: impl Iterator<Item = &'a String> + Clone,
    arguments: &ImportArguments,
) -> Result<()> {
    let has_key = |key: &&str| {
        (*key == "label" && arguments.label.is_some())
            || key_names.clone().any(|name| name.eq_ignore_ascii_case(key))
    };
    ensure!(
        arguments.id_key.is_some() || !EDGE_KEYS.iter().all(has_key),
        "a record with an \"id\", a source, a target and a label is either a row or an edge; pass \
         --id-key id if it is a row, or --id-key none if it is an edge"
    );
    Ok(())
}

fn convert_flat_record(
    mut fields: Fields,
    arguments: &ImportArguments,
    schema: &Schema,
    generate_id: impl FnOnce(&Fields) -> String,
) -> Result<Operation> {
    let id = take_id(&mut fields, arguments.get_id_key())?;
    if id.is_some() {
        // The keys of a JSON record, also those of null values, stand for the columns of a table.
        check_row_keys(fields.keys(), arguments)?;
    }
    let has_edge_key = |key: &&str| {
        (*key == "label" && arguments.label.is_some())
            || fields.iter().any(|(name, value)| name.eq_ignore_ascii_case(key) && !value.is_null())
    };
    let has_edge_keys = EDGE_KEYS.iter().all(has_edge_key);
    let needs_id = arguments.generate_ids && !has_edge_keys;
    if let Some(id) = id.or_else(|| needs_id.then(|| generate_id(&fields))) {
        // Data frames write null for a missing vector or text.
        let is_declared =
            |name: &String| schema.vectors.contains_key(name) || schema.text.contains_key(name);
        fields.retain(|name, value| !(value.is_null() && is_declared(name)));
        return Ok(Upsert { id, fields }.into());
    }
    let key_names = abbreviate_text(&format!("{:?}", fields.keys().collect::<Vec<_>>()));
    let [source, label, target] = EDGE_KEYS.map(|key| take_id(&mut fields, key));
    let (Some(source), Some(target)) = (source?, target?) else {
        bail!(
            "the record has no value for {:?}, nor for both \"source\" and \"target\"; its keys are \
             {key_names}; name the id with --id-key, or pass --generate-ids",
            arguments.get_id_key()
        );
    };
    let label = label?.or(arguments.label.clone());
    let label = label.context("the edge has no \"label\"; pass a default one with --label")?;
    Ok(UpsertEdge { source, label, target, fields }.into())
}

/// Removes the id in `key`, whatever its letter case. An integer becomes its decimal digits.
pub(crate) fn take_id(fields: &mut Fields, key: &str) -> Result<Option<String>> {
    let value = fields.remove(key).or_else(|| {
        let name = fields.keys().find(|name| name.eq_ignore_ascii_case(key))?.clone();
        fields.remove(&name)
    });
    match value {
        None | Some(Value::Null) => Ok(None),
        Some(Value::String(id)) => Ok(Some(id)),
        Some(Value::Number(number)) if !number.is_f64() => Ok(Some(number.to_string())),
        Some(other) => bail!(
            "{key:?} is {}; it must be a string or an integer",
            abbreviate_text(&other.to_string())
        ),
    }
}

/// Checks the declared fields, encodes vectors as base64, and returns the size for the row limit.
fn prepare_fields(fields: &mut Fields, schema: &Schema) -> Result<usize> {
    for path in schema.text.keys() {
        lantern_api::visit_text_values(path, fields, &mut |_| ())?;
    }
    let (mut row_bytes, mut member_count) = (0, 0);
    for (name, value) in fields {
        if let Some(field) = schema.vectors.get(name) {
            if let Some(text) = value.as_str().filter(|text| is_number_list(text)) {
                *value = parse_vector(text).with_context(|| {
                    let text = abbreviate_text(text);
                    format!(
                        "vector field {name:?}: {text:?} is not a list of finite numbers; if NumPy \
                         abbreviated it with \"...\", write the file again after .tolist()"
                    )
                })?;
            }
            let mut vector_bytes = Vec::new();
            field.append_vector(name, value, &mut vector_bytes)?;
            row_bytes += measure_row_size(0, vector_bytes.len());
            if !value.is_string() {
                *value = encode_vector_bytes(&vector_bytes, VectorEncoding::Base64);
            }
            continue;
        }
        check_limit("the nesting depth of the record", 1 + measure_depth(value), MAX_FIELDS_DEPTH)?;
        row_bytes += serde_json::to_vec(name)?.len() + ":".len() + serde_json::to_vec(value)?.len();
        member_count += 1;
    }
    Ok(row_bytes + "{}".len() + member_count.max(1) - 1)
}

fn measure_depth(value: &Value) -> usize {
    match value {
        Value::Array(elements) => 1 + elements.iter().map(measure_depth).max().unwrap_or(0),
        Value::Object(fields) => 1 + fields.values().map(measure_depth).max().unwrap_or(0),
        _ => 0,
    }
}

/// Tells a list of numbers from base64 by a bracket, sign, point or separator in its first number.
fn is_number_list(text: &str) -> bool {
    text.bytes().take(32).any(|byte| b"[{(-., ".contains(&byte))
}
