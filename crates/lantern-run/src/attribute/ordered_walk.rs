//! Walks the values of a path in their exact order, as far as the dictionaries of a part tell it.

use std::collections::VecDeque;

use lantern_index::attribute::{
    GROUP_DIGEST_BYTES, KeyRange, MAX_SUFFIX_BYTES, StringGroup, get_order_prefix, is_hashed_value,
};

use super::{PathIndex, ValueWalk};
use crate::RunError;

/// The index of a path, together with the order of its long strings where the part has that.
pub struct OrderedIndex<'a> {
    pub values: PathIndex<'a>,
    suffixes: Option<PathIndex<'a>>,
    groups: Vec<StringGroup>,
}

/// One range of one dictionary.
struct Segment<'a> {
    walk: ValueWalk<'a>,
    /// The order prefix of the group, if `walk` is in the suffix dictionary.
    group_prefix: Option<&'a [u8]>,
}

impl<'a> OrderedIndex<'a> {
    pub fn new(values: PathIndex<'a>) -> Self {
        let (suffixes, groups) = values.open_suffixes().unzip();
        Self { groups: groups.unwrap_or_default().to_vec(), suffixes, values }
    }

    /// Starts a walk over the scalars. It may skip those that precede `start_value`, which has the
    /// exact encoding.
    pub fn walk_values(&self, start_value: Option<&[u8]>, is_descending: bool) -> OrderedWalk<'_> {
        let cut_range = |range: &mut KeyRange, start: KeyRange| match is_descending {
            true => range.end = start.end,
            false => range.start = start.start,
        };
        let mut range = KeyRange::cover_scalars();
        if let Some(value) = start_value {
            cut_range(&mut range, KeyRange::cover_prefix(get_order_prefix(value)));
        }
        let create_value_segment = |range: &KeyRange| Segment {
            walk: self.values.walk_values(range, is_descending),
            group_prefix: None,
        };
        let mut segments = VecDeque::new();
        for (group, suffixes) in self.groups.iter().zip(self.suffixes.iter().cycle()) {
            let group_range = group.get_value_range();
            if group_range.start < range.start || group_range.end > range.end {
                continue;
            }
            let start = std::mem::replace(&mut range.start, group_range.end);
            segments.push_back(create_value_segment(&KeyRange { start, end: group_range.start }));

            let prefix = group.get_order_prefix();
            let mut suffix_range = KeyRange::cover_prefix(&group.compute_digest());
            if let Some(suffix) = start_value.and_then(|value| value.strip_prefix(prefix)) {
                cut_range(
                    &mut suffix_range,
                    KeyRange::cover_value(group.encode_suffix_key(suffix)),
                );
            }
            let walk = suffixes.walk_values(&suffix_range, is_descending);
            segments.push_back(Segment { walk, group_prefix: Some(prefix) });
        }
        segments.push_back(create_value_segment(&range));
        if is_descending {
            segments.make_contiguous().reverse();
        }
        OrderedWalk { segments, value: Vec::new(), is_exact: true }
    }
}

pub struct OrderedWalk<'a> {
    segments: VecDeque<Segment<'a>>,
    value: Vec<u8>,
    is_exact: bool,
}

impl OrderedWalk<'_> {
    /// Moves to the next entry, and returns `false` after the last.
    pub async fn advance(&mut self) -> Result<bool, RunError> {
        while let Some(segment) = self.segments.front_mut() {
            if !segment.walk.advance().await? {
                self.segments.pop_front();
                continue;
            }
            let key = segment.walk.get_value();
            self.value.clear();
            if let Some(prefix) = segment.group_prefix {
                let suffix = &key[GROUP_DIGEST_BYTES..];
                self.value.extend(prefix.iter().chain(suffix));
                self.is_exact = suffix.len() < MAX_SUFFIX_BYTES;
            } else {
                self.is_exact = !is_hashed_value(key);
                self.value.extend_from_slice(if self.is_exact {
                    key
                } else {
                    get_order_prefix(key)
                });
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Returns the exact encoding of the current value or, unless [`Self::is_exact`], its start.
    pub fn get_value(&self) -> &[u8] {
        &self.value
    }

    /// If false, only the rows can order the adjacent entries with the same [`Self::get_value`].
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// Calls `visit` with each row of the current entry, in ascending order.
    pub fn visit_ordinals(&self, visit: impl FnMut(u32)) -> Result<(), RunError> {
        self.segments[0].walk.visit_ordinals(visit)
    }
}
