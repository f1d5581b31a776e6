//! Computes the values that `increment`, `add` and `remove` give a row.

use foldhash::HashSet;
use lantern_api::{ApiError, FieldUpdates, Fields, estimate_parsed_bytes, parse_json};
use lantern_index::attribute::encode_composite;
use lantern_run::{DecodeError, Row, RunError, TenantSchema, split_fields};
use lantern_scheduler::{MemoryAccount, Reservation};
use parking_lot::Mutex;
use serde_json::{Number, Value};

use crate::{
    field_validation::{FIELD_INDEX_KEY, append_field_name},
    patches::CombinedPatch,
};

enum Update<'a> {
    Increment(&'a Number),
    /// Has the encoded values.
    Remove(HashSet<Vec<u8>>),
    /// Has the distinct values, each after its encoding.
    Add(Vec<(Vec<u8>, &'a Value)>),
}

/// The updates of one operation with their field names, prepared for many rows.
pub(super) struct UpdateList<'a> {
    updates: Vec<(&'a String, Update<'a>)>,
    /// Covers the parsed values of the largest row so far. A caller encodes each row before the next.
    memory: Mutex<Reservation>,
}

fn report_field_error(index: usize, name: &str, message: &str) -> ApiError {
    ApiError::invalid_request(append_field_name(message, name)).with_detail(FIELD_INDEX_KEY, index)
}

impl<'a> UpdateList<'a> {
    pub fn new(updates: FieldUpdates<'a>, schema: &TenantSchema) -> Result<Self, ApiError> {
        if let Some((index, name)) =
            updates.iterate_names().enumerate().find(|(_, name)| schema.vectors.contains_key(*name))
        {
            return Err(report_field_error(index, name, "only set and unset can change a vector"));
        }
        let increments = updates.increment.values().map(Update::Increment);
        let removals = (updates.remove.values())
            .map(|values| Update::Remove(values.iter().map(encode_composite).collect()));
        let additions = updates.add.values().map(|values| {
            let mut keys = HashSet::default();
            let entries = values.iter().map(|value| (encode_composite(value), value));
            Update::Add(entries.filter(|(key, _)| keys.insert(key.clone())).collect())
        });
        let updates = updates.iterate_names().zip(increments.chain(removals).chain(additions));
        let memory = MemoryAccount::get_current().record_bytes(0).into();
        Ok(Self { updates: updates.collect(), memory })
    }

    /// Like [`Self::compute_values`], for `row` after `earlier_patch`. It also returns the bytes to
    /// charge for splitting `row`, which happens once for each `earlier_patch`.
    pub fn compute_patched_values(
        &self,
        row: Option<&Row>,
        earlier_patch: &mut CombinedPatch,
    ) -> Result<(Fields, usize), ApiError> {
        let mut charged_bytes = 0;
        if let Some(row) = row
            && earlier_patch.stored_fields.is_none()
            && !self.updates.iter().all(|(name, _)| earlier_patch.contains_field(name))
        {
            let members = split_fields(&row.fields).map_err(RunError::from_memory_corruption)?;
            let members = Vec::from_iter(members.into_iter().map(|(name, json)| {
                let start = (json.as_ptr().addr() - row.fields.as_ptr().addr()) as u32;
                (name, start..start + json.len() as u32)
            }));
            // A transaction reserves twice the bytes that it is charged.
            charged_bytes = row.fields.len().max(size_of_val(&*members) / 2);
            earlier_patch.stored_fields = Some(members);
        }
        let fields = row.map_or(&[][..], |row| &row.fields);
        Ok((self.apply_updates(fields, earlier_patch)?, charged_bytes))
    }

    /// Returns the new values of the updated fields of `row`, which is `None` for a new row.
    pub fn compute_values(&self, row: Option<&Row>) -> Result<Fields, ApiError> {
        Ok(self.compute_patched_values(row, &mut CombinedPatch::default())?.0)
    }

    fn apply_updates(
        &self,
        fields: &[u8],
        earlier_patch: &CombinedPatch,
    ) -> Result<Fields, ApiError> {
        let report_corruption =
            |_| RunError::from_memory_corruption(DecodeError("row is not a JSON object"));
        let stored = earlier_patch.stored_fields.as_deref().unwrap_or_default();
        let find_json = |name: &str| {
            let index = stored.binary_search_by_key(&name, |(name, _)| name).ok()?;
            Some(&fields[stored[index].1.start as usize..stored[index].1.end as usize])
        };
        let (mut values, mut parsed_bytes) = (Fields::new(), 0);
        for (index, (name, update)) in self.updates.iter().enumerate() {
            let value = match (values.remove(*name), find_json(name)) {
                (None, _) if earlier_patch.contains_field(name) => {
                    earlier_patch.set.get(*name).cloned().unwrap_or_default()
                }
                (None, Some(json)) => {
                    parsed_bytes += estimate_parsed_bytes(json);
                    // `add` also keeps the encoding of each element in a hash table.
                    let copy_count = if matches!(update, Update::Add(_)) { 2 } else { 1 };
                    self.memory.lock().grow_to(copy_count * parsed_bytes)?;
                    parse_json(json).map_err(report_corruption)?
                }
                (value, _) => value.unwrap_or_default(),
            };
            let value = update
                .apply_to(value)
                .map_err(|message| report_field_error(index, name, message))?;
            values.extend((!value.is_null()).then(|| ((*name).clone(), value)));
        }
        Ok(values)
    }
}

impl Update<'_> {
    /// A missing `value` is null.
    fn apply_to(&self, value: Value) -> Result<Value, &'static str> {
        match (self, value) {
            (Self::Increment(_), Value::Null) => self.apply_to(0.into()),
            (Self::Increment(operand), Value::Number(number)) => {
                add_numbers(&number, operand).map(Value::Number)
            }
            (Self::Increment(_), _) => Err("the stored value for increment is not a number"),
            (Self::Remove(_), Value::Null) => Ok(Value::Null),
            (Self::Remove(keys), Value::Array(elements)) => Ok(elements
                .into_iter()
                .filter(|element| !keys.contains(&encode_composite(element)))
                .collect()),
            (Self::Add(_), Value::Null) => self.apply_to(Value::Array(Vec::new())),
            (Self::Add(entries), Value::Array(elements)) => {
                let keys: HashSet<_> = elements.iter().map(encode_composite).collect();
                let missing = entries.iter().filter(|(key, _)| !keys.contains(key));
                Ok(elements.into_iter().chain(missing.map(|(_, value)| (*value).clone())).collect())
            }
            _ => Err("the stored value for add or remove is not an array"),
        }
    }
}

/// The sum of two integers is exact. An `operand` such as `1.0` is an integer, as in the fingerprint.
fn add_numbers(stored: &Number, operand: &Number) -> Result<Number, &'static str> {
    let [stored_float, operand_float] =
        [stored, operand].map(|number| number.as_f64().unwrap_or(f64::NAN));
    let is_integral =
        operand_float.fract() == 0.0 && Number::from_i128(operand_float as i128).is_some();
    let sum = match (
        stored.as_i128(),
        operand.as_i128().or(is_integral.then_some(operand_float as i128)),
    ) {
        (Some(stored), Some(operand)) => Number::from_i128(stored + operand),
        (Some(stored), None) if stored_float as i128 != stored => {
            return Err("increment by a float would round the stored integer");
        }
        _ => Number::from_f64(stored_float + operand_float),
    };
    sum.ok_or("the result of increment exceeds 64 bits")
}
