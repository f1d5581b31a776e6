//! Filters, parsed and evaluated on the sample.
#![no_main]

libfuzzer_sys::fuzz_target!(|filter: &[u8]| {
    lantern_fuzz::query_sample(
        &[br#"{"queries":[{"type":"count","filter":"#, filter, b"}]}"].concat(),
    );
});
