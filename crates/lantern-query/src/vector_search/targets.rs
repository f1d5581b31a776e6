//! Limits the scan of a hybrid search to the rows that decide its best fused rows.
//!
//! Those are the nearest few rows, and the text hits. A text hit needs its vector rank only if it is among
//! the vector side's candidates, and then only the rows that are nearer than it matter. Such a hit is a
//! *target*. To show that a hit is none, any rows suffice that are nearer than it and as many as the candidates.
//!
//! So once the nearest lists are in the cascade, their sign codes give a key that enough rows reach. The codes
//! of each text hit, which the row map of its run locates, are compared with that key. The rest of the scan
//! has the threshold of the farthest target, or else of the last leading row. `journal/fused-rank-targets.md`
//! has the measurements.
//!
//! A text that is related to the query vector has targets up to the last candidates, so nothing is saved. The row
//! map alone shows that, since many of its hits are in the nearest lists, and their codes are then not read.

use futures::future::try_join_all;
use lantern_index::vector::{Candidate, FineMatch, Shortlist};
use lantern_run::RunError;
use lantern_snapshot::RowLocation;

use super::codes::CodeScan;
use crate::fusion::{EXACT_FUSED_ROW_COUNT, RerankSelector};

/// A text is related to the query vector if this many of its hits, and one in this many, are in the nearest lists.
const MIN_RELATED_HIT_COUNT: usize = 8;

pub(crate) fn get_location(candidate: &Candidate) -> RowLocation {
    RowLocation { part_index: candidate.part_index as usize, ordinal: candidate.ordinal }
}

/// Returns the ordinals of those of the ascending `rows` that are in the part `part_index`.
fn select_ordinals(rows: &[RowLocation], part_index: u32) -> Vec<u32> {
    let rows = &rows[rows.partition_point(|row| row.part_index < part_index as usize)..];
    let rows = rows.iter().take_while(|row| row.part_index == part_index as usize);
    rows.map(|row| row.ordinal).collect()
}

impl CodeScan<'_> {
    /// Restricts the shortlist, whose capacity is `limit`, to what the best fused rows need. Returns the text
    /// hits that are not among the nearest `limit`, in ascending order. The caller must drop their candidates,
    /// which would lack some of the nearer rows. It changes nothing if the text is related to the query
    /// vector, or if the run of a hit has no row map.
    pub(super) async fn restrict_shortlist(
        &mut self,
        selector: &RerankSelector,
        limit: usize,
    ) -> Result<Vec<RowLocation>, RunError> {
        let mut text_rows = selector.list_text_rows();
        let keys @ [_, max_key] =
            self.cascade.bound_nearest_keys(&mut self.shortlist, EXACT_FUSED_ROW_COUNT);
        self.cascade.set_limit(limit);
        let Some(matches) = self.match_run_rows(&text_rows, keys).await? else {
            return Ok(Vec::new());
        };
        let mut estimates = Shortlist::new(text_rows.len() + 1);
        self.refine_into(&matches, Some(&mut estimates)).await?;
        let mut fine_query = None;
        for part in &self.memory_parts {
            let ordinals = select_ordinals(&text_rows, part.allowed.part_index);
            part.offer_rows(ordinals, &mut fine_query, &mut estimates);
        }
        // The parts without codes have offered all their rows that may be among the nearest.
        let exact_rows = self.shortlist.get_candidates().iter().filter(|candidate| {
            candidate.is_exact && text_rows.binary_search(&get_location(candidate)).is_ok()
        });
        let mut targets =
            Vec::from_iter(estimates.get_candidates().iter().chain(exact_rows).copied());
        targets.retain(|target| target.may_reach(max_key));
        targets.sort_unstable_by_key(get_location);
        text_rows.retain(|row| targets.binary_search_by_key(row, get_location).is_err());
        let leading_count = selector.count_leading_rows(&text_rows);
        if targets.is_empty() {
            self.cascade.set_limit(leading_count);
        }
        self.shortlist.restrict_to_targets(leading_count, targets);
        Ok(text_rows)
    }

    /// Returns those of the ascending `rows` that are in runs with codes, and whose sign codes allow a key up
    /// to `max_key`, in the order of their parts. Returns `None` if many are in the nearest lists, or if
    /// one of those runs has no row map.
    /// See [`super::run_scan::RunScan::load_row_lists`] for `leading_key`.
    async fn match_run_rows(
        &mut self,
        rows: &[RowLocation],
        [leading_key, max_key]: [f64; 2],
    ) -> Result<Option<Vec<FineMatch>>, RunError> {
        let (mut runs, mut lookups) = (Vec::new(), Vec::new());
        for run in &self.runs {
            let ordinals = select_ordinals(rows, run.get_part_index());
            if !ordinals.is_empty() {
                runs.push(run);
                lookups.push(run.locate_rows(self.field, ordinals, max_key));
            }
        }
        let locations: Option<Vec<_>> = try_join_all(lookups).await?.into_iter().collect();
        let Some(locations) = locations else { return Ok(None) };
        let near_count: usize = runs
            .iter()
            .zip(&locations)
            .map(|(run, locations)| run.count_near_rows(locations))
            .sum();
        if near_count >= MIN_RELATED_HIT_COUNT.max(rows.len() / MIN_RELATED_HIT_COUNT) {
            return Ok(None);
        }
        let mut pending = Vec::from_iter(locations.iter().map(Vec::as_slice));
        let mut matches = Vec::new();
        while pending.iter().any(|locations| !locations.is_empty()) {
            let (mut loads, mut byte_count) = (Vec::new(), 0);
            for (run, locations) in runs.iter().zip(&mut pending) {
                loads.push(run.load_row_lists(locations, leading_key, &mut byte_count));
            }
            for (scan, locations) in try_join_all(loads).await?.into_iter().flatten() {
                let positions = locations.iter().map(|location| location.position);
                self.cascade.match_positions(scan, positions, max_key, &mut matches);
            }
        }
        matches.sort_unstable_by_key(|vector| (vector.part_index, vector.code_address));
        Ok(Some(matches))
    }
}
