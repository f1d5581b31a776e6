//! JSON objects with a format version and a checksum, since a flipped bit in a name or a number
//! leaves valid JSON. `checksum` is the last field, and is the XXH3-64 of all bytes before its comma.

use anyhow::{Context, Result, ensure};
use lantern_api::{NewerFormat, check_format_version};
use lantern_bucket::{CasOutcome, Etag};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Database, database::PRIORITY};

const FORMAT_VERSION: u32 = 1;
const CHECKSUM_FIELD: &str = ",\"checksum\":";

#[derive(Serialize)]
struct VersionedObject<'a, T> {
    version: u32,
    #[serde(flatten)]
    fields: &'a T,
}

#[derive(Serialize)]
struct UniqueObject<T> {
    /// Random, so that no two versions have the same ETag.
    nonce: u64,
    #[serde(flatten)]
    fields: T,
}

#[derive(Deserialize)]
struct ObjectHeader {
    version: u32,
}

fn append_checksum(content: &str) -> String {
    format!("{content}{CHECKSUM_FIELD}{}}}", twox_hash::XxHash3_64::oneshot(content.as_bytes()))
}

/// Encodes the struct `fields` with the format version and the checksum.
pub(crate) fn encode_object(fields: &impl Serialize) -> Result<Vec<u8>> {
    let text = serde_json::to_string(&VersionedObject { version: FORMAT_VERSION, fields })?;
    Ok(append_checksum(&text[..text.len() - 1]).into())
}

/// The inverse of [`encode_object`]. The error is a [`NewerFormat`] if a later release wrote `bytes`.
pub(crate) fn decode_object<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let text = str::from_utf8(bytes)?;
    let (content, _) = text.rsplit_once(CHECKSUM_FIELD).context("the checksum is missing")?;
    ensure!(append_checksum(content) == text, "wrong checksum");
    let ObjectHeader { version } = serde_json::from_str(text)?;
    check_format_version("JSON object", version, FORMAT_VERSION)?;
    Ok(serde_json::from_str(text)?)
}

/// Like [`decode_object`], but the error names `key`, and has `repair_advice` if the object is damaged.
pub(crate) fn decode_named_object<T: DeserializeOwned>(
    key: &str,
    bytes: &[u8],
    repair_advice: &str,
) -> Result<T> {
    decode_object(bytes).map_err(|error| match error.is::<NewerFormat>() {
        true => error.context(format!("object {key} needs a newer Lantern")),
        false => error.context(format!("object {key} is damaged; {repair_advice}")),
    })
}

impl Database {
    /// Returns the object `key` with its ETag, or the default if it does not exist.
    pub(crate) async fn read_json_object<T: DeserializeOwned + Default>(
        &self,
        key: &str,
        repair_advice: &str,
    ) -> Result<(T, Option<Etag>)> {
        let Some(object) = self.bucket.get(key, PRIORITY).await? else {
            return Ok(Default::default());
        };
        Ok((decode_named_object(key, &object.bytes, repair_advice)?, Some(object.etag)))
    }

    /// Applies `update` to the object `key` by compare-and-swap, unless it fails.
    pub(crate) async fn update_json_object<T>(
        &self,
        key: &str,
        repair_advice: &str,
        update: impl Fn(&mut T) -> Result<()>,
    ) -> Result<()>
    where
        T: Serialize + DeserializeOwned + Default + Clone + PartialEq,
    {
        loop {
            let (old, etag): (T, _) = self.read_json_object(key, repair_advice).await?;
            let mut fields = old.clone();
            update(&mut fields)?;
            if fields == old {
                return Ok(());
            }
            let bytes = encode_object(&UniqueObject { nonce: self.runtime.random_u64(), fields })?;
            let write = self.bucket.compare_and_swap(key, etag.as_ref(), bytes.into(), PRIORITY);
            if let CasOutcome::Won(_) = write.await? {
                return Ok(());
            }
        }
    }
}
