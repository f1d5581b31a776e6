//! Scans the codes of the rows of one memory part.

use lantern_index::prefetch::prefetch;
use lantern_index::vector::{
    Candidate, FineFormat, FineMatch, ListQuery, ListScan, RowCode, RunQuery, Selection, Shortlist,
};
use lantern_run::{MemoryPart, TenantSchema, VectorField};
use lantern_scheduler::Counter;
use lantern_threshold::Threshold;

use super::codes::{AllowedRows, PendingList};

/// A smaller part is merged too soon to repay the building of its coarse codes.
const MIN_COARSE_SCAN_ROW_COUNT: Threshold = Threshold::new(32, 1..=4);

pub(super) struct MemoryScan<'a> {
    pub part: &'a MemoryPart,
    pub schema: &'a TenantSchema,
    pub field: &'a VectorField,
    pub allowed: AllowedRows<'a>,
    /// The query for the quantizer of row codes, which all memory parts share.
    pub query: &'a RunQuery<'a>,
}

impl<'a> MemoryScan<'a> {
    /// Returns the part as one list. The rows of a small part are instead offered to `shortlist` at once,
    /// with the estimates from their fine codes and from `fine_query`, which is prepared on first use.
    pub async fn prepare_scan(
        &self,
        fine_query: &mut Option<ListQuery>,
        shortlist: &mut Shortlist,
    ) -> Option<PendingList<'a>> {
        let AllowedRows { part_index, rows: allowed, .. } = self.allowed;
        let (query, row_count) = (self.query, self.part.get_rows().len());
        if !MIN_COARSE_SCAN_ROW_COUNT.is_reached_by(row_count) {
            let ordinals = allowed.ones().map(|ordinal| ordinal as u32).collect();
            self.offer_rows(ordinals, fine_query, shortlist);
            return None;
        }
        let codes = self.part.load_coarse_codes(self.schema, self.field).await;
        let selection =
            if self.allowed.is_sparse(row_count) { Selection::Ordinals } else { Selection::Heads };
        let geometry = query.measure_list(0);
        let scan = ListScan { query, geometry, codes, allowed, selection, part_index };
        Some(PendingList::new(
            scan,
            f64::NEG_INFINITY,
            false,
            self.allowed.allows_screens(row_count),
        ))
    }

    /// Offers each of `ordinals` that has a vector to `shortlist`, with the estimate from its fine code.
    pub fn offer_rows(
        &self,
        ordinals: Vec<u32>,
        fine_query: &mut Option<ListQuery>,
        shortlist: &mut Shortlist,
    ) {
        if !ordinals.is_empty() {
            let template =
                Candidate { part_index: self.allowed.part_index, ..Candidate::default() };
            let prepare_query =
                || self.query.prepare_list(&self.query.measure_list(0), FineFormat::FourBits);
            let fine_query = fine_query.get_or_insert_with(prepare_query);
            let codes = self.find_codes(ordinals);
            Counter::FineCodes.add_count(codes.len());
            fine_query.scan_row_codes(&codes, template, shortlist);
        }
    }

    /// Returns the fine code of each of `matches`.
    pub fn get_fine_codes(&self, matches: &[FineMatch]) -> Vec<&'a [u8]> {
        let codes = self.find_codes(matches.iter().map(|vector| vector.ordinal).collect());
        assert_eq!(codes.len(), matches.len(), "a row with a coarse code has a fine code");
        codes.into_iter().map(|(_, code)| code.get_fine_code()).collect()
    }

    /// Returns each of `ordinals` that has a vector, with its code.
    fn find_codes(&self, ordinals: Vec<u32>) -> Vec<(u32, &'a RowCode)> {
        let get_row = |ordinal: u32| &self.part.get_rows()[ordinal as usize];
        ordinals.iter().for_each(|&ordinal| prefetch(&get_row(ordinal).vector_cache));
        let mut codes = Vec::with_capacity(ordinals.len());
        codes.extend(ordinals.iter().filter_map(|&ordinal| {
            Some((ordinal, get_row(ordinal).get_vector_code(self.schema, self.field.id)?))
        }));
        codes
    }
}
