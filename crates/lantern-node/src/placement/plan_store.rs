//! Keeps the plan in the bucket, so that a restart of all nodes finds each role where its cache is.

use std::{sync::Arc, time::Duration};

use lantern_bucket::{BucketError, Priority};
use lantern_cluster::{PLAN_KEY, Plan};
use tokio::time::sleep;

use crate::context::NodeContext;

const STORE_INTERVAL: Duration = Duration::from_secs(10);

/// Adopts the stored plan, unless a planner has sent one meanwhile.
pub(super) async fn load_plan(context: &NodeContext) {
    if let Ok(Some(object)) = context.cache.get_bucket().get(PLAN_KEY, Priority::Checkpoint).await
        && let Some(plan) = Plan::decode(&object.bytes)
        && *context.cluster.get_view().plan == Plan::default()
    {
        context.cluster.set_plan(Arc::new(plan));
    }
}

/// While this node is the planner, stores each changed plan.
pub(super) async fn run_plan_uploads(context: Arc<NodeContext>) {
    let mut stored_checksum = context.cluster.get_view().plan.get_checksum();
    loop {
        sleep(STORE_INTERVAL).await;
        let view = context.cluster.get_view();
        if view.choose_planner() == Some(context.get_local())
            && view.plan.get_checksum() != stored_checksum
            && store_plan(&context, &view.plan).await.is_ok()
        {
            stored_checksum = view.plan.get_checksum();
        }
    }
}

/// Either plan of two racing planners will do, so the outcome of the swap is ignored.
async fn store_plan(context: &NodeContext, plan: &Plan) -> Result<(), BucketError> {
    let bucket = context.cache.get_bucket();
    let bytes = plan.encode(context.runtime.random_u64());
    let stored = bucket.get(PLAN_KEY, Priority::Checkpoint).await?;
    let etag = stored.as_ref().map(|object| &object.etag);
    bucket.compare_and_swap(PLAN_KEY, etag, bytes.into(), Priority::Checkpoint).await.map(drop)
}
