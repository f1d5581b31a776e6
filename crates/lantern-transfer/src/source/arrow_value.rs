//! Conversion of Arrow values to JSON. A value that JSON cannot hold is an error.

use anyhow::{Context, Result, bail, ensure};
use arrow_array::{
    Array, ArrayRef,
    cast::AsArray,
    downcast_dictionary_array, downcast_integer_array,
    types::{Date64Type, Float16Type, Float32Type, Float64Type, Int8Type},
};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_schema::{DataType, Field};
use lantern_api::Fields;
use serde_json::{Number, Value};

use super::{ColumnType, number::has_same_digits, parse_exact_json};

/// The metadata key of a field that the file declares as JSON only by its converted type.
pub(super) const CONVERTED_JSON_KEY: &str = "lantern.converted_json";

/// Converts the values of one top-level column.
pub(super) struct ColumnConverter<'a> {
    pub(super) name: &'a str,
    /// The type from `--column-type`, which is applied to the text of each scalar.
    pub(super) column_type: Option<ColumnType>,
    /// Generated ids hash the text of a field with [`CONVERTED_JSON_KEY`], as stored rows require.
    pub(super) is_for_id: bool,
}

impl ColumnConverter<'_> {
    /// Converts the element `index` of `array`, whose type is that of `field`.
    pub(super) fn convert_value(
        &self,
        field: &Field,
        array: &dyn Array,
        index: usize,
    ) -> Result<Value> {
        if array.is_null(index) {
            return Ok(Value::Null);
        }
        if let Some((field, elements)) = get_list(array, index) {
            return (0..elements.len())
                .map(|index| self.convert_value(field, &elements, index))
                .collect();
        }
        downcast_dictionary_array! {
            array => array.key(index).map_or(Ok(Value::Null), |key| {
                self.convert_value(field, array.values(), key)
            }),
            DataType::Null => Ok(Value::Null),
            DataType::Struct(_) => self.convert_struct(array, index),
            DataType::Map(..) => self.convert_map(array, index),
            _ => match self.column_type {
                Some(column_type) => self.cast_scalar(field, array, index, column_type),
                None => self.convert_scalar(field, array, index),
            }
        }
    }

    fn convert_struct(&self, array: &dyn Array, index: usize) -> Result<Value> {
        let mut fields = Fields::new();
        for (field, column) in array.as_struct().fields().iter().zip(array.as_struct().columns()) {
            let value = self.convert_value(field, column, index)?;
            if !value.is_null() {
                let name = field.name();
                let previous_value = fields.insert(name.clone(), value);
                ensure!(
                    previous_value.is_none(),
                    "a struct has the member {name:?} twice; rename one"
                );
            }
        }
        Ok(fields.into())
    }

    fn convert_map(&self, array: &dyn Array, index: usize) -> Result<Value> {
        let (entries, mut fields) = (array.as_map().value(index), Fields::new());
        for index in 0..entries.len() {
            let key = self.format_scalar(&entries.fields()[0], entries.column(0), index)?;
            ensure!(!fields.contains_key(&key), "a map has the key {key:?} twice; remove one");
            fields.insert(key, self.convert_value(&entries.fields()[1], entries.column(1), index)?);
        }
        Ok(fields.into())
    }

    fn convert_scalar(&self, field: &Field, array: &dyn Array, index: usize) -> Result<Value> {
        let format_text = || self.format_scalar(field, array, index);
        match (field.extension_type_name(), array.data_type()) {
            _ if self.is_for_id && field.metadata().contains_key(CONVERTED_JSON_KEY) => {}
            (Some("arrow.json"), _) => {
                return parse_exact_json(&format_text()?).with_context(|| {
                    format!("correct the JSON, or pass --column-type \"{}=string\"", self.name)
                });
            }
            (Some("arrow.bool8"), DataType::Int8) => {
                return Ok((array.as_primitive::<Int8Type>().value(index) != 0).into());
            }
            _ => {}
        }
        downcast_integer_array! {
            array => Ok(array.value(index).into()),
            DataType::Boolean => Ok(array.as_boolean().value(index).into()),
            DataType::Float16 => {
                self.convert_float(array.as_primitive::<Float16Type>().value(index).into())
            }
            // The shortest digits, so that a filter for 0.1 matches the f32 nearest to 0.1.
            DataType::Float32 => {
                let float = array.as_primitive::<Float32Type>().value(index);
                self.convert_float(arrow_cast::display::lexical_to_string(float).parse()?)
            }
            DataType::Float64 => {
                self.convert_float(array.as_primitive::<Float64Type>().value(index))
            }
            data_type if data_type.is_decimal() => self.convert_decimal(&format_text()?),
            _ => Ok(format_text()?.into())
        }
    }

    fn cast_scalar(
        &self,
        field: &Field,
        array: &dyn Array,
        index: usize,
        column_type: ColumnType,
    ) -> Result<Value> {
        Ok(match column_type {
            ColumnType::Hex => format_with_arrow(array, index)?.into(),
            ColumnType::String => self.format_scalar(field, array, index)?.into(),
            _ => {
                column_type.parse_cell(self.name, &self.format_scalar(field, array, index)?)?.into()
            }
        })
    }

    fn format_scalar(&self, field: &Field, array: &dyn Array, index: usize) -> Result<String> {
        let bytes = match array.data_type() {
            DataType::Utf8 => return Ok(array.as_string::<i32>().value(index).to_owned()),
            DataType::LargeUtf8 => return Ok(array.as_string::<i64>().value(index).to_owned()),
            DataType::Date64 => {
                let date = array.as_primitive::<Date64Type>().value_as_date(index);
                return Ok(date.context("the date is out of range")?.to_string());
            }
            DataType::Timestamp(unit, Some(_)) => {
                let text = format_with_arrow(array, index)?;
                if !text.starts_with(['+', '-']) {
                    return Ok(text);
                }
                // The local year has more than four digits or a sign, so filters would see no instant.
                let utc_type = DataType::Timestamp(*unit, Some("+00:00".into()));
                return format_with_arrow(&arrow_cast::cast(&array.slice(index, 1), &utc_type)?, 0);
            }
            DataType::Binary => array.as_binary::<i32>().value(index),
            DataType::LargeBinary => array.as_binary::<i64>().value(index),
            DataType::BinaryView => array.as_binary_view().value(index),
            DataType::FixedSizeBinary(_) => array.as_fixed_size_binary().value(index),
            _ => return format_with_arrow(array, index),
        };
        if field.extension_type_name() == Some("arrow.uuid") {
            return Ok(uuid::Uuid::from_slice(bytes)?.to_string());
        }
        str::from_utf8(bytes).map(str::to_owned).ok().with_context(|| {
            let name = self.name;
            format!("the bytes are not UTF-8; pass --column-type \"{name}=hex\" or \"{name}=skip\"")
        })
    }

    /// NaN, which data frames use for a missing number, becomes null.
    fn convert_float(&self, float: f64) -> Result<Value> {
        ensure!(
            !float.is_infinite(),
            "{float} cannot be stored as a number; correct the value, or pass --column-type \
             \"{}=string\"",
            self.name
        );
        Ok(float.into())
    }

    fn convert_decimal(&self, text: &str) -> Result<Value> {
        let digits = if text.contains('.') {
            text.trim_end_matches('0').trim_end_matches('.')
        } else {
            text
        };
        match digits.parse::<Number>() {
            Ok(number) if has_same_digits(&number, digits) => Ok(number.into()),
            _ => bail!(
                "the decimal {text} has more digits than a 64-bit number; pass --column-type \
                 \"{name}=string\" to keep them, or \"{name}=number\" to round",
                name = self.name
            ),
        }
    }
}

/// Formats times in ISO 8601 and bytes as hexadecimal digits.
fn format_with_arrow(array: &dyn Array, index: usize) -> Result<String> {
    Ok(ArrayFormatter::try_new(array, &FormatOptions::new())?.value(index).try_to_string()?)
}

/// Returns the element type and the elements of the list at `index`, if `array` holds lists.
pub(super) fn get_list(array: &dyn Array, index: usize) -> Option<(&Field, ArrayRef)> {
    Some(match array.data_type() {
        DataType::List(field) => (field, array.as_list::<i32>().value(index)),
        DataType::LargeList(field) => (field, array.as_list::<i64>().value(index)),
        DataType::ListView(field) => (field, array.as_list_view::<i32>().value(index)),
        DataType::LargeListView(field) => (field, array.as_list_view::<i64>().value(index)),
        DataType::FixedSizeList(field, _) => (field, array.as_fixed_size_list().value(index)),
        _ => return None,
    })
}
