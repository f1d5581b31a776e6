//! The ids of `--generate-ids`.
//!
//! An id is a hash of the shard name, the line or row, and the record's id fields. Those depend on no
//! other record, schema or `--column-type`: they are the text of CSV cells, and a list of floats in
//! Parquet has the form of a declared vector. Stored rows have these ids, so that must not change.

use std::{collections::HashMap, path::PathBuf};

use lantern_api::Fields;
use twox_hash::XxHash3_128;

use super::{Chunk, InputFile, Location, Record};
use crate::batch::take_id;

#[derive(Default)]
pub(crate) struct IdGenerator {
    /// For a record of a file, the number of earlier records with its hash.
    collision_counts: HashMap<PathBuf, HashMap<Location, u32>>,
}

impl IdGenerator {
    /// Adds the records of `chunk` to `hash_counts`, which covers the files of one shard name.
    pub(super) fn count_collisions(
        &mut self,
        file: &InputFile,
        chunk: Chunk,
        id_key: &str,
        hash_counts: &mut HashMap<u128, u32>,
    ) {
        let collision_counts = self.collision_counts.entry(file.path.clone()).or_default();
        for (location, record) in (chunk.parse_records)() {
            let id_fields = match record {
                // A null id is not part of the hash.
                Ok(Record::Flat(mut fields)) => match take_id(&mut fields, id_key) {
                    Ok(None) => fields,
                    _ => continue,
                },
                Ok(Record::Converted { id_fields, .. }) => id_fields,
                _ => continue,
            };
            let count = hash_counts.entry(hash_record(file, location, &id_fields)).or_default();
            collision_counts.extend((*count > 0).then_some((location, *count)));
            *count += 1;
        }
    }

    pub(crate) fn generate_id(
        &self,
        file: &InputFile,
        location: Location,
        id_fields: &Fields,
    ) -> String {
        let count = self.collision_counts.get(&file.path).and_then(|counts| counts.get(&location));
        let hash = hash_record(file, location, id_fields);
        format!("{:032x}", hash.wrapping_add(count.copied().unwrap_or(0).into()))
    }
}

fn hash_record(file: &InputFile, location: Location, id_fields: &Fields) -> u128 {
    let location = match location {
        Location::Element { line, .. } => Location::Line(line),
        location => location,
    };
    let identity = serde_json::to_vec(&(&file.shard_name, location.to_string(), id_fields));
    XxHash3_128::oneshot(&identity.expect("fields have only string keys"))
}
