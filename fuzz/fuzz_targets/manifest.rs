//! Manifests, trim objects, and the checkpoint state inside a manifest.
#![no_main]

use lantern_api::Position;
use lantern_fuzz::fixture::{Fixture, block_on};
use lantern_fuzz::{TENANT, create_zero_stream_id, wrap_payload};

use lantern_log::format::{decode_manifest, decode_trim, encode_manifest};
use lantern_snapshot::Snapshot;

libfuzzer_sys::fuzz_target!(|payload: &[u8]| {
    let _ = decode_manifest(&TENANT, payload);
    let _ = decode_trim(create_zero_stream_id(), &wrap_payload(b"LNTR", payload));
    if let Ok(manifest) = decode_manifest(&TENANT, &wrap_payload(b"LNMF", payload)) {
        assert_eq!(decode_manifest(&TENANT, &encode_manifest(&manifest)), Ok(manifest));
    }
    block_on(async {
        let store = Fixture::new().create_store();
        let (bucket, verified_keys) = (store.cache.get_bucket(), &mut Default::default());
        lantern_tenant::verify_checkpoint(bucket, &TENANT, payload, verified_keys).await;
        if let Ok(snapshot) = Snapshot::open(store, Position(0), payload) {
            let _ = snapshot.locate_rows(&[""]).await;
        }
    });
});
