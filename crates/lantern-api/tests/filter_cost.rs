//! The work for a filter grows with its size, and not with its size times its depth.
//!
//! The measure is the number of allocated bytes, which repeats exactly and counts every copy.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

use lantern_api::{MultiTenantSearch, QueryRequest, estimate_parsed_bytes, parse_request};
use serde_json::{Value, json};

struct CountingAllocator;

thread_local!(static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) });

// SAFETY: Both methods pass their arguments on to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: The caller guarantees that `layout` is valid.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller guarantees that `alloc` has returned `pointer` for `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn count_allocated_bytes<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let start_bytes = ALLOCATED_BYTES.get();
    (work(), ALLOCATED_BYTES.get() - start_bytes)
}

/// Returns the same 5,000 conditions under each kind of nesting, to nearly the depth limit.
fn create_nested_filters() -> [Value; 5] {
    let nest = |level_count, add_level: fn(Value) -> Value| {
        let conditions = json!({"$or": vec![json!({"k": 0}); 5000]});
        (0..level_count).fold(conditions, |filter, _| add_level(filter))
    };
    [
        nest(0, |filter| filter),
        nest(55, |filter| json!({"$not": filter})),
        nest(55, |filter| json!({"$not": filter, "x": 1})),
        nest(27, |filter| json!({"$or": [filter, {"x": 1}]})),
        nest(13, |filter| json!({"$reachable": {"start": "a", "steps": [{"filter": filter}]}})),
    ]
}

#[test]
fn nested_filter_is_parsed_and_encoded_within_the_reserved_memory() {
    for (index, filter) in create_nested_filters().into_iter().enumerate() {
        let body = json!({"filter": filter, "queries": []}).to_string().into_bytes();
        let (request, parser_bytes) =
            count_allocated_bytes(|| parse_request::<QueryRequest>(&body).unwrap());
        let (text, encoder_bytes) = count_allocated_bytes(|| serde_json::to_vec(&request).unwrap());
        let max_bytes = estimate_parsed_bytes(&body) * 3 / 2;
        assert!(parser_bytes < max_bytes, "filter {index}: parsing took {parser_bytes} bytes");
        assert!(encoder_bytes < max_bytes, "filter {index}: encoding took {encoder_bytes} bytes");
        parse_request::<QueryRequest>(&text).unwrap();
    }
}

#[test]
fn request_for_an_owner_costs_one_copy_of_its_text() {
    for filter in &create_nested_filters()[..4] {
        let search =
            json!({"type": "search", "text": {"field": "a", "query": "b"}, "filter": filter});
        let body = json!({"tenants": [{"name": "a"}], "queries": [search]}).to_string();
        let search = MultiTenantSearch::parse(body.as_bytes(), Some(r#"{"x": 1}"#)).unwrap();
        let (text, byte_count) = count_allocated_bytes(|| search.encode_tenant_request(0));
        assert!(byte_count < 2 * body.len(), "{byte_count} bytes for a body of {}", body.len());
        let request: QueryRequest = parse_request(text.as_bytes()).unwrap();
        assert_eq!(request.queries, search.request.queries);
        assert_eq!(json!(request.filter), json!({"x": {"$eq": 1}}));
    }
}
