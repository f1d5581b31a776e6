//! The mapping between the operations of an export and the rows of one Parquet table.
//!
//! Each field has a column. What a typed column cannot hold exactly, such as an explicit null or
//! an integer among floats, is also in a JSON object in the overflow column. Users edit the typed
//! columns, so an entry of that object applies only while its cell is as it was written.
//!
//! pandas reads an int64 column with a null as floats, which rounds integers from 2^53 on. It keeps
//! decimals, so a field with such an integer has a decimal column, or a JSON column if it also has
//! floats. Releases up to 0.3.0 wrote int64 and double columns instead. Rounding cannot be told
//! from an edit in those, so every number that can be its result is refused.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use arrow_schema::{DataType, Field};
use lantern_api::{Fields, Operation, Upsert, UpsertEdge};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use serde::{Deserialize, Serialize};
use serde_json::{Number, Value, json};

use crate::{export::ExportHeader, source::parse_exact_json};

/// The name of the overflow column, before underscores are prepended to make it unique.
pub(crate) const OVERFLOW_COLUMN: &str = "_overflow";
/// The type of an integer column with a large integer. It holds every `i64` and `u64`.
pub(crate) const LARGE_INTEGER_TYPE: DataType = DataType::Decimal128(20, 0);
/// From this magnitude on, several integers are rounded to one float.
const MIN_LARGE_INTEGER: u128 = 1 << f64::MANTISSA_DIGITS;
/// The key of the layout in the file's metadata.
const METADATA_KEY: &str = "lantern";
/// pandas keeps only this key of a file's metadata, as the JSON object `DataFrame.attrs`.
const PANDAS_METADATA_KEY: &str = "PANDAS_ATTRS";

/// The schema of the tenant, and the names of the columns that are not fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportLayout {
    pub(crate) header: ExportHeader,
    pub(crate) id_column: String,
    /// The source, the label and the target.
    pub(crate) edge_columns: [String; 3],
    pub(crate) overflow_column: String,
    /// The fields that were written to a column. Earlier releases did not record them.
    #[serde(default)]
    pub(crate) field_columns: BTreeMap<String, ColumnContent>,
    /// Those of `field_columns` that have the type boolean.
    #[serde(default)]
    pub(crate) boolean_columns: BTreeSet<String>,
    /// The int64 columns with an integer that no float equals. Only release 0.3.0 lists any. The
    /// releases before it did not record them, so `None` stands for all.
    pub(crate) large_integer_columns: Option<BTreeSet<String>>,
    /// The same for the double columns, whose exact integers are in the overflow column.
    pub(crate) rounded_columns: Option<BTreeSet<String>>,
    /// Whether another program than `lantern export` has written the file.
    #[serde(skip)]
    pub(crate) is_rewritten: bool,
}

/// The part of a column's type that a data frame loses: pandas writes JSON as plain strings, and
/// integers as floats if one is missing.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ColumnContent {
    Json,
    Integers,
    Other,
}

impl From<&Field> for ColumnContent {
    fn from(field: &Field) -> Self {
        match field.data_type() {
            _ if field.extension_type_name() == Some("arrow.json") => Self::Json,
            DataType::Int64 | &LARGE_INTEGER_TYPE => Self::Integers,
            DataType::List(element) => element.as_ref().into(),
            _ => Self::Other,
        }
    }
}

impl ExportLayout {
    pub(crate) fn encode_metadata(&self) -> Result<HashMap<String, String>> {
        let text = serde_json::to_string(self)?;
        let attributes = json!({METADATA_KEY: text}).to_string();
        Ok([(METADATA_KEY.into(), text), (PANDAS_METADATA_KEY.into(), attributes)].into())
    }

    pub(crate) fn read_from_metadata(metadata: &ArrowReaderMetadata) -> Result<Option<Self>> {
        let schema = metadata.schema();
        let text = schema.metadata().get(METADATA_KEY).cloned().or_else(|| {
            let attributes: Value = schema.metadata().get(PANDAS_METADATA_KEY)?.parse().ok()?;
            attributes[METADATA_KEY].as_str().map(str::to_owned)
        });
        let Some(text) = text else { return Ok(None) };
        let mut layout: Self = serde_json::from_str(&text)
            .with_context(|| format!("invalid metadata under the key {METADATA_KEY:?}"))?;
        if layout.field_columns.is_empty() {
            layout.record_field_columns(schema.fields());
        }
        let writer = metadata.metadata().file_metadata().created_by();
        layout.is_rewritten = !writer.is_some_and(|writer| writer.starts_with("parquet-rs"));
        Ok(Some(layout))
    }

    pub(crate) fn record_field_columns(&mut self, columns: &arrow_schema::Fields) {
        self.field_columns = (columns.iter())
            .filter(|column| !self.is_reserved_column(column.name()))
            .map(|column| (column.name().clone(), column.as_ref().into()))
            .collect();
        self.boolean_columns = (columns.iter())
            .filter(|column| *column.data_type() == DataType::Boolean)
            .map(|column| column.name().clone())
            .collect();
    }

    pub(crate) fn is_reserved_column(&self, name: &String) -> bool {
        [&self.id_column, &self.overflow_column].contains(&name) || self.edge_columns.contains(name)
    }

    /// Returns whether pandas has added the column `name` for the row numbers of a filtered frame.
    pub(crate) fn is_index_column(&self, name: &str) -> bool {
        name.starts_with("__index_level_") && !self.field_columns.contains_key(name)
    }

    /// Returns whether the export wrote JSON to `column`, which has since lost that type.
    pub(crate) fn is_untyped_json(&self, column: &Field) -> bool {
        matches!(
            (self.field_columns.get(column.name()), column.into()),
            (Some(ColumnContent::Json), ColumnContent::Other)
        )
    }

    /// Fails if `column` of `table` is new, and may be a JSON column that was renamed.
    pub(crate) fn check_renamed_column(
        &self,
        column: &Field,
        table: &arrow_schema::Schema,
    ) -> Result<()> {
        let name = column.name();
        let value_type = match column.data_type() {
            DataType::Dictionary(_, value_type) => value_type,
            data_type => data_type,
        };
        let is_text = matches!(
            (value_type, column.into()),
            (DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View, ColumnContent::Other)
        );
        let is_known = self.field_columns.contains_key(name)
            || self.is_reserved_column(name)
            || self.is_index_column(name);
        if is_known || !is_text {
            return Ok(());
        }
        let missing_column = self.field_columns.iter().find(|(name, content)| {
            matches!(content, ColumnContent::Json) && table.column_with_name(name).is_none()
        });
        match missing_column {
            Some((old_name, _)) => bail!(
                "column {name:?} may be the export's missing JSON column {old_name:?}; pass \
                 --column-type \"{name}=json\" or \"{name}=string\""
            ),
            None => Ok(()),
        }
    }

    /// Fails if `cell`, whose type was inferred from `text` in a directory's name, may have had another.
    pub(crate) fn check_partition(
        &self,
        name: &String,
        text: &str,
        cell: Option<&Value>,
    ) -> Result<()> {
        let other_type = match (self.field_columns.get(name), cell) {
            (Some(ColumnContent::Json), _) => "json",
            (_, Some(cell)) if cell == text => return Ok(()),
            _ if self.boolean_columns.contains(name) => return Ok(()),
            (Some(ColumnContent::Other), Some(Value::Bool(_))) => "boolean",
            (Some(ColumnContent::Other), _) => "number",
            (None, Some(Value::String(_))) if self.is_reserved_column(name) => "date-dmy",
            _ => return Ok(()),
        };
        bail!(
            "the partition {name:?} has lost the type of the export's column; pass --column-type \
             \"{name}=string\" or \"{name}={other_type}\""
        )
    }

    /// Returns the exported integer, if pandas has written it as the float `text` in a directory's name.
    pub(crate) fn restore_partition(
        &self,
        name: &str,
        text: &str,
        table: &arrow_schema::Schema,
    ) -> Result<Option<Value>> {
        let Ok(number) = text.parse::<Number>() else { return Ok(None) };
        let value = Value::Number(number);
        self.check_rounding(name, &value, table).with_context(|| format!("partition {name:?}"))?;
        let has_integers = matches!(self.field_columns.get(name), Some(ColumnContent::Integers));
        Ok((has_integers && value.is_f64()).then(|| restore_integers(value)).filter(Value::is_i64))
    }

    /// Gives `value`, a cell of `column` in `table`, the type that the export wrote.
    pub(crate) fn restore_cell(
        &self,
        column: &Field,
        value: Value,
        table: &arrow_schema::Schema,
    ) -> Result<Value> {
        if !matches!(column.into(), ColumnContent::Json) {
            self.check_rounding(column.name(), &value, table)?;
        }
        match (self.field_columns.get(column.name()), column.into(), value) {
            (Some(ColumnContent::Json), ColumnContent::Other, Value::String(text)) => {
                parse_exact_json(&text)
                    .context("the export wrote JSON to this column, but the cell is not valid")
            }
            (Some(ColumnContent::Integers), ColumnContent::Other, value) => {
                Ok(restore_integers(value))
            }
            (.., value) => Ok(value),
        }
    }

    /// Fails if `value`, a cell of the column `name` of `table`, may have a rounded integer.
    fn check_rounding(
        &self,
        name: &str,
        value: &Value,
        table: &arrow_schema::Schema,
    ) -> Result<()> {
        let Some(number) = find_possibly_rounded_number(value) else { return Ok(()) };
        let has_column = |name: &str| table.column_with_name(name).is_some();
        // A column that the export did not write may be any missing column under a new name.
        let is_new_column = !self.field_columns.contains_key(name);
        let exported_columns = self.field_columns.iter().filter(|(exported_name, _)| {
            *exported_name == name || (is_new_column && !has_column(exported_name))
        });
        for (exported_name, content) in exported_columns {
            let is_listed = |names: &Option<BTreeSet<String>>| {
                names.as_ref().is_none_or(|names| names.contains(exported_name))
            };
            let may_be_rounded = match content {
                ColumnContent::Json => false,
                ColumnContent::Integers => {
                    number.is_f64() || (self.is_rewritten && is_listed(&self.large_integer_columns))
                }
                ColumnContent::Other => {
                    is_listed(&self.rounded_columns)
                        && (is_new_column || !has_column(&self.overflow_column))
                }
            };
            ensure!(
                !may_be_rounded,
                "{number} may be a rounded integer of the exported column {exported_name:?}; export \
                 again with this release and do not convert that column to floats, or pass \
                 --column-type \"{name}=number\" if its values are exact"
            );
        }
        Ok(())
    }

    /// Converts the non-null cells of a row of `table` to the operation that it was written from.
    pub(crate) fn restore_operation(
        &self,
        mut fields: Fields,
        table: &arrow_schema::Schema,
        null_partition_keys: &[String],
    ) -> Result<Operation> {
        let mut take_key = |name: &String| Some(fields.remove(name)?.as_str()?.to_owned());
        let id = take_key(&self.id_column);
        // A row has a cell in one of these columns only if the user has added that field.
        let edge_keys =
            self.edge_columns.each_ref().map(|name| id.is_none().then(|| take_key(name)).flatten());
        let keys = (id, edge_keys);
        let overflow = match fields.remove(&self.overflow_column) {
            None => Ok(Fields::new()),
            Some(Value::String(text)) => lantern_api::parse_json(text.as_bytes()),
            Some(object) => lantern_api::deserialize_verbatim(object),
        };
        for (name, value) in
            overflow.with_context(|| format!("column {:?}", self.overflow_column))?
        {
            // A vector's column does not hold an edge's field of that name.
            let has_column = self.field_columns.contains_key(&name)
                && (keys.0.is_some() || !self.header.schema.vectors.contains_key(&name));
            let has_null_cell =
                || table.column_with_name(&name).is_some() || null_partition_keys.contains(&name);
            let is_unchanged = match fields.get(&name) {
                Some(cell) => is_equal_as_float(cell, &value),
                None => !has_column || (value.is_null() && has_null_cell()),
            };
            if is_unchanged {
                fields.insert(name, value);
            }
        }
        match keys {
            (Some(id), _) => Ok(Upsert { id, fields }.into()),
            (None, [Some(source), Some(label), Some(target)]) => {
                Ok(UpsertEdge { source, label, target, fields }.into())
            }
            _ => bail!(
                "the row has no string in {:?}, nor in all of {:?}",
                self.id_column,
                self.edge_columns
            ),
        }
    }
}

pub(crate) fn is_large_integer(number: &Number) -> bool {
    number.as_i128().is_some_and(|integer| integer.unsigned_abs() >= MIN_LARGE_INTEGER)
}

fn is_equal_as_float(cell: &Value, value: &Value) -> bool {
    match (cell, value) {
        (Value::Number(cell), Value::Number(value)) => cell.as_f64() == value.as_f64(),
        (Value::Array(cells), Value::Array(values)) => {
            cells.len() == values.len()
                && cells.iter().zip(values).all(|(cell, value)| is_equal_as_float(cell, value))
        }
        _ => cell == value,
    }
}

/// Finds a number in the cell `value` that rounding a large 64-bit integer to a float can produce.
fn find_possibly_rounded_number(value: &Value) -> Option<&Number> {
    let number = match value {
        Value::Array(elements) => return elements.iter().find_map(find_possibly_rounded_number),
        Value::Object(members) => return members.values().find_map(find_possibly_rounded_number),
        scalar => scalar.as_number()?,
    };
    let rounded_integer = number.as_f64()? as i128;
    let equals_float = number.as_i128().is_none_or(|integer| integer == rounded_integer);
    let is_large = (MIN_LARGE_INTEGER..=1 << 64).contains(&rounded_integer.unsigned_abs());
    (equals_float && is_large).then_some(number)
}

/// Converts the floats in the cell `value` that stand for exactly one integer.
fn restore_integers(value: Value) -> Value {
    if let Value::Array(elements) = value {
        return elements.into_iter().map(restore_integers).collect();
    }
    match value.as_f64() {
        Some(float) if float.fract() == 0.0 && float.abs() < MIN_LARGE_INTEGER as f64 => {
            (float as i64).into()
        }
        _ => value,
    }
}
