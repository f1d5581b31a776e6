//! Chooses the extents that get space, if the cache cannot hold all that its roles need.
//!
//! A search reads rows from all over its tenant, so it needs the bucket unless the whole tenant is
//! cached. Half of every tenant would therefore answer no query without the bucket, whereas half of
//! the tenants answer half of them. So space goes to whole tenants, by their queries for each byte.
//!
//! The bucket's reads answer some queries of the other tenants, and several times as many if only
//! rows are missing. So a part of the cache is reserved for the indexes of those tenants.
//! journal/whole-tenants.md has the measurements.

use std::{cmp::Reverse, collections::BTreeSet};

use lantern_api::TenantName;

use super::cache_contents::{CachePriority, Extent, PlannedSpace, TenantContents, TenantPart};

/// What is cached yields its space only to a tenant with this many times its weight.
const REPLACEMENT_FACTOR: f64 = 4.0;

/// The weight of a part of a tenant that does not fit is divided by this, so that even a cached part
/// yields to a whole tenant with as many queries for each byte.
const PART_DIVISOR: f64 = 2.0 * REPLACEMENT_FACTOR;

/// A tenant or a part counts as cached if it lacks at most its bytes divided by this.
const CACHED_DIVISOR: u64 = 4;

/// The indexes of tenants that do not fit get the space divided by this. That is enough for the eighth
/// of the queries that the bucket's reads can answer, if the data is twice the size of the caches.
const INDEX_RESERVE_DIVISOR: u64 = 16;

/// The merge outputs of whole tenants may exceed the space by itself divided by this, which is half
/// of what the cache has beyond it. Displacing another tenant for each merge would cost more.
const OUTPUT_MARGIN_DIVISOR: u64 = 32;

/// A part of an extent is a multiple of this, so that it does not change with every checkpoint.
const PARTIAL_EXTENT_UNIT: u64 = 1 << 20;

pub(super) trait CacheSpace {
    fn count_space_bytes(&self, extent: &Extent) -> u64;
    fn count_missing_bytes(&self, extent: &Extent) -> u64;
}

#[derive(Default)]
pub(super) struct Selection {
    /// The extents that fit, in the order of their downloads.
    pub extents: Vec<Extent>,
    pub excess: Vec<Extent>,
    /// The tenants whose extents of [`CachePriority::Queried`] have got space together.
    pub whole_tenants: BTreeSet<TenantName>,
    /// The space that such extents of all tenants would take, except the paused ones.
    pub queried_bytes: u64,
}

/// The queried extents of the tenant at `tenant_index`, or those of one `part` of it.
struct Candidate {
    tenant_index: usize,
    part: Option<TenantPart>,
    weight: f64,
}

struct Selector<'a, S> {
    space: &'a S,
    selection: Selection,
    max_bytes: u64,
    used_bytes: u64,
    /// What is left of the reserve for indexes.
    reserve_bytes: u64,
    /// The indexes of steadily queried tenants that are neither selected nor rejected yet.
    pending_index_bytes: u64,
}

/// Divides `max_bytes` among `tenants`. `previous_tenants` are the `whole_tenants` of the previous result.
pub(super) fn select_extents(
    mut tenants: Vec<TenantContents>,
    previous_tenants: &BTreeSet<TenantName>,
    max_bytes: u64,
    space: &impl CacheSpace,
) -> Selection {
    let mut selector = Selector {
        space,
        selection: Selection::default(),
        max_bytes,
        used_bytes: 0,
        reserve_bytes: max_bytes / INDEX_RESERVE_DIVISOR,
        pending_index_bytes: 0,
    };
    // The bits of positive numbers have the same order as the numbers.
    tenants.sort_by_key(|tenant| Reverse(tenant.weight.to_bits()));
    let mut other_extents = Vec::new();
    for tenant in &mut tenants {
        let is_other = |extent: &mut Extent| extent.priority != CachePriority::Queried;
        other_extents.extend(tenant.extents.extract_if(.., is_other));
        selector.pending_index_bytes += selector.count_steady_index_bytes(tenant);
        if !tenant.is_paused {
            selector.selection.queried_bytes += selector.sum_space_bytes(tenant.extents.iter());
        }
    }
    for Candidate { tenant_index, part, .. } in list_candidates(&tenants, previous_tenants) {
        let tenant = &mut tenants[tenant_index];
        match part {
            None => selector.select_tenant(tenant, previous_tenants.contains(&tenant.name)),
            Some(part) => selector.select_part(tenant, part),
        }
    }
    other_extents.sort_by_key(|extent| (extent.priority, extent.part, !extent.is_queried));
    other_extents.into_iter().for_each(|extent| selector.select_other_extent(extent));
    // Without its index, a query takes several round trips more.
    selector.selection.extents.sort_by_key(|extent| (extent.priority, extent.part));
    selector.selection
}

/// Returns each tenant that may be cached as a whole, and each of its parts, by falling weight.
fn list_candidates(
    tenants: &[TenantContents],
    previous_tenants: &BTreeSet<TenantName>,
) -> Vec<Candidate> {
    let mut candidates = Vec::new();
    for (tenant_index, tenant) in tenants.iter().enumerate() {
        let mut add_candidate = |part: Option<TenantPart>, weight: f64, is_selected: bool| {
            let extents = || {
                tenant.extents.iter().filter(|extent| part.is_none_or(|part| extent.part == part))
            };
            let byte_count: u64 = extents().map(Extent::get_length).sum();
            let missing_bytes: u64 = extents().map(|extent| extent.missing_bytes).sum();
            let is_cached = is_selected || missing_bytes <= byte_count / CACHED_DIVISOR;
            let weight = if is_cached { weight * REPLACEMENT_FACTOR } else { weight };
            candidates.extend((byte_count > 0).then_some(Candidate { tenant_index, part, weight }));
        };
        if tenant.planned_space != PlannedSpace::Denied {
            add_candidate(None, tenant.weight, previous_tenants.contains(&tenant.name));
        }
        for part in [TenantPart::Index, TenantPart::SecondIndex, TenantPart::Payload] {
            // The cached payload of a tenant never precedes its index.
            let divisor = if part == TenantPart::Index { 1.0 } else { REPLACEMENT_FACTOR };
            add_candidate(Some(part), tenant.weight / PART_DIVISOR / divisor, false);
        }
    }
    candidates.sort_by_key(|candidate| Reverse(candidate.weight.to_bits()));
    candidates
}

impl<S: CacheSpace> Selector<'_, S> {
    fn sum_space_bytes<'a>(&self, extents: impl Iterator<Item = &'a Extent>) -> u64 {
        extents.map(|extent| self.space.count_space_bytes(extent)).sum()
    }

    fn count_steady_index_bytes(&self, tenant: &TenantContents) -> u64 {
        let is_counted = |extent: &&Extent| extent.part == TenantPart::Index && !tenant.is_paused;
        self.sum_space_bytes(tenant.extents.iter().filter(is_counted))
    }

    /// Returns the free space, less the part of the reserve that indexes of `pending_bytes` need.
    fn count_free_bytes(&self, pending_bytes: u64) -> u64 {
        self.max_bytes.saturating_sub(self.used_bytes + self.reserve_bytes.min(pending_bytes))
    }

    /// Moves all extents of `tenant` to the selection if they fit. A new tenant has to leave a margin,
    /// or else the next checkpoint of any tenant would displace it again.
    fn select_tenant(&mut self, tenant: &mut TenantContents, was_selected: bool) {
        let byte_count = self.sum_space_bytes(tenant.extents.iter());
        let pending_bytes = self.pending_index_bytes - self.count_steady_index_bytes(tenant);
        let is_short = self.selection.queried_bytes > self.max_bytes;
        let margin = if is_short && !was_selected { self.max_bytes / 100 } else { 0 };
        let free_bytes = match tenant.planned_space {
            // Its parts on all other nodes would lose their value.
            PlannedSpace::Reserved => self.count_free_bytes(0),
            _ => self.count_free_bytes(pending_bytes).saturating_sub(margin),
        };
        if byte_count <= free_bytes {
            self.used_bytes += byte_count;
            self.pending_index_bytes = pending_bytes;
            self.selection.extents.append(&mut tenant.extents);
            self.selection.whole_tenants.insert(tenant.name.clone());
        }
    }

    /// Moves each extent of `part` of `tenant` to the selection or to the excess. Only warming fills a
    /// cache home, so shared payload that does not fit is cached in part.
    fn select_part(&mut self, tenant: &mut TenantContents, part: TenantPart) {
        let uses_reserve = part == TenantPart::Index && !tenant.is_paused;
        if uses_reserve {
            self.pending_index_bytes -= self.count_steady_index_bytes(tenant);
        }
        let pending_bytes = if uses_reserve { 0 } else { self.pending_index_bytes };
        let mut extents =
            Vec::from_iter(tenant.extents.extract_if(.., |extent| extent.part == part));
        extents.sort_by_key(|extent| extent.missing_bytes > 0);
        let (excess_count, used_bytes) = (self.selection.excess.len(), self.used_bytes);
        for extent in extents {
            self.select_extent(extent, self.count_free_bytes(pending_bytes));
        }
        if uses_reserve {
            self.reserve_bytes = self.reserve_bytes.saturating_sub(self.used_bytes - used_bytes);
        }
        let length =
            self.count_free_bytes(pending_bytes) / PARTIAL_EXTENT_UNIT * PARTIAL_EXTENT_UNIT;
        if let Some(rest) = self.selection.excess[excess_count..].last_mut()
            && rest.is_shared
            && (1..rest.get_length()).contains(&length)
        {
            let mut prefix = rest.clone();
            prefix.range.end = prefix.range.start + length;
            rest.range.start = prefix.range.end;
            prefix.missing_bytes = self.space.count_missing_bytes(&prefix);
            rest.missing_bytes = self.space.count_missing_bytes(rest);
            self.used_bytes += length;
            self.selection.extents.push(prefix);
        }
    }

    fn select_other_extent(&mut self, extent: Extent) {
        let has_margin = extent.part == TenantPart::MergeOutput
            && self.selection.whole_tenants.contains(&extent.tenant);
        let margin = if has_margin { self.max_bytes / OUTPUT_MARGIN_DIVISOR } else { 0 };
        self.select_extent(extent, (self.max_bytes + margin).saturating_sub(self.used_bytes));
    }

    fn select_extent(&mut self, extent: Extent, free_bytes: u64) {
        let byte_count = self.space.count_space_bytes(&extent);
        if byte_count <= free_bytes {
            self.used_bytes += byte_count;
            self.selection.extents.push(extent);
        } else {
            self.selection.excess.push(extent);
        }
    }
}

#[cfg(test)]
pub(super) mod tests;
