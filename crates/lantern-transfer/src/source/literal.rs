//! Arrays and objects as Python, NumPy, PostgreSQL and DuckDB print them into a cell.

use lantern_api::{Fields, limits::MAX_JSON_DEPTH};
use serde_json::{Number, Value};

use super::column_type::is_missing_value;

/// Parses a list, tuple, set or dict of Python, or an array of NumPy, which has no commas.
pub(super) fn parse_python_literal(text: &str) -> Option<Value> {
    if !(is_tuple(text) || text.starts_with(['[', '{']) || matches!(text, "()" | "set()")) {
        return None;
    }
    let mut parser = Parser::new(text);
    parser.parse_python_value(0).filter(|_| parser.remainder.is_empty())
}

/// Without a comma and a space, "(1,234)" is a negative amount.
pub(super) fn is_tuple(text: &str) -> bool {
    text.starts_with('(') && (text.contains(", ") || text.ends_with(",)"))
}

/// Parses PostgreSQL's `{a,"b c"}` or DuckDB's `[a, 'b,c']`. `parse_element` receives the text of
/// each element and whether it was quoted.
pub(super) fn parse_sql_array(text: &str, parse_element: ElementParser) -> Option<Value> {
    let mut parser = Parser::new(text);
    parser.parse_sql_array(parse_element, 0).filter(|_| parser.remainder.is_empty())
}

/// Parses numbers that are separated by commas or spaces, with or without brackets.
pub(crate) fn parse_vector(text: &str) -> Option<Value> {
    (text.trim().trim_matches(['[', ']', '{', '}', '(', ')']).split([',', ' ', '\t', '\r', '\n']))
        .filter(|element| !element.is_empty())
        .map(|element| element.parse().ok().and_then(Number::from_f64))
        .collect::<Option<Value>>()
        .or_else(|| parse_python_literal(text))
}

/// Returns the parts of a Python literal that are outside its strings.
pub(super) fn split_at_strings(text: &str) -> impl Iterator<Item = &str> {
    let mut parser = Parser::new(text);
    std::iter::from_fn(move || {
        if let Some(quote) = ["'", "\""].into_iter().find(|quote| parser.consume_token(quote)) {
            parser.parse_string(quote)?;
        }
        (!parser.remainder.is_empty())
            .then(|| parser.consume_until(|character| matches!(character, '\'' | '"')))
    })
}

type ElementParser = fn(&str, bool) -> Option<Value>;

struct Parser<'a> {
    remainder: &'a str,
}

impl<'a> Parser<'a> {
    fn new(text: &'a str) -> Self {
        Self { remainder: text }
    }

    /// Consumes whitespace, and then `token` if it is next.
    fn consume_token(&mut self, token: &str) -> bool {
        self.remainder = self.remainder.trim_ascii_start();
        self.remainder.strip_prefix(token).map(|remainder| self.remainder = remainder).is_some()
    }

    fn consume_until(&mut self, is_end: impl Fn(char) -> bool) -> &'a str {
        let length = self.remainder.find(is_end).unwrap_or(self.remainder.len());
        let (text, remainder) = self.remainder.split_at(length);
        self.remainder = remainder;
        text
    }

    fn consume_character(&mut self) -> Option<char> {
        let character = self.remainder.chars().next()?;
        self.remainder = &self.remainder[character.len_utf8()..];
        Some(character)
    }

    /// Parses the text after an opening `quote`.
    fn parse_string(&mut self, quote: &str) -> Option<String> {
        let mut text = String::new();
        loop {
            text += self.consume_until(|character| character == '\\' || quote.contains(character));
            if self.consume_character()? != '\\' {
                return Some(text);
            }
            text.push(match self.consume_character()? {
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'x' => self.parse_code_point(2)?,
                'u' => self.parse_code_point(4)?,
                'U' => self.parse_code_point(8)?,
                character @ ('\\' | '\'' | '"' | '/') => character,
                _ => return None,
            });
        }
    }

    fn parse_code_point(&mut self, digit_count: usize) -> Option<char> {
        let digits;
        (digits, self.remainder) = self.remainder.split_at_checked(digit_count)?;
        char::from_u32(u32::from_str_radix(digits, 16).ok()?)
    }

    fn parse_python_value(&mut self, depth: usize) -> Option<Value> {
        if depth > MAX_JSON_DEPTH {
            return None;
        }
        match ["'", "\"", "[", "(", "set(", "{"].into_iter().find(|token| self.consume_token(token))
        {
            Some("[") => self.parse_python_sequence(Vec::new(), "]", depth),
            Some("(" | "set(") => self.parse_python_sequence(Vec::new(), ")", depth),
            Some("{") => self.parse_python_dict_or_set(depth),
            Some(quote) => self.parse_string(quote).map(Value::from),
            None => self.parse_python_word(depth),
        }
    }

    fn parse_python_sequence(
        &mut self,
        mut elements: Vec<Value>,
        closing_bracket: &str,
        depth: usize,
    ) -> Option<Value> {
        // Python has a comma between all elements, and NumPy between none. A list with both
        // separators, such as `[555 1234, 555 9876]`, holds unquoted strings.
        let (mut uses_commas, mut follows_comma) = (None, None);
        while !self.consume_token(closing_bracket) {
            uses_commas = uses_commas.or(follows_comma);
            if uses_commas != follows_comma {
                return None;
            }
            elements.push(self.parse_python_value(depth + 1)?);
            follows_comma = Some(self.consume_token(","));
        }
        Some(elements.into())
    }

    fn parse_python_dict_or_set(&mut self, depth: usize) -> Option<Value> {
        // Other sets look like PostgreSQL's arrays, beside which `{}` is not a dict.
        let may_be_set = self.remainder.starts_with('\'');
        let mut fields = Fields::new();
        while !self.consume_token("}") {
            // DuckDB encloses each key in single quotes. In `{"a": Infinity}`, the word is no string.
            let may_be_struct = self.remainder.starts_with('\'');
            let key = self.parse_python_value(depth + 1)?;
            // `{12:30:00}` is an array of times.
            if !self.consume_token(if key.is_string() { ":" } else { ": " }) {
                let is_set = fields.is_empty() && (self.consume_token(", ") || may_be_set);
                return self.parse_python_sequence(vec![key], "}", depth).filter(|_| is_set);
            }
            let name = key.as_str().map_or_else(|| key.to_string(), str::to_owned);
            let value = match may_be_struct {
                true => self.parse_member_value(depth + 1),
                false => self.parse_python_value(depth + 1),
            };
            fields.insert(name, value?);
            self.consume_token(",");
        }
        Some(fields.into())
    }

    /// DuckDB prints a struct like a dict, but quotes a string only where it must.
    fn parse_member_value(&mut self, depth: usize) -> Option<Value> {
        let mut lookahead = Parser::new(self.remainder);
        let text = lookahead.consume_until(|character| ",[]{}()\"'".contains(character)).trim();
        if text.is_empty() || !lookahead.remainder.starts_with([',', '}']) {
            let start = self.remainder.trim_ascii_start();
            return self.parse_python_value(depth).or_else(|| {
                self.remainder = start;
                let list = self.parse_sql_array(|element, _| Some(element.into()), depth)?;
                // `[inf, 0.5]` has numbers that cannot be stored, and no strings.
                let mut words =
                    start[..start.len() - self.remainder.len()].split(['[', ']', ',', ' ']);
                let has_text =
                    words.any(|word| word.parse::<f64>().is_err() && !is_missing_value(word));
                (start.starts_with('[') && has_text).then_some(list)
            });
        }
        *self = lookahead;
        let mut parser = Parser::new(text);
        let value = parser.parse_python_word(depth).filter(|_| parser.remainder.is_empty());
        Some(value.unwrap_or_else(|| text.into()))
    }

    fn parse_python_word(&mut self, depth: usize) -> Option<Value> {
        let word = self.consume_until(|character| ",:()]} \r\n".contains(character));
        if (word == "array" || word.starts_with("np.")) && self.consume_token("(") {
            let value = self.parse_python_value(depth + 1)?;
            if self.consume_token(",") && self.consume_token("dtype=") {
                self.consume_until(|character| character == ')');
            }
            return self.consume_token(")").then_some(value);
        }
        match word {
            "True" | "true" => Some(true.into()),
            "False" | "false" => Some(false.into()),
            "None" | "null" | "NULL" | "nan" | "NaN" | "<NA>" | "NaT" => Some(Value::Null),
            _ => {
                // NumPy prints 1.0 as "1." and 1e-9 as "1.e-09".
                let padding = if word.ends_with('.') { "0" } else { "" };
                let number = (word.replace(".e", ".0e") + padding).parse().ok()?;
                super::number::is_exact(&number, word).then_some(number.into())
            }
        }
    }

    fn parse_sql_array(&mut self, parse_element: ElementParser, depth: usize) -> Option<Value> {
        // Each database quotes the elements that hold one of its special characters.
        let (opening_bracket, closing_bracket, quote, special_characters) =
            match self.consume_character().filter(|_| depth <= MAX_JSON_DEPTH)? {
                '{' => ('{', "}", "\"", ",{}\"\\ "),
                '[' => ('[', "]", "'", ",[]{}()\"'"),
                _ => return None,
            };
        let mut elements = Vec::new();
        while !self.consume_token(closing_bracket) {
            if !elements.is_empty() && !self.consume_token(",") {
                return None;
            }
            elements.push(if self.consume_token(quote) {
                parse_element(&self.parse_string(quote)?, true)?
            } else if self.remainder.starts_with(opening_bracket) {
                self.parse_sql_array(parse_element, depth + 1)?
            } else {
                match self.consume_until(|character| special_characters.contains(character)) {
                    "NULL" => Value::Null,
                    // NumPy and pandas abbreviate a long array with an ellipsis.
                    text if text.is_empty() || text.split(' ').any(|word| word == "...") => {
                        return None;
                    }
                    text => parse_element(text.trim_ascii_end(), false)?,
                }
            });
        }
        Some(elements.into())
    }
}
