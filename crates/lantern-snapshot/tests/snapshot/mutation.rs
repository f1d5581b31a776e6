//! A sample checkpoint whose run can be changed without breaking its checksums. The fuzz targets
//! use this module too.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_cache::{BLOCK_TRAILER_SIZE, ObjectHandle, append_block};
use lantern_run::{Direction, Row, RunError, TenantSchema};
use lantern_snapshot::{Change, Effect, Snapshot, list_state_objects};
use serde_json::json;

use crate::fixture::{
    Fixture, block_on, commit, create_request, create_scan, delete_edges, format_uuid,
    list_part_ids, put_edge, put_row,
};

const OBJECT_PREFIX_BYTES: usize = 8;

/// A checkpoint with one run that has all four models, request ids and dead marks.
pub struct SampleCheckpoint {
    pub position: Position,
    pub state: Bytes,
    pub key: String,
    pub object: Bytes,
    /// The number of live rows.
    pub row_count: usize,
    payload_ranges: Vec<Range<usize>>,
}

impl SampleCheckpoint {
    pub fn build() -> Self {
        block_on(async {
            let fixture = Fixture::new();
            let declarations =
                json!({"vectors": {"embedding": {"dimensions": 3}}, "text": {"body": {}}});
            let schema = TenantSchema::default()
                .add_fields(&serde_json::from_value(declarations).unwrap(), &[]);
            let schema = Arc::new(schema.unwrap());
            let snapshot =
                commit(&fixture.create_snapshot(), vec![Effect::SetSchema(schema.clone())]).await;
            let changes: Vec<_> = (1..=200).map(|number| create_change(&schema, number)).collect();
            let snapshot = fixture.compact(&snapshot.apply(&changes).await.unwrap(), 0).await;
            let deletions =
                vec![Effect::DeleteRow("row-7".into()), delete_edges(None, Some("row-3"))];
            let snapshot = commit(&snapshot, deletions).await;
            let key = snapshot.get_object_keys().remove(0);
            let object = fixture.bucket.inspect_object(&key).unwrap();
            let state = fixture.checkpoint(&snapshot).await;
            let handle = list_state_objects(&state).unwrap().remove(0).handle;
            Self {
                position: snapshot.get_position(),
                state,
                payload_ranges: find_payload_ranges(&handle, &object),
                row_count: snapshot.get_row_count() as usize,
                key,
                object,
            }
        })
    }

    /// Returns the run after each of `mutations` (block, offset in the block, new byte), with the
    /// checksums recomputed.
    pub fn mutate_object(&self, mutations: &[(u8, u16, u8)]) -> Bytes {
        let mut payloads: Vec<Vec<u8>> =
            self.payload_ranges.iter().map(|range| self.object[range.clone()].to_vec()).collect();
        // The largest blocks get a share of their own.
        let mut by_size: Vec<usize> = (0..payloads.len()).collect();
        by_size.sort_by_key(|&index| std::cmp::Reverse(payloads[index].len()));
        for &(block, offset, byte) in mutations {
            let choice_count = if block < 224 { by_size.len().min(12) } else { by_size.len() };
            let payload = &mut payloads[by_size[usize::from(block) % choice_count]];
            let index = usize::from(offset) % payload.len().max(1);
            if let Some(target) = payload.get_mut(index) {
                *target = byte;
            }
        }
        let mut object = self.object[..OBJECT_PREFIX_BYTES].to_vec();
        for (payload, range) in payloads.iter().zip(&self.payload_ranges) {
            append_block(&mut object, payload);
            // The stored checksum differs from the plain one by the mask of the object's seed.
            let mut plain_block = Vec::new();
            append_block(&mut plain_block, &self.object[range.clone()]);
            for (offset, plain_byte) in (range.end..).zip(&plain_block[range.len()..]) {
                object[offset] ^= plain_byte ^ self.object[offset];
            }
        }
        object.into()
    }

    /// Stores `object` as the run and opens the checkpoint on an empty cache.
    pub fn open(&self, fixture: &Fixture, object: Bytes) -> Snapshot {
        fixture.bucket.overwrite_object(&self.key, Some(object));
        Snapshot::open(fixture.create_store(), self.position, &self.state).unwrap()
    }
}

fn create_change(schema: &TenantSchema, number: u64) -> Change {
    let position = Position(number + 1);
    let id = format!("row-{number}");
    let fields = json!({"body": format!("common word{} 向量", number % 9), "tags": ["t", number % 4], "n": number});
    let vector = [1.0, number as f32, (number % 5) as f32].map(f32::to_le_bytes).concat();
    let vectors = [(schema.vectors["embedding"].id, vector.into())].into();
    let row = Row::new(&id, position, fields.to_string().into(), vectors);
    let effects =
        vec![Effect::PutRow(Arc::new(row)), put_edge(&id, "x", &format!("row-{}", number % 10))];
    let request_id =
        if number % 2 == 1 { format!("request-{number}") } else { format_uuid(number) };
    Change { position, effects, request: Some(create_request(&request_id, position)) }
}

/// Finds the blocks of an intact object by trying each end until the checksum matches.
fn find_payload_ranges(handle: &ObjectHandle, object: &Bytes) -> Vec<Range<usize>> {
    let mut ranges = Vec::new();
    let mut start = OBJECT_PREFIX_BYTES;
    while start < object.len() {
        let is_block_end =
            |end: &usize| handle.verify_block(start as u64, object.slice(start..*end)).is_some();
        let end = (start..=object.len()).find(is_block_end).unwrap();
        ranges.push(start..end - BLOCK_TRAILER_SIZE);
        start = end;
    }
    ranges
}

/// Reads every table of `snapshot`, writes to it and merges it. Returns how many rows it found.
pub async fn read_and_merge(fixture: &Fixture, snapshot: &Snapshot) -> Result<usize, RunError> {
    let ids: Vec<String> = (1..=200).map(|number| format!("row-{number}")).collect();
    let ids: Vec<&str> = ids.iter().map(String::as_str).collect();
    let vector_fields: Vec<_> = snapshot.get_schema().vectors.values().copied().collect();
    let rows = snapshot.get_rows(&ids, &vector_fields).await?;
    for direction in [Direction::Outgoing, Direction::Incoming] {
        for node in [None, Some("row-3")] {
            snapshot.scan_edges(&create_scan(direction, node, 1000)).await?;
        }
        let mut scan = snapshot.open_neighbor_scan(&ids, &[direction], None).await?;
        while !scan.is_finished() {
            scan.read_round(2, |_, _, _| {}).await?;
            scan.skip_neighbors_above("row-5").await?;
        }
    }
    snapshot.find_request("request-1").await?;

    let effects =
        vec![put_row("row-1", "{}"), delete_edges(None, Some("row-2")), put_edge("row-5", "x", "")];
    let change = Change { position: snapshot.get_position().next(), effects, request: None };
    let snapshot = snapshot.apply(&[change]).await?;
    let mut options = fixture.create_build_options(50);
    options.destination = lantern_run::Destination::Memory;
    let merge = snapshot.merge_parts(&list_part_ids(&snapshot), &options).await?;
    snapshot.replace_parts(&merge)?.get_rows(&ids, &vector_fields).await?;
    Ok(rows.iter().flatten().count())
}
