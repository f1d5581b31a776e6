//! Detects the integers of an export that pandas has rounded to floats, and cast back.

use std::{collections::BTreeMap, ops::AddAssign};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::parquet_layout::is_rounded_by_float;

/// Counts a column's integers with a magnitude of at least 2^53.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LargeIntegerCounts {
    /// Those that equal a float.
    representable: u64,
    pub(crate) unrepresentable: u64,
}

impl LargeIntegerCounts {
    pub(crate) fn add_integer(&mut self, integer: i64) {
        if is_rounded_by_float(integer) {
            self.unrepresentable += 1;
        } else if integer.unsigned_abs() >= 1 << f64::MANTISSA_DIGITS {
            self.representable += 1;
        }
    }

    pub(crate) fn add_value(&mut self, value: &Value) {
        match value {
            Value::Array(elements) => elements.iter().for_each(|element| self.add_value(element)),
            value => value.as_i64().into_iter().for_each(|integer| self.add_integer(integer)),
        }
    }
}

impl AddAssign for LargeIntegerCounts {
    fn add_assign(&mut self, other: Self) {
        self.representable += other.representable;
        self.unrepresentable += other.unrepresentable;
    }
}

/// Identifies a column of one export across the files of an import.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExportedColumn {
    pub(crate) name: String,
    /// Exports of earlier releases have none.
    pub(crate) counts: Option<LargeIntegerCounts>,
}

/// The metadata that the files of one part share. A part may have been rounded as a whole.
type PartKey = BTreeMap<String, String>;

/// For each part of each column, its counts and its first file with large integers.
#[derive(Default)]
pub(crate) struct RoundingCheck(
    BTreeMap<ExportedColumn, BTreeMap<PartKey, (LargeIntegerCounts, String)>>,
);

impl RoundingCheck {
    pub(crate) fn add_counts(
        &mut self,
        column: ExportedColumn,
        part_key: PartKey,
        file_name: &str,
        counts: LargeIntegerCounts,
    ) {
        if counts != LargeIntegerCounts::default() {
            let parts = self.0.entry(column).or_default();
            parts.entry(part_key).or_insert_with(|| (Default::default(), file_name.into())).0 +=
                counts;
        }
    }

    /// Follows the `add_counts` of all files.
    pub(crate) fn check_tables(self) -> Result<()> {
        for (ExportedColumn { name, counts: exported_counts }, parts) in self.0 {
            let mut total = LargeIntegerCounts::default();
            parts.values().for_each(|(counts, _)| total += *counts);
            if exported_counts == Some(total) {
                continue;
            }
            // Removing rows raises neither count, and adding rows lowers neither.
            let is_partly_rounded = exported_counts.is_some_and(|counts| {
                total.representable > counts.representable
                    && total.unrepresentable < counts.unrepresentable
            });
            let rounded_part =
                parts.values().find(|(counts, _)| counts.unrepresentable == 0).or_else(|| {
                    parts
                        .values()
                        .max_by_key(|(counts, _)| counts.representable)
                        .filter(|_| is_partly_rounded)
                });
            if let Some((counts, file_name)) = rounded_part {
                bail!(
                    "{file_name}: column {name:?} may hold rounded integers: {} of {} beyond 2^53 equal \
                     a float; read the export with dtype_backend=\"pyarrow\" in pandas, or pass \
                     --column-type \"{name}=number\" if they are exact",
                    counts.representable,
                    counts.representable + counts.unrepresentable
                );
            }
        }
        Ok(())
    }
}
