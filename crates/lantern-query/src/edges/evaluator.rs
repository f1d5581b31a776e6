//! Selects and weighs the edges of a traversal or of `pagerank` by their fields.

use futures::future::BoxFuture;
use lantern_api::{ApiError, Filter};
use lantern_run::{DecodeError, EdgeEvaluator, RunError};
use lantern_scheduler::{ExclusiveSection, yield_after_steps};
use serde_json::Value;

use super::visit_edge_values;
use crate::projection::reserve_parsed_json;
use crate::value_filter::ValueFilter;

pub(crate) struct FieldEvaluator<'a> {
    filter: Option<ValueFilter<'a>>,
    weight_path: Option<&'a str>,
}

impl<'a> FieldEvaluator<'a> {
    /// Returns `None` if the fields of edges are not needed.
    pub async fn compile_options(
        filter: Option<&'a Filter>,
        weight_path: Option<&'a str>,
    ) -> Result<Option<Box<dyn EdgeEvaluator + 'a>>, ApiError> {
        let filter = ValueFilter::new(filter).await?;
        let reads_fields = filter.is_some() || weight_path.is_some();
        Ok(reads_fields.then(|| Box::new(Self { filter, weight_path }) as _))
    }

    async fn compute_weight(&self, json: &[u8]) -> Result<Option<f64>, DecodeError> {
        if let Some(filter) = &self.filter
            && !filter.matches_json(json).await?
        {
            return Ok(None);
        }
        self.weight_path.map_or(Ok(Some(1.0)), |path| read_weight(json, path))
    }
}

impl EdgeEvaluator for FieldEvaluator<'_> {
    fn evaluate_edge<'a>(
        &'a self,
        fields: &'a [u8],
    ) -> BoxFuture<'a, Result<Option<f64>, RunError>> {
        Box::pin(async move {
            let _section = ExclusiveSection::enter_for_row(fields.len()).await;
            yield_after_steps().await;
            let _reservation = reserve_parsed_json(fields)
                .map_err(|error| RunError::MemoryRefused(error.into()))?;
            self.compute_weight(fields).await.map_err(RunError::from_memory_corruption)
        })
    }
}

/// Returns the largest number at `path`, or 1 if there is none. It is `None` unless it is positive.
fn read_weight(json: &[u8], path: &str) -> Result<Option<f64>, DecodeError> {
    let mut weight = f64::NAN;
    visit_edge_values(json, path, |value: &Value| {
        weight = weight.max(value.as_f64().unwrap_or(f64::NAN))
    })?;
    Ok(if weight.is_nan() { Some(1.0) } else { (weight > 0.0).then_some(weight) })
}
