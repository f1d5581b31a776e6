//! `increment`, `add` and `remove`.

use lantern_api::{FieldUpdates, Fields};
use serde_json::{Number, Value, json};

use super::values::are_equal;

/// Returns `None` if a stored value has the wrong type or would be rounded, or a sum overflows.
pub(super) fn apply_updates(fields: &mut Fields, updates: FieldUpdates) -> Option<()> {
    for (name, operand) in updates.increment {
        let value = get_or_insert(fields, name, json!(0));
        let is_integer = |float: &f64| {
            float.fract() == 0.0 && (i64::MIN as f64..u64::MAX as f64).contains(float)
        };
        let integer =
            operand.as_i128().or(operand.as_f64().filter(is_integer).map(|float| float as i128));
        *value = Value::Number(match (value.as_number()?.as_i128(), integer) {
            (Some(stored), Some(operand)) => Number::from_i128(stored + operand)?,
            (Some(stored), None) if stored as f64 as i128 != stored => return None,
            _ => Number::from_f64(value.as_f64()? + operand.as_f64()?)?,
        });
    }
    for (name, operands) in updates.remove {
        if let Some(value) = fields.get_mut(name).filter(|value| !value.is_null()) {
            value
                .as_array_mut()?
                .retain(|element| !operands.iter().any(|operand| are_equal(element, operand)));
        }
    }
    for (name, operands) in updates.add {
        let elements = get_or_insert(fields, name, json!([])).as_array_mut()?;
        for operand in operands {
            if !elements.iter().any(|element| are_equal(element, operand)) {
                elements.push(operand.clone());
            }
        }
    }
    Some(())
}

fn get_or_insert<'a>(fields: &'a mut Fields, name: &str, default: Value) -> &'a mut Value {
    let value = fields.entry(name).or_insert(Value::Null);
    if value.is_null() {
        *value = default;
    }
    value
}
