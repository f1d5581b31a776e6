//! Makes the server answer a request that `serde_json` cannot parse.
//!
//! JSON's grammar allows an unpaired surrogate, a number beyond the range of a float, and any nesting
//! depth. `rmcp` ignores such a line, so its sender would wait forever.

use lantern_api::limits::MAX_REQUEST_BYTES;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};

/// The method of the request that replaces one that cannot be parsed. Its `params` have the `message`.
pub(crate) const PARSE_ERROR_METHOD: &str = "lantern/parse_error";
const PIPE_BYTES: usize = 64 << 10;

/// The parser only skips the other members, which does not decode them.
#[derive(Deserialize)]
struct RequestHeader {
    id: Value,
    method: String,
}

/// Returns standard input, with each request that cannot be parsed replaced.
#[allow(clippy::disallowed_methods, reason = "a command-line tool runs in no simulation")]
pub(crate) fn open_input() -> impl AsyncRead {
    let (reader, mut writer) = tokio::io::duplex(PIPE_BYTES);
    // The end of the task, also after an error, closes the pipe and so ends the server.
    tokio::spawn(async move {
        let mut input = BufReader::new(tokio::io::stdin());
        loop {
            let (mut line, mut limited_input) =
                (Vec::new(), (&mut input).take(MAX_REQUEST_BYTES as u64));
            if limited_input.read_until(b'\n', &mut line).await? == 0 {
                return std::io::Result::Ok(());
            }
            writer.write_all(&replace_invalid_request(&line).unwrap_or(line)).await?;
        }
    });
    reader
}

fn replace_invalid_request(line: &[u8]) -> Option<Vec<u8>> {
    let error = serde_json::from_slice::<Value>(line).err()?;
    let RequestHeader { id, method } = serde_json::from_slice(line).ok()?;
    let message = format!(
        "the {method} request has an unpaired surrogate, invalid UTF-8, a number out of range or \
         too deep a nesting: {error}"
    );
    let params = json!({"message": message});
    let request =
        json!({"jsonrpc": "2.0", "id": id, "method": PARSE_ERROR_METHOD, "params": params});
    Some(format!("{request}\n").into())
}
