//! The flags of `lantern import`.

use std::{
    num::{NonZeroU64, NonZeroUsize},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use encoding_rs::Encoding;
use lantern_api::{
    Language, Metric, Schema, TextField, Validate, VectorField, VectorType, parse_request,
};
use serde::de::DeserializeOwned;

use crate::{
    file_type::Format,
    source::{ColumnType, Quoting},
};

/// What to import, and how to read it.
#[derive(Args, Clone, Debug)]
pub struct ImportArguments {
    /// Files, directories of shards, or - for standard input. A record with `id` is a row; one with
    /// `source`, `label` and `target` is an edge. The other keys are its fields
    #[arg(required = true, value_name = "PATH")]
    pub(crate) paths: Vec<PathBuf>,
    /// The format [default: from the file's extension, or jsonl]
    #[arg(long)]
    pub(crate) format: Option<Format>,
    /// A JSON schema file, as for PUT /v1/tenants/{tenant}
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,
    /// Declare a text field; can be repeated
    #[arg(long, value_name = "NAME[:LANGUAGE]", value_parser = parse_text_field)]
    text: Vec<(String, Option<Language>)>,
    /// Declare a vector field; can be repeated. METRIC is cosine, dot or euclidean, and TYPE is f32
    /// or f16
    #[arg(long, value_name = "NAME:DIMENSIONS[:METRIC[:TYPE]]", value_parser = parse_vector_field)]
    vector: Vec<(String, VectorFlag)>,
    /// The key that names a row [default: id]
    #[arg(long, value_name = "KEY")]
    pub(crate) id_key: Option<String>,
    /// Give each row without an id one that is derived from its file name, line and fields
    #[arg(long)]
    pub(crate) generate_ids: bool,
    /// With --generate-ids, add the records beside rows whose ids were generated from other files
    #[arg(long)]
    pub(crate) append: bool,
    /// The label of edges that have none
    #[arg(long)]
    pub(crate) label: Option<String>,
    /// The type of a CSV or Parquet column; can be repeated. TYPE is string, number, decimal-comma,
    /// boolean, date-dmy, date-mdy, json, python, string-array, number-array, boolean-array, hex or skip
    #[arg(long, value_name = "NAME=TYPE", value_parser = parse_column_type)]
    pub(crate) column_type: Vec<(String, ColumnType)>,
    /// The line of a CSV file's header, counted from 1 [default: detected]
    #[arg(long, value_name = "LINE")]
    pub(crate) header_line: Option<NonZeroU64>,
    /// How CSV cells are quoted [default: double; detected if tabs or vertical bars separate the cells]
    #[arg(long)]
    pub(crate) quoting: Option<Quoting>,
    /// The encoding of a file without a byte-order mark, such as windows-1252 [default: UTF-8]
    #[arg(long, value_parser = parse_encoding)]
    pub(crate) encoding: Option<&'static Encoding>,
    /// Report each invalid record and go on, instead of stopping at the first
    #[arg(long)]
    pub(crate) skip_invalid: bool,
    /// Start from the first record even if an interrupted import of this file can be resumed
    #[arg(long)]
    pub(crate) restart: bool,
    /// The most commits in flight, each of about 1 MiB
    #[arg(long, value_name = "COUNT", default_value = "64")]
    pub(crate) concurrency: NonZeroUsize,
}

#[derive(Clone, Debug)]
struct VectorFlag {
    dimensions: usize,
    metric: Option<Metric>,
    vector_type: Option<VectorType>,
}

impl ImportArguments {
    pub(crate) fn get_id_key(&self) -> &str {
        self.id_key.as_deref().unwrap_or("id")
    }

    /// Returns the `--column-type` of the column `name`, in any letter case.
    pub(crate) fn find_type_flag(&self, name: &str) -> Option<ColumnType> {
        let mut flags = self.column_type.iter();
        flags.find(|(other, _)| other.eq_ignore_ascii_case(name)).map(|(_, flag)| *flag)
    }

    /// Returns whether `--text` or `--vector` declares the field `name`.
    pub(crate) fn has_field_flag(&self, name: &str) -> bool {
        self.text.iter().any(|(text_name, _)| text_name == name)
            || self.vector.iter().any(|(vector_name, _)| vector_name == name)
    }

    /// Returns the fields that `--schema`, `--text` and `--vector` declare. A flag without a language,
    /// a metric or a type takes that of `existing_schema`.
    pub(crate) fn read_schema(&self, existing_schema: &Schema) -> Result<Schema> {
        let read_file =
            |path: &PathBuf| -> Result<Schema> { Ok(parse_request(&std::fs::read(path)?)?) };
        let mut schema = match &self.schema {
            Some(path) => {
                read_file(path).with_context(|| format!("--schema {}", path.display()))?
            }
            None => Schema::default(),
        };
        for (name, language) in &self.text {
            let language = language.or(existing_schema.text.get(name).map(|field| field.language));
            schema.text.insert(name.clone(), TextField { language: language.unwrap_or_default() });
        }
        for (name, VectorFlag { dimensions, metric, vector_type }) in self.vector.iter().cloned() {
            let existing_field = existing_schema.vectors.get(&name);
            let metric = metric.or(existing_field.map(|field| field.metric)).unwrap_or_default();
            let vector_type =
                vector_type.or(existing_field.map(|field| field.vector_type)).unwrap_or_default();
            schema.vectors.insert(name, VectorField { dimensions, metric, vector_type });
        }
        schema.validate()?;
        Ok(schema)
    }
}

fn parse_variant<T: DeserializeOwned>(name: Option<&str>) -> Result<Option<T>> {
    Ok(name.map(|name| serde_json::from_value(name.into())).transpose()?)
}

fn parse_text_field(text: &str) -> Result<(String, Option<Language>)> {
    let mut parts = text.splitn(2, ':');
    let name = parts.next().unwrap_or_default().to_owned();
    Ok((name, parse_variant(parts.next())?))
}

fn parse_vector_field(text: &str) -> Result<(String, VectorFlag)> {
    let mut parts = text.splitn(4, ':');
    let name = parts.next().unwrap_or_default().to_owned();
    let dimensions = parts.next().context("expected NAME:DIMENSIONS")?.parse()?;
    let (metric, vector_type) = (parse_variant(parts.next())?, parse_variant(parts.next())?);
    Ok((name, VectorFlag { dimensions, metric, vector_type }))
}

fn parse_column_type(text: &str) -> Result<(String, ColumnType)> {
    let (name, type_name) = text.rsplit_once('=').context("expected NAME=TYPE")?;
    Ok((name.to_owned(), ColumnType::from_str(type_name, true).map_err(anyhow::Error::msg)?))
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label(label.as_bytes()).context("unknown encoding")
}
