//! Numbers in text.

use serde_json::Number;

/// The significant decimal digits that every f64 preserves.
const EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;

/// Follows JSON's grammar, so codes such as "007" and "+4930" are not numbers.
pub(super) fn parse_number(
    text: &str,
    decimal_separator: char,
    group_separator: char,
) -> Option<Number> {
    if !text.contains(group_separator)
        && let Ok(number) = text.parse()
    {
        return Some(number);
    }
    let text = text.replacen('\u{2212}', "-", 1);
    let (integer, fraction) = text.split_once(decimal_separator).unzip();
    let groups: Vec<&str> = integer
        .unwrap_or(&text)
        .split([group_separator, ' ', '\u{a0}', '\u{202f}', '\''])
        .collect();
    let is_grouped_correctly = groups.len() == 1
        || ((1..=3).contains(&groups[0].trim_start_matches('-').len())
            && groups[1..].iter().all(|group| group.len() == 3));
    let canonical =
        groups.concat() + &fraction.map(|digits| format!(".{digits}")).unwrap_or_default();
    canonical.parse().ok().filter(|_| is_grouped_correctly)
}

/// Rewrites what a spreadsheet's number format adds: a currency sign, a negative number as `(5)` or
/// `5-`, a percent sign, and full-width digits. The result need not be a number.
pub(super) fn remove_number_format(text: &str) -> String {
    let convert_character = |character| match character {
        '$' | '€' | '£' | '¥' | '￥' | '₹' | '₩' | '₽' => None,
        '！'..='～' => char::from_u32(u32::from(character) - u32::from('！') + u32::from('!')),
        _ => Some(character),
    };
    let text: String = text.chars().filter_map(convert_character).collect();
    let text = text.trim();
    let negated = (text.strip_prefix('(').and_then(|text| text.strip_suffix(')')))
        .or_else(|| text.strip_suffix('-'));
    let (sign, magnitude) = negated.map_or(("", text), |magnitude| ("-", magnitude.trim()));
    match magnitude.strip_suffix('%') {
        Some(percentage) => format!("{sign}{}e-2", percentage.trim()),
        None => format!("{sign}{magnitude}"),
    }
}

/// Returns whether `number` keeps all digits of `text`, from which it was parsed.
pub(super) fn is_exact(number: &Number, text: &str) -> bool {
    let Some(float) = number.as_f64().filter(|_| number.is_f64() && text.len() > EXACT_DIGIT_COUNT)
    else {
        return true;
    };
    let shortest_text = number.to_string();
    if shortest_text == text {
        return true;
    }
    let digits = extract_significant_digits(text);
    digits.len() <= EXACT_DIGIT_COUNT
        || digits == extract_significant_digits(&shortest_text)
        || digits == extract_significant_digits(&format!("{float:.*e}", digits.len() - 1))
}

/// Like [`is_exact`] for a decimal, which unlike a printed float must be read back with its digits.
pub(super) fn has_same_digits(number: &Number, text: &str) -> bool {
    extract_significant_digits(&number.to_string()) == extract_significant_digits(text)
}

fn extract_significant_digits(text: &str) -> String {
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    let mut digits = mantissa.trim_matches(|digit| !matches!(digit, '1'..='9')).to_owned();
    digits.retain(|digit| digit.is_ascii_digit());
    digits
}

pub(super) fn is_infinity(text: &str) -> bool {
    let magnitude = text.trim_start_matches(['-', '+']);
    matches!(magnitude, "inf" | "Inf" | "Infinity")
}
