//! The checks that the declared fields of an import occur in its rows, that `--label` has an edge,
//! and that `--id-key` has a row.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use lantern_api::{Operation, Schema, abbreviate_text, visit_text_values};

use crate::{
    batch::{ConvertedRecord, convert_record},
    source::{Dataset, Record},
};

/// Bounds the keys that are collected for the error message.
const MAX_LISTED_KEY_COUNT: usize = 30;

/// Reads `dataset` until a valid row has been seen with each field of `declared_schema` that is new or
/// that a flag declares, which usually takes one chunk. A misspelled name or a wrong dimension count
/// would otherwise stay in the schema and give empty searches.
pub(crate) fn check_declared_fields(
    dataset: &Dataset,
    declared_schema: &Schema,
    existing_schema: &Schema,
) -> Result<()> {
    let arguments = &dataset.arguments;
    let is_new = |name: &String| {
        !existing_schema.text.contains_key(name) && !existing_schema.vectors.contains_key(name)
    };
    let mut missing_names: BTreeSet<&String> =
        (declared_schema.text.keys().chain(declared_schema.vectors.keys()))
            .filter(|name| is_new(name) || arguments.has_field_flag(name))
            .collect();
    if missing_names.is_empty() {
        return Ok(());
    }
    let (mut keys, mut has_row, mut first_error) = (BTreeSet::new(), false, None);
    let result = dataset.read_chunks(|file, chunk| {
        for (location, record) in (chunk.parse_records)() {
            match record.and_then(|record| convert_record(record, file, location, dataset)) {
                Ok(ConvertedRecord { operation: Operation::Upsert(row), .. }) => {
                    has_row = true;
                    missing_names.retain(|name| {
                        let mut is_found = row.fields.contains_key(*name);
                        _ = visit_text_values(name, &row.fields, &mut |_| is_found = true);
                        !is_found
                    });
                    ensure!(!missing_names.is_empty(), "all declared fields were found");
                    let free_count = MAX_LISTED_KEY_COUNT - keys.len();
                    keys.extend(row.fields.into_iter().map(|(key, _)| key).take(free_count));
                }
                Ok(_) => {}
                Err(error) if arguments.skip_invalid => {
                    first_error.get_or_insert(error.context(location).context(file.name.clone()));
                }
                Err(error) => return Err(error.context(location)),
            }
        }
        Ok(())
    });
    // A file of edges may repeat the flags of the file of rows.
    if missing_names.iter().all(|name| !has_row && !is_new(name)) {
        return Ok(());
    }
    result?;
    let keys: Vec<String> = keys.iter().map(|key| abbreviate_text(key)).collect();
    bail!(
        "no valid row has a value for the declared fields {missing_names:?}, so nothing was \
         imported; the rows have the keys {keys:?}; correct or remove the declaration in --text, \
         --vector or --schema{}",
        describe_first_error(first_error)
    )
}

/// With `--label`, reads `dataset` until a valid edge has been seen. An edge list whose records are
/// taken for rows would otherwise replace the rows that have their ids.
pub(crate) fn check_label_flag(dataset: &Dataset) -> Result<()> {
    if dataset.arguments.label.is_none() {
        return Ok(());
    }
    let (mut has_edge, mut has_row, mut first_error) = (false, false, None);
    let result = dataset.read_chunks(|file, chunk| {
        for (location, record) in (chunk.parse_records)() {
            match record.and_then(|record| convert_record(record, file, location, dataset)) {
                Ok(ConvertedRecord { operation: Operation::Upsert(_), .. }) => has_row = true,
                Ok(_) => has_edge = true,
                Err(error) if dataset.arguments.skip_invalid => {
                    first_error.get_or_insert(error.context(location).context(file.name.clone()));
                }
                Err(error) => return Err(error.context(location)),
            }
            ensure!(!has_edge, "an edge was found");
        }
        Ok(())
    });
    if has_edge || !has_row {
        return Ok(());
    }
    result?;
    bail!(
        "--label is given, but all valid records are rows, so nothing was imported; an edge has a \
         \"source\", a \"target\" and no {:?}; correct the keys or --id-key, or omit --label{}",
        dataset.arguments.get_id_key(),
        describe_first_error(first_error)
    )
}

/// With an `--id-key` other than `none`, reads `dataset` until a valid row has that key. Under a
/// misspelled key, the rows of a table with a source, a target and a label would be merged as edges.
pub(crate) fn check_id_key_flag(dataset: &Dataset) -> Result<()> {
    let arguments = &dataset.arguments;
    let Some(id_key) = arguments.id_key.as_ref().filter(|key| !key.eq_ignore_ascii_case("none"))
    else {
        return Ok(());
    };
    let (mut is_settled, mut field_name) = (arguments.label.is_some(), None);
    // The import itself reports the errors of the reader and of records.
    _ = dataset.read_chunks(|file, chunk| {
        for (location, record) in (chunk.parse_records)() {
            is_settled |= matches!(record, Ok(Record::Operation(_)));
            let record = record.and_then(|record| convert_record(record, file, location, dataset));
            match record {
                // An edge without fields has no column that could be the id. Its file may repeat the
                // flags of the file of rows.
                Ok(ConvertedRecord { operation: Operation::UpsertEdge(edge), .. }) => {
                    field_name = field_name.take().or_else(|| edge.fields.keys().next().cloned());
                }
                Ok(row) => is_settled |= !row.has_generated_id,
                Err(_) => {}
            }
            ensure!(!is_settled, "the check has passed");
        }
        Ok(())
    });
    match field_name.filter(|_| !is_settled) {
        None => Ok(()),
        Some(name) => bail!(
            "--id-key is {id_key:?}, but all valid records are edges, with fields such as {:?}{}, so \
             nothing was imported; correct --id-key if they are rows, or pass --id-key none",
            abbreviate_text(&name),
            if arguments.generate_ids { ", or rows without that key" } else { "" }
        ),
    }
}

fn describe_first_error(first_error: Option<anyhow::Error>) -> String {
    first_error.map(|error| format!("; the first invalid record is {error:#}")).unwrap_or_default()
}
