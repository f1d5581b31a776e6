//! Expected failures of the Rust client's change feed.

use lantern_api::ChangePage;
use serde_json::json;

#[test]
#[should_panic(expected = "known issue: the page is rejected")]
fn a_change_page_with_a_filter_of_an_earlier_version_is_parsed() {
    let parse_page = |key: &str| {
        let filter = json!({"tags": {"$elemMatch": {key: {"$in": ["draft"]}}}});
        let operation = json!({"op": "delete_where", "filter": filter});
        serde_json::from_value::<ChangePage>(json!({"position": 2, "changes": [{
            "position": 2,
            "time": "2027-01-01T00:00:00Z",
            "operations": [],
            "resolutions": [{"operation": operation, "start": 0, "end": 0}],
        }]}))
    };
    parse_page("$not").unwrap();
    parse_page("not").expect("known issue: the page is rejected");
}
