//! The mapping between the operations of an export and the rows of one Parquet table.
//!
//! Each field has a column. What a typed column cannot hold exactly, such as an explicit null or
//! an integer among floats, is also in a JSON object in the overflow column, which takes precedence.

use anyhow::{Context, Result, bail};
use lantern_api::{Fields, Operation, Upsert, UpsertEdge};
use serde::{Deserialize, Serialize};

use crate::export::ExportHeader;

/// The key of the layout in the metadata of the Arrow schema.
pub(crate) const METADATA_KEY: &str = "lantern";

/// The schema of the tenant, and the names of the columns that are not fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportLayout {
    pub(crate) header: ExportHeader,
    pub(crate) id_column: String,
    /// The source, the label and the target.
    pub(crate) edge_columns: [String; 3],
    pub(crate) overflow_column: String,
}

impl ExportLayout {
    pub(crate) fn read_from_schema(schema: &arrow_schema::Schema) -> Result<Option<Self>> {
        let layout = schema.metadata().get(METADATA_KEY).map(|text| serde_json::from_str(text));
        layout
            .transpose()
            .with_context(|| format!("invalid metadata under the key {METADATA_KEY:?}"))
    }

    /// Converts the non-null cells of a table row to the operation that it was written from.
    pub(crate) fn restore_operation(&self, mut fields: Fields) -> Result<Operation> {
        let mut take_key = |name: &String| Some(fields.remove(name)?.as_str()?.to_owned());
        let keys = (take_key(&self.id_column), self.edge_columns.each_ref().map(take_key));
        if let Some(overflow) = fields.remove(&self.overflow_column) {
            let overflow: Fields = serde_json::from_value(overflow)
                .with_context(|| format!("column {:?}", self.overflow_column))?;
            fields.extend(overflow);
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
