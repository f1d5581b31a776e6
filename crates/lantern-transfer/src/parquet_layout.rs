//! The mapping between the operations of an export and the rows of one Parquet table.
//!
//! Each field has a column. What a typed column cannot hold exactly, such as an explicit null or
//! an integer among floats, is also in a JSON object in the overflow column. Users edit the typed
//! columns, so an entry of that object applies only while its cell is as it was written.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use arrow_schema::{DataType, Field};
use lantern_api::{Fields, Operation, Upsert, UpsertEdge};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    export::ExportHeader,
    large_integers::{ExportedColumn, LargeIntegerCounts},
    source::parse_exact_json,
};

/// The name of the overflow column, before underscores are prepended to make it unique.
pub(crate) const OVERFLOW_COLUMN: &str = "_overflow";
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
    /// Those of `field_columns` that have an integer which no float equals. Earlier releases did not
    /// record them.
    #[serde(default)]
    pub(crate) large_integer_columns: BTreeSet<String>,
    /// The counts of each of `large_integer_columns`.
    #[serde(default)]
    pub(crate) large_integer_counts: BTreeMap<String, LargeIntegerCounts>,
    /// The columns of floats in which the export has rounded an integer. Earlier releases did not
    /// record them.
    #[serde(default)]
    pub(crate) rounded_columns: BTreeSet<String>,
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
            DataType::Int64 => Self::Integers,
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

    pub(crate) fn read_from_schema(schema: &arrow_schema::Schema) -> Result<Option<Self>> {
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
        self.large_integer_columns
            .retain(|name| matches!(self.field_columns.get(name), Some(ColumnContent::Integers)));
        self.large_integer_counts.retain(|name, _| self.large_integer_columns.contains(name));
    }

    /// Describes the column `name` of `table`, if it is one of `large_integer_columns` or may be a renamed one.
    pub(crate) fn find_large_integer_column(
        &self,
        name: &str,
        table: &arrow_schema::Schema,
    ) -> Option<ExportedColumn> {
        let mut old_names = self.large_integer_columns.iter().filter(|old_name| {
            *old_name == name
                || !(self.field_columns.contains_key(name)
                    || table.column_with_name(old_name).is_some())
        });
        let counts = self.large_integer_counts.get(old_names.next()?).copied();
        Some(ExportedColumn {
            name: name.into(),
            counts: counts.filter(|_| old_names.next().is_none()),
        })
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
        let has_integers = matches!(self.field_columns.get(name), Some(ColumnContent::Integers));
        let (Err(_), Ok(float)) = (text.parse::<i128>(), text.parse::<f64>()) else {
            return Ok(None);
        };
        if !has_integers && self.find_large_integer_column(name, table).is_none() {
            return Ok(None);
        }
        let value =
            restore_integers(name, float.into()).with_context(|| format!("partition {name:?}"))?;
        Ok(Some(value).filter(|value| has_integers && value.is_i64()))
    }

    /// Gives `value`, a cell of `column` in `table`, the type that the export wrote.
    pub(crate) fn restore_cell(
        &self,
        column: &Field,
        value: Value,
        table: &arrow_schema::Schema,
    ) -> Result<Value> {
        match (self.field_columns.get(column.name()), column.into(), value) {
            (Some(ColumnContent::Json), ColumnContent::Other, Value::String(text)) => {
                parse_exact_json(&text)
                    .context("the export wrote JSON to this column, but the cell is not valid")
            }
            (Some(ColumnContent::Integers), ColumnContent::Other, value) => {
                restore_integers(column.name(), value)
            }
            (Some(ColumnContent::Other), _, value)
                if self.rounded_columns.contains(column.name())
                    && has_imprecise_float(&value)
                    && table.column_with_name(&self.overflow_column).is_none() =>
            {
                bail!(
                    "the cell may be a rounded integer, whose exact value the export wrote to the \
                     column {:?}; keep that column, or pass --column-type \"{}=number\"",
                    self.overflow_column,
                    column.name()
                )
            }
            // A renamed column has neither its recorded type nor its entries in the overflow column.
            (None, ColumnContent::Other, value) if has_imprecise_float(&value) => {
                let is_missing = |name: &&String| table.column_with_name(name).is_none();
                let Some(old_name) = self.field_columns.keys().find(is_missing) else {
                    return Ok(value);
                };
                bail!(
                    "the cell may hold a rounded integer of a renamed column, such as {old_name:?}; \
                     keep the exported name, write the column as integers, or pass --column-type \
                     \"{}=number\"",
                    column.name()
                )
            }
            (.., value) => Ok(value),
        }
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

pub(crate) fn is_rounded_by_float(integer: i64) -> bool {
    integer as f64 as i128 != i128::from(integer)
}

/// Returns whether `value` has a signed or unsigned integer that no float equals.
pub(crate) fn has_unrepresentable_integer(value: &Value) -> bool {
    match value {
        Value::Array(elements) => elements.iter().any(has_unrepresentable_integer),
        Value::Number(number) => {
            number.as_i128().is_some_and(|integer| integer as f64 as i128 != integer)
        }
        _ => false,
    }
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

/// Returns whether `value` has a float to which several integers are rounded.
fn has_imprecise_float(value: &Value) -> bool {
    match value {
        Value::Array(elements) => elements.iter().any(has_imprecise_float),
        _ => {
            value.is_f64()
                && value
                    .as_f64()
                    .is_some_and(|float| float.abs() >= (1u64 << f64::MANTISSA_DIGITS) as f64)
        }
    }
}

fn restore_integers(name: &str, value: Value) -> Result<Value> {
    if let Value::Array(elements) = value {
        return elements.into_iter().map(|element| restore_integers(name, element)).collect();
    }
    let Some(float) = value.as_f64().filter(|float| value.is_f64() && float.fract() == 0.0) else {
        return Ok(value);
    };
    ensure!(
        !has_imprecise_float(&value),
        "the export wrote integers to this column, but the cell is the float {float}, which may be \
         rounded; read the export with dtype_backend=\"pyarrow\" in pandas, or pass --column-type \
         \"{name}=number\""
    );
    Ok((float as i64).into())
}
