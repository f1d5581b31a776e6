//! Edits the JSON text of a validated request, for the node that passes it on to a tenant's owner.
//!
//! The parts that stay are copied as the client wrote them. So an edit takes a pass over the text, and
//! the owner applies the limits to the same spelling as on every other route.

use std::borrow::Cow;

use compact_str::CompactString;

use crate::{
    ApiError, find_excessive_nesting, limits::MAX_JSON_DEPTH, parse::strip_byte_order_mark,
    split_json_array, visit_members, write_json_object,
};

/// The depth of a request's `filter` that leaves room for an enclosing `$and` and its list.
const MAX_WRAPPED_FILTER_DEPTH: usize = MAX_JSON_DEPTH - 3;

/// A JSON object whose values are unparsed text. Its members keep their order.
#[derive(Default)]
pub struct ObjectText<'a>(Vec<(CompactString, Cow<'a, str>)>);

impl<'a> ObjectText<'a> {
    pub fn parse(json: &'a [u8]) -> Result<Self, ApiError> {
        let mut members = Vec::new();
        visit_members(strip_byte_order_mark(json), |key, value| members.push((key, value.into())))
            .ok_or_else(|| ApiError::invalid_request("expected a JSON object"))?;
        Ok(Self(members))
    }

    pub fn insert_value(&mut self, key: &str, json: impl Into<Cow<'a, str>>) {
        self.remove_value(key);
        self.0.push((key.into(), json.into()));
    }

    /// Removes every member with `key`, and returns the last value, which is the one that a parser keeps.
    pub fn remove_value(&mut self, key: &str) -> Option<Cow<'a, str>> {
        self.0.extract_if(.., |(name, _)| name == key).last().map(|(_, value)| value)
    }

    /// Calls `edit` with the index and the members of each object in the list at `key`.
    pub fn edit_objects(
        &mut self,
        key: &str,
        mut edit: impl FnMut(usize, &mut ObjectText) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        let list = self.remove_value(key).unwrap_or_default();
        let objects = split_list(key, &list)?.into_iter().enumerate().map(|(index, json)| {
            let mut object = ObjectText::parse(json.as_bytes())
                .map_err(|error| error.with_location(format_args!("{key}[{index}]")))?;
            edit(index, &mut object).map(|()| object.encode())
        });
        let objects = objects.collect::<Result<Vec<_>, _>>()?;
        self.insert_value(key, format!("[{}]", objects.join(",")));
        Ok(())
    }

    /// Makes the key `filter` the conjunction of its present value, if any, and the JSON `filter`.
    pub fn add_filter(&mut self, filter: &str) -> Result<(), ApiError> {
        let conjunction = match self.remove_value("filter") {
            Some(own_filter) => join_filters(filter, &own_filter)?,
            None => filter.to_owned(),
        };
        self.insert_value("filter", conjunction);
        Ok(())
    }

    pub fn encode(&self) -> String {
        let mut output = Vec::new();
        write_json_object(&mut output, self.0.iter().map(|(key, value)| (key, value.as_ref())));
        String::from_utf8(output).expect("all keys and values are strings")
    }
}

fn split_list<'a>(key: &str, json: &'a str) -> Result<Vec<&'a str>, ApiError> {
    split_json_array(json).ok_or_else(|| ApiError::invalid_request(format!("{key} is not a list")))
}

/// Returns the conjunction of two filters. One that is too deep for a list takes the other into its own
/// `$and`, which leaves its depth unchanged.
fn join_filters(first: &str, second: &str) -> Result<String, ApiError> {
    let is_deep = |filter: &str| {
        find_excessive_nesting(filter.as_bytes(), MAX_WRAPPED_FILTER_DEPTH).next().is_some()
    };
    let (mut outer, mut inner_filters) = match (is_deep(first), is_deep(second)) {
        (false, false) => (ObjectText::default(), vec![first, second]),
        (true, _) => (ObjectText::parse(first.as_bytes())?, vec![second]),
        (false, true) => (ObjectText::parse(second.as_bytes())?, vec![first]),
    };
    let list = outer.remove_value("$and").unwrap_or("[]".into());
    inner_filters.extend(split_list("$and", &list)?);
    outer.insert_value("$and", format!("[{}]", inner_filters.join(",")));
    Ok(outer.encode())
}
