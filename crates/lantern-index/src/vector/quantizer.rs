//! What a run needs to encode its vectors and to interpret their codes.

use lantern_api::Metric;

use super::centroids::Centroids;
use super::transform::{Transform, rotate_precisely};
use crate::codec::{DecodeError, Reader};

/// The transform and the centroids of one vector field in one run.
#[derive(Clone, Debug, PartialEq)]
pub struct Quantizer {
    pub(super) transform: Transform,
    pub(super) centroids: Centroids,
    /// The origin, rotated but not scaled.
    pub(super) rotated_origin: Vec<f64>,
    /// The same, scaled. Empty unless the metric is the dot product, which translation changes.
    scaled_origin: Vec<f32>,
    /// A hash of the stored form.
    fingerprint: u128,
}

impl Quantizer {
    pub(super) fn new(transform: Transform, centroids: Centroids) -> Self {
        let (length, origin) = (transform.get_padded_length(), &transform.origin);
        let (mut rotated_origin, mut scaled_origin) = (vec![0.0; length], Vec::new());
        // Each query creates the quantizer for row codes, whose origin is zero.
        if origin.iter().any(|&value| value != 0.0) {
            rotated_origin = rotate_precisely(origin.iter().map(|&value| value.into()));
        }
        if transform.metric == Metric::Dot {
            scaled_origin
                .extend(rotated_origin.iter().map(|value| (value * transform.scale) as f32));
        }
        let mut bytes = Vec::new();
        transform.encode(&mut bytes);
        centroids.encode(&mut bytes);
        let fingerprint = twox_hash::XxHash3_128::oneshot(&bytes);
        Self { transform, centroids, rotated_origin, scaled_origin, fingerprint }
    }

    /// Returns a number that only equal quantizers share.
    pub fn get_fingerprint(&self) -> u128 {
        self.fingerprint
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

    /// Returns the size of a fine code.
    pub fn get_fine_code_bytes(&self) -> usize {
        4 + self.transform.get_padded_length() / 2
    }

    /// Whether a search needs [`super::NormBounds`] to skip lists.
    pub fn needs_max_norm(&self) -> bool {
        self.get_metric() == Metric::Dot && self.get_list_count() > 1
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.get_dimension_count() + self.scaled_origin.len()) * 4
            + size_of_val(&*self.rotated_origin)
            + self.centroids.get_memory_bytes()
    }

    /// For the dot product: writes the centroid of a list, rotated and scaled but not centred.
    #[inline(always)]
    pub(super) fn get_uncentred_centroid(&self, list_index: usize, output: &mut Vec<f32>) {
        output.clone_from(&self.scaled_origin);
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
