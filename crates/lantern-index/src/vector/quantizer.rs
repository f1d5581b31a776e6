//! What a run needs to encode its vectors and to interpret their codes.

use lantern_api::Metric;

use super::centroids::Centroids;
use super::codes::{Lanes, encode_centroid_groups};
use super::transform::Transform;
use crate::codec::{DecodeError, Reader};

/// The transform and the centroids of one vector field in one run.
#[derive(Clone, Debug, PartialEq)]
pub struct Quantizer {
    pub(super) transform: Transform,
    pub(super) centroids: Centroids,
    /// The sign codes of the centroids, as the groups of a coarse block. They are not stored.
    pub(super) centroid_groups: Vec<Lanes>,
    /// Empty unless the metric is the dot product, which is not invariant under translation.
    pub(super) rotated_origin: Vec<f32>,
}

impl Quantizer {
    pub(super) fn new(transform: Transform, centroids: Centroids) -> Self {
        let is_dot = transform.metric == Metric::Dot;
        let rotated_origin = if is_dot { transform.rotate_origin() } else { Vec::new() };
        let centroid_groups = encode_centroid_groups(&centroids, transform.get_padded_length());
        Self { transform, centroids, centroid_groups, rotated_origin }
    }

    /// Returns the quantizer that only rotates. Its single list interprets [`super::RowCode`]s.
    pub fn for_row_codes(metric: Metric, dimension_count: usize) -> Self {
        Self::new(
            Transform { metric, origin: vec![0.0; dimension_count], scale: 1.0 },
            Centroids::default(),
        )
    }

    pub fn get_metric(&self) -> Metric {
        self.transform.metric
    }

    pub fn get_dimension_count(&self) -> usize {
        self.transform.origin.len()
    }

    /// Returns the number of lists, which is at least one.
    pub fn get_list_count(&self) -> usize {
        self.centroids.get_count().max(1)
    }

    /// Whether a search needs [`super::RunStatistics::max_norm`] to skip lists.
    pub fn needs_max_norm(&self) -> bool {
        self.get_metric() == Metric::Dot && self.get_list_count() > 1
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.get_dimension_count() + self.rotated_origin.len()) * 4
            + self.centroids.get_memory_bytes()
            + size_of_val(&*self.centroid_groups)
    }

    /// For the dot product: writes the centroid of a list, rotated and scaled but not centred.
    #[inline(always)]
    pub(super) fn get_uncentred_centroid(&self, list_index: usize, output: &mut Vec<f32>) {
        output.clone_from(&self.rotated_origin);
        self.centroids.add_centroid(list_index, 1.0, output);
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        self.transform.encode(output);
        self.centroids.encode(output);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let transform = Transform::decode(reader)?;
        let centroids = Centroids::decode(reader, transform.get_padded_length())?;
        Ok(Self::new(transform, centroids))
    }
}
