//! Splits the body of a commit batch into the bodies of single commits, in one pass.
//!
//! Only a tenant's owner parses a commit, on that tenant's share of the CPU. So this scanner follows
//! just the strings and brackets that tell where each member of a commit ends. It parses the members
//! of a [`CommitTarget`], and copies the others unchanged. A commit whose other members are not valid
//! JSON therefore fails by itself, on its owner. The scanner runs on an I/O thread, and yields after
//! every [`BYTES_PER_POLL`], which a JSON parser could not do inside a large value.

use bytes::Bytes;
use lantern_api::{
    ApiError, CommitTarget, abbreviate_text, check_limit, limits::MAX_BATCH_COMMIT_COUNT,
};
use lantern_runtime::yield_to_woken_task;

/// Scanning this many bytes takes about 0.1 ms for numbers, and a tenth of that for strings.
const BYTES_PER_POLL: usize = 128 << 10;

/// The members of a valid [`CommitTarget`] are shorter than this, even if every character is escaped.
const MAX_TARGET_BYTES: usize = 4 << 10;

#[derive(Debug, PartialEq)]
pub(super) struct SplitCommit {
    pub target: CommitTarget,
    /// The JSON object of the commit's other members.
    pub body: Bytes,
}

/// Returns each commit of `body`, or its own error. Fails as a whole if the commits cannot be told apart.
pub(super) async fn split_batch(
    body: &[u8],
) -> Result<Vec<Result<SplitCommit, ApiError>>, ApiError> {
    let offset = if body.starts_with("\u{feff}".as_bytes()) { "\u{feff}".len() } else { 0 };
    let mut scanner = Scanner { json: body, offset, yield_offset: BYTES_PER_POLL };
    scanner.expect_byte(b'{').await?;
    if !is_key(scanner.read_string().await?, &["commits"]) {
        return Err(scanner.report_unexpected("the key `commits`"));
    }
    scanner.expect_byte(b':').await?;
    scanner.expect_byte(b'[').await?;
    let mut commits = Vec::new();
    while !scanner.consume_byte(b']').await {
        if !commits.is_empty() {
            scanner.expect_byte(b',').await?;
        }
        check_limit("the count of commits", commits.len() + 1, MAX_BATCH_COMMIT_COUNT)?;
        commits.push(scanner.read_commit().await?);
    }
    scanner.expect_byte(b'}').await?;
    match scanner.skip_whitespace().await {
        None => Ok(commits),
        Some(_) => Err(scanner.report_unexpected("the end of the body")),
    }
}

/// Returns whether the JSON string `json` is one of `keys`, in any spelling.
fn is_key(json: &[u8], keys: &[&str]) -> bool {
    let content = &json[1..json.len() - 1];
    if content.len() > MAX_TARGET_BYTES || !content.contains(&b'\\') {
        return keys.iter().any(|key| key.as_bytes() == content);
    }
    serde_json::from_slice::<String>(json).is_ok_and(|text| keys.contains(&text.as_str()))
}

/// Appends `member` to `object`, which is a JSON object without its closing brace.
fn append_member(object: &mut Vec<u8>, member: &[u8]) {
    object.reserve(member.len() + 2);
    object.extend((object.len() > 1).then_some(b','));
    object.extend_from_slice(member);
}

struct Scanner<'a> {
    json: &'a [u8],
    offset: usize,
    /// The scanner yields before it reads the byte at this offset.
    yield_offset: usize,
}

impl<'a> Scanner<'a> {
    fn report_unexpected(&self, expected: &str) -> ApiError {
        ApiError::invalid_request(format!(
            "the request body must have the form {{\"commits\": [...]}}; expected {expected} at byte {}",
            self.offset.min(self.json.len())
        ))
    }

    async fn read_commit(&mut self) -> Result<Result<SplitCommit, ApiError>, ApiError> {
        if !self.consume_byte(b'{').await {
            self.skip_value().await?;
            return Ok(Err(ApiError::invalid_request("a commit must be a JSON object")));
        }
        let (mut target, mut body, mut is_first) = (vec![b'{'], vec![b'{'], true);
        while !self.consume_byte(b'}').await {
            if !std::mem::take(&mut is_first) {
                self.expect_byte(b',').await?;
            }
            let key = self.read_string().await?;
            let start_offset = self.offset - key.len();
            self.expect_byte(b':').await?;
            self.skip_value().await?;
            let object = if is_key(key, &CommitTarget::KEYS) { &mut target } else { &mut body };
            append_member(object, &self.json[start_offset..self.offset]);
        }
        target.push(b'}');
        body.push(b'}');
        // The tenant's account reserves only the length of the body.
        body.shrink_to_fit();
        Ok(parse_target(&target).map(|target| SplitCommit { target, body: body.into() }))
    }

    /// Moves to the next byte that `find_byte` finds in a slice, and returns it without consuming it.
    async fn seek_byte(&mut self, find_byte: impl Fn(&[u8]) -> Option<usize>) -> Option<u8> {
        while self.offset < self.json.len() {
            if self.offset >= self.yield_offset {
                self.yield_offset = self.offset + BYTES_PER_POLL;
                yield_to_woken_task().await;
            }
            let window = &self.json[self.offset..self.yield_offset.min(self.json.len())];
            let index = find_byte(window);
            self.offset += index.unwrap_or(window.len());
            if let Some(index) = index {
                return Some(window[index]);
            }
        }
        None
    }

    async fn skip_whitespace(&mut self) -> Option<u8> {
        self.seek_byte(|bytes| bytes.iter().position(|byte| !b" \t\r\n".contains(byte))).await
    }

    /// Skips whitespace, and then `byte` if that follows.
    async fn consume_byte(&mut self, byte: u8) -> bool {
        let is_found = self.skip_whitespace().await == Some(byte);
        self.offset += usize::from(is_found);
        is_found
    }

    async fn expect_byte(&mut self, byte: u8) -> Result<(), ApiError> {
        match self.consume_byte(byte).await {
            true => Ok(()),
            false => Err(self.report_unexpected(&format!("`{}`", char::from(byte)))),
        }
    }

    /// Returns the next string as JSON, with its quotes.
    async fn read_string(&mut self) -> Result<&'a [u8], ApiError> {
        self.expect_byte(b'"').await?;
        let start_offset = self.offset - 1;
        loop {
            match self.seek_byte(|bytes| memchr::memchr2(b'"', b'\\', bytes)).await {
                Some(b'"') => break self.offset += 1,
                Some(_) => self.offset += 2,
                None => return Err(self.report_unexpected("the end of a string")),
            }
        }
        Ok(&self.json[start_offset..self.offset])
    }

    /// Moves to the comma or the closing bracket that follows the next value.
    async fn skip_value(&mut self) -> Result<(), ApiError> {
        if matches!(self.skip_whitespace().await, Some(b',' | b'}' | b']')) {
            return Err(self.report_unexpected("a value"));
        }
        let mut depth = 0usize;
        loop {
            let is_delimiter = move |byte: &u8| {
                matches!(byte, b'"' | b'{' | b'[' | b'}' | b']') || (depth == 0 && *byte == b',')
            };
            match self.seek_byte(|bytes| bytes.iter().position(is_delimiter)).await {
                Some(b'"') => drop(self.read_string().await?),
                Some(b'{' | b'[') => (self.offset, depth) = (self.offset + 1, depth + 1),
                Some(_) if depth > 0 => (self.offset, depth) = (self.offset + 1, depth - 1),
                Some(_) => return Ok(()),
                None => return Err(self.report_unexpected("a closing bracket")),
            }
        }
    }
}

fn parse_target(json: &[u8]) -> Result<CommitTarget, ApiError> {
    let subject = "the size in bytes of `tenant`, `incarnation` and `drop_generation`";
    check_limit(subject, json.len(), MAX_TARGET_BYTES)?;
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_slice(json))
        .map_err(|error| ApiError::invalid_request(abbreviate_text(&error.to_string())))
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, executor::block_on};
    use lantern_api::{Epoch, TenantName};
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    fn generate_value() -> impl Strategy<Value = Value> {
        let text = || r#"[a"\\{}\[\],: é\n]{0,6}|tenant"#;
        let leaf = prop_oneof![
            text().prop_map(Value::from),
            any::<Option<i64>>().prop_map(|number| json!(number))
        ];
        leaf.prop_recursive(3, 20, 4, move |inner| {
            prop_oneof![
                prop::collection::vec(inner.clone(), 0..4).prop_map(Value::from),
                prop::collection::btree_map(text(), inner, 0..4).prop_map(|map| json!(map)),
            ]
        })
    }

    proptest! {
        #[test]
        fn commits_keep_their_other_members_and_no_prefix_of_the_body_is_accepted(
            values in prop::collection::vec((generate_value(), generate_value()), 0..4),
            is_pretty: bool,
            index: prop::sample::Index,
            byte: u8,
        ) {
            let commits = values.iter().map(|(first, last)| json!({"a": first, "incarnation": 3, "tenant": "t", "z": last}));
            let batch = json!({"commits": Vec::from_iter(commits)});
            let mut body = if is_pretty { format!("\u{feff} {batch:#}") } else { batch.to_string() }.into_bytes();
            let commits = block_on(split_batch(&body))?;
            prop_assert_eq!(commits.len(), values.len());
            for (commit, (first, last)) in commits.into_iter().zip(values) {
                let SplitCommit { target, body } = commit?;
                prop_assert_eq!(target, CommitTarget { tenant: TenantName::new("t")?, incarnation: Some(Epoch(3)), drop_generation: None });
                prop_assert_eq!(serde_json::from_slice::<Value>(&body)?, json!({"a": first, "z": last}));
            }

            let index = index.index(body.len());
            prop_assert!(block_on(split_batch(&body[..index])).is_err());
            // A body that is not JSON is refused, or has a commit that its owner will refuse.
            body[index] = byte;
            let is_json = |json: &[u8]| serde_json::from_slice::<Value>(json).is_ok();
            if let Ok(commits) = block_on(split_batch(&body))
                && commits.iter().all(|commit| commit.as_ref().is_ok_and(|commit| is_json(&commit.body)))
            {
                let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
                prop_assert!(is_json(json));
            }
        }
    }

    #[test]
    fn scanner_yields_inside_a_large_value_and_an_escape_may_cross_a_yield() {
        for value in ["1,".repeat(1 << 19) + "1", format!("\"{}\"", "a\\\"".repeat(1 << 19))] {
            let body = format!(r#"{{"commits":[{{"tenant":"t","a":[{value}]}}]}}"#);
            let (mut split, mut yield_count) = (Box::pin(split_batch(body.as_bytes())), 0);
            let commits = std::iter::repeat_with(|| split.as_mut().now_or_never())
                .inspect(|output| yield_count += usize::from(output.is_none()))
                .find_map(|output| output);
            assert_eq!(yield_count, body.len() / BYTES_PER_POLL);
            let commit = commits.unwrap().unwrap().remove(0).unwrap();
            assert!(commit.body == format!(r#"{{"a":[{value}]}}"#));
        }
    }
}
