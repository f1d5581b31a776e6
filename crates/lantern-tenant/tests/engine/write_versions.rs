//! A state never claims a lower write version than the state from which it derives.

use lantern_api::{Epoch, Position};
use lantern_bucket::MemoryBucket;
use lantern_cache::{Cache, CacheOptions};
use lantern_runtime::Runtime;
use lantern_snapshot::encode_empty_state;
use lantern_tenant::{CheckpointState, Recovery, TenantContext, TenantOptions};

#[lantern_virtual_time::test]
async fn successor_with_an_outdated_member_list_keeps_the_write_version_of_its_checkpoint() {
    for expected_version in [5, 6] {
        let runtime = Runtime::new_simulated(1);
        let bucket = MemoryBucket::default().open_bucket(&runtime);
        let cache = Cache::new(bucket, runtime.clone(), CacheOptions::default());
        let context =
            TenantContext::new(runtime, cache, TenantOptions::default()).with_write_version(|| 5);
        let mut state = CheckpointState::default();
        state.snapshot = encode_empty_state(Default::default(), expected_version);
        let state = state.encode();
        Recovery::start(&context, Epoch(1), Position(0), state, Vec::new()).unwrap();
        assert_eq!(context.get_write_version(), expected_version);
    }
}
