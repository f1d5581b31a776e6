//! The check that parsing JSON text has rounded no integer.

use anyhow::{Result, bail};
use lantern_api::{abbreviate_text, parse_json};
use serde_json::{Number, Value};

use super::number::{is_exact, is_infinity};

pub(crate) fn parse_exact_json(text: &str) -> Result<Value> {
    let value = parse_json(text.as_bytes())?;
    if has_large_number(std::iter::once(&value)) {
        check_numbers(text)?;
    }
    Ok(value)
}

/// Fails if `text` has an infinity, or an integer that the parser rounds.
pub(super) fn check_numbers(text: &str) -> Result<()> {
    let is_rounded_integer = |token: &str| {
        !token.contains(['.', 'e', 'E'])
            && token.parse::<Number>().is_ok_and(|number| !is_exact(&number, token))
    };
    if let Some(token) =
        split_tokens(text).find(|token| is_infinity(token) || is_rounded_integer(token))
    {
        bail!(
            "{} cannot be stored as a number; write it as a string or as null",
            abbreviate_text(token)
        );
    }
    Ok(())
}

/// The parser returns an integer beyond 64 bits as a float.
pub(super) fn has_large_number<'a>(mut values: impl Iterator<Item = &'a Value>) -> bool {
    values.any(|value| match value {
        Value::Array(elements) => has_large_number(elements.iter()),
        Value::Object(fields) => has_large_number(fields.values()),
        _ => value.as_f64().is_some_and(|float| float.abs() >= i64::MAX as f64),
    })
}

/// Splits JSON text into strings, words and single other characters.
pub(super) fn split_tokens(mut text: &str) -> impl Iterator<Item = &str> {
    let is_word = |character: char| character.is_ascii_alphanumeric() || "+-.".contains(character);
    std::iter::from_fn(move || {
        let mut is_escaped = true;
        let is_closing_quote = |character| {
            let is_closing = character == '"' && !is_escaped;
            is_escaped = character == '\\' && !is_escaped;
            is_closing
        };
        let length = match text.chars().next()? {
            '"' => text.find(is_closing_quote).map(|index| index + 1),
            character if is_word(character) => text.find(|character| !is_word(character)),
            character => Some(character.len_utf8()),
        };
        let token;
        (token, text) = text.split_at(length.unwrap_or(text.len()));
        Some(token)
    })
}
