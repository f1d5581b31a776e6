//! The centroids of a run's lists, in the rotated space.
//!
//! A centroid *is* its 8-bit form, and residuals are taken from exactly that. So the header that a
//! cold query reads is a quarter of the size, and assignment uses integer dot products.

use super::query::ROUNDING_ERROR;
use super::simd::{BYTE_BIAS, InstructionSet, dispatch, multiply_tile, quantize_to_bytes};
use crate::codec::{DecodeError, Reader};

/// The number of centroids, and of vectors, in one tile of the multiplication.
pub(super) const TILE_SIZE: usize = 4;

/// Rotated vectors in 8 bits.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ByteVectors {
    pub length: usize,
    /// See [`BYTE_BIAS`].
    pub values: Vec<u8>,
    pub steps: Vec<f32>,
}

impl ByteVectors {
    pub fn new(length: usize) -> Self {
        Self { length, ..Self::default() }
    }

    #[inline(always)]
    pub fn push_vector(&mut self, vector: &[f32]) {
        let start = self.values.len();
        self.values.resize(start + self.length, 0);
        self.steps.push(quantize_to_bytes(vector, &mut self.values[start..]));
    }

    #[inline(always)]
    pub fn get_vector(&self, index: usize) -> &[u8] {
        &self.values[index * self.length..][..self.length]
    }
}

/// A multiple of [`TILE_SIZE`] centroids; none if the run has a single list around its origin.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Centroids {
    length: usize,
    values: Vec<i8>,
    steps: Vec<f32>,
    /// What the bias of a vector adds to its integer dot product with each centroid.
    bias_terms: Vec<i32>,
    squared_norms: Vec<f32>,
}

impl Centroids {
    pub fn from_vectors(vectors: &ByteVectors) -> Self {
        let values = vectors.values.iter().map(|&byte| (byte ^ BYTE_BIAS as u8) as i8).collect();
        Self::new(vectors.length, values, vectors.steps.clone())
    }

    fn new(length: usize, values: Vec<i8>, steps: Vec<f32>) -> Self {
        let (mut bias_terms, mut squared_norms) = (Vec::new(), Vec::new());
        for (centroid, step) in values.chunks_exact(length).zip(&steps) {
            let values = centroid.iter().map(|&value| i32::from(value));
            bias_terms.push(BYTE_BIAS * values.clone().sum::<i32>());
            squared_norms.push(values.map(|value| value * value).sum::<i32>() as f32 * step * step);
        }
        Self { length, values, steps, bias_terms, squared_norms }
    }

    /// Returns the centroids at `indexes`, in that order.
    pub fn select_centroids(&self, indexes: &[usize]) -> Self {
        let values = indexes.iter().flat_map(|&index| self.get_values(index)).copied().collect();
        Self::new(self.length, values, indexes.iter().map(|&index| self.steps[index]).collect())
    }

    pub fn get_count(&self) -> usize {
        self.steps.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.values.len() + self.steps.len() * 12
    }

    #[inline(always)]
    pub fn get_values(&self, index: usize) -> &[i8] {
        &self.values[index * self.length..][..self.length]
    }

    /// Returns the integer values of the centroid `index` and their step, if there is one.
    #[inline(always)]
    pub fn find_centroid(&self, index: usize) -> Option<(&[i8], f32)> {
        self.steps.get(index).map(|&step| (self.get_values(index), step))
    }

    /// Adds `weight` times the centroid `index`, if there is one, to `output`.
    #[inline(always)]
    pub fn add_centroid(&self, index: usize, weight: f32, output: &mut [f32]) {
        if let Some(step) = self.steps.get(index) {
            for (output, &value) in output.iter_mut().zip(&self.values[index * self.length..]) {
                *output += weight * step * f32::from(value);
            }
        }
    }

    /// Calls `visit` for each tile of centroids with its first index and, for each vector, the
    /// values of `|centroid|^2 - 2 <vector, centroid>`.
    #[inline(always)]
    pub fn visit_costs<const N: usize>(
        &self,
        vectors: &ByteVectors,
        indexes: [usize; N],
        mut visit: impl FnMut(usize, [[f32; TILE_SIZE]; N]),
    ) {
        let instruction_set = InstructionSet::select();
        let rows = indexes.map(|index| vectors.get_vector(index));
        let row_steps = indexes.map(|index| 2.0 * vectors.steps[index]);
        for tile in 0..self.get_count() / TILE_SIZE {
            let start = tile * TILE_SIZE;
            let centroids = std::array::from_fn(|i| self.get_values(start + i));
            let dots = multiply_tile(
                instruction_set,
                rows,
                centroids,
                self.bias_terms.as_chunks().0[tile],
            );
            let steps: [f32; TILE_SIZE] = self.steps.as_chunks().0[tile];
            let squared_norms: [f32; TILE_SIZE] = self.squared_norms.as_chunks().0[tile];
            let mut costs = [[0.0; TILE_SIZE]; N];
            for row in 0..N {
                for i in 0..TILE_SIZE {
                    let dot = dots[row][i] as f32 * steps[i];
                    costs[row][i] = squared_norms[i] - row_steps[row] * dot;
                }
            }
            visit(start, costs);
        }
    }

    /// Appends the index of the nearest centroid of each vector in `indexes` to `output`.
    pub fn assign_vectors(
        &self,
        vectors: &ByteVectors,
        indexes: std::ops::Range<usize>,
        output: &mut Vec<u32>,
    ) {
        for start in indexes.clone().step_by(TILE_SIZE) {
            let tile: [usize; TILE_SIZE] =
                std::array::from_fn(|i| (start + i).min(indexes.end - 1));
            let mut nearest = [(f32::INFINITY, 0); TILE_SIZE];
            dispatch(
                #[inline(always)]
                || {
                    self.visit_costs(
                        vectors,
                        tile,
                        #[inline(always)]
                        |first_index, costs| {
                            for (nearest, costs) in nearest.iter_mut().zip(costs) {
                                if costs.iter().fold(false, |any, &cost| any | (cost < nearest.0)) {
                                    for (index, cost) in (first_index as u32..).zip(costs) {
                                        if cost < nearest.0 {
                                            *nearest = (cost, index);
                                        }
                                    }
                                }
                            }
                        },
                    );
                },
            );
            output.extend(nearest.iter().take(indexes.end - start).map(|nearest| nearest.1));
        }
    }

    /// Writes `|centroid|^2 - 2 <vector, centroid>` for all centroids to one of `output` for each of
    /// `vectors`, of which there must be 1 to [`TILE_SIZE`].
    #[inline(always)]
    pub fn compute_costs(&self, vectors: &ByteVectors, output: &mut [Vec<f32>; TILE_SIZE]) {
        output.iter_mut().for_each(|costs| costs.resize(self.get_count(), 0.0));
        self.visit_costs::<TILE_SIZE>(
            vectors,
            std::array::from_fn(|index| index.min(vectors.steps.len() - 1)),
            #[inline(always)]
            |first_index, costs| {
                for (output, costs) in output.iter_mut().zip(costs) {
                    output.as_chunks_mut().0[first_index / TILE_SIZE] = costs;
                }
            },
        );
    }

    /// Writes the distance of each centroid from the centroid `index`, plus its rounding error, to `output`.
    #[inline(always)]
    pub fn compute_max_distances(&self, index: usize, output: &mut [f32]) {
        let instruction_set = InstructionSet::select();
        let biased = self.get_values(index).iter().map(|&value| value as u8 ^ BYTE_BIAS as u8);
        let (biased, double_step) = (Vec::from_iter(biased), 2.0 * f64::from(self.steps[index]));
        for (tile, output) in output.as_chunks_mut::<TILE_SIZE>().0.iter_mut().enumerate() {
            let start = tile * TILE_SIZE;
            let centroids = std::array::from_fn(|i| self.get_values(start + i));
            let bias_terms = self.bias_terms.as_chunks().0[tile];
            let [products] = multiply_tile(instruction_set, [&biased], centroids, bias_terms);
            for i in 0..TILE_SIZE {
                let squared_norms = self.squared_norms[start + i] + self.squared_norms[index];
                let square = f64::from(squared_norms) * f64::from(1.0 + ROUNDING_ERROR)
                    - double_step * f64::from(self.steps[start + i]) * f64::from(products[i]);
                output[i] = (square as f32).sqrt();
            }
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(((self.get_count() / TILE_SIZE) as u16).to_le_bytes());
        output.extend(self.steps.iter().flat_map(|step| step.to_le_bytes()));
        output.extend(self.values.iter().map(|&value| value as u8));
    }

    pub fn decode(reader: &mut Reader, length: usize) -> Result<Self, DecodeError> {
        let count = usize::from(u16::from_le_bytes(reader.read_array()?)) * TILE_SIZE;
        let steps = super::distance::decode_values(reader.read_slice(count * 4)?).collect();
        let values = reader.read_slice(count * length)?.iter().map(|&byte| byte as i8).collect();
        Ok(Self::new(length, values, steps))
    }
}
