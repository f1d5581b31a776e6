//! Receives the body of a PUT, verifies its checksums and computes its ETag.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::StreamExt;
use lantern_bucket::Etag;
use s3s::{
    S3Request, S3Result,
    checksum::ChecksumHasher,
    crypto::{Checksum, Md5},
    dto::PutObjectInput,
    s3_error,
};
use twox_hash::XxHash3_128;

pub(crate) struct Upload {
    pub(crate) content: Bytes,
    /// A 128-bit XXH3 of the content. MD5 would take more than a core at the benchmarks' rate.
    pub(crate) etag: Etag,
}

/// Reads and discards about `size` bytes of the body.
pub(crate) async fn discard_body(input: &mut PutObjectInput, size: u64) {
    let Some(body) = &mut input.body else { return };
    let mut received_size = 0;
    while received_size < size
        && let Some(Ok(chunk)) = body.next().await
    {
        received_size += chunk.len() as u64;
    }
}

/// Reads the whole body. It fails if the body is incomplete or a checksum does not match.
pub(crate) async fn receive_upload(request: &mut S3Request<PutObjectInput>) -> S3Result<Upload> {
    let headers = &request.headers;
    let is_declared = |name: &str| {
        headers.contains_key(name)
            || headers.get("x-amz-trailer").is_some_and(|value| value == name)
    };
    let mut hasher = ChecksumHasher {
        crc32: is_declared("x-amz-checksum-crc32").then(Default::default),
        crc32c: is_declared("x-amz-checksum-crc32c").then(Default::default),
        crc64nvme: is_declared("x-amz-checksum-crc64nvme").then(Default::default),
        sha1: is_declared("x-amz-checksum-sha1").then(Default::default),
        sha256: is_declared("x-amz-checksum-sha256").then(Default::default),
    };
    let mut md5_hasher = is_declared("content-md5").then(Md5::new);
    let mut etag_hasher = XxHash3_128::new();
    // Copying each chunk lets the connection reuse its buffer. Keeping the chunks would make every
    // read touch new pages, and zeroing those costs more than everything else here.
    let mut content = Vec::with_capacity(request.input.content_length.unwrap_or(0) as usize);
    while let Some(body) = &mut request.input.body
        && let Some(chunk) = body.next().await
    {
        let chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        hasher.update(&chunk);
        md5_hasher.iter_mut().for_each(|hasher| hasher.update(&chunk));
        etag_hasher.write(&chunk);
        content.extend_from_slice(&chunk);
    }
    let size = content.len() as u64;
    if request.input.content_length.is_some_and(|length| length as u64 != size) {
        return Err(s3_error!(IncompleteBody, "the body has only {size} bytes"));
    }
    let checksums = hasher.finalize();
    let trailers = request.trailing_headers.as_ref().and_then(|trailers| trailers.take());
    for (name, actual) in [
        ("x-amz-checksum-crc32", checksums.checksum_crc32),
        ("x-amz-checksum-crc32c", checksums.checksum_crc32c),
        ("x-amz-checksum-crc64nvme", checksums.checksum_crc64nvme),
        ("x-amz-checksum-sha1", checksums.checksum_sha1),
        ("x-amz-checksum-sha256", checksums.checksum_sha256),
        ("content-md5", md5_hasher.map(|hasher| BASE64_STANDARD.encode(hasher.finalize()))),
    ] {
        let Some(actual) = actual else { continue };
        let declared = headers.get(name).or_else(|| trailers.as_ref()?.get(name));
        if declared.is_none_or(|declared| *declared != actual) {
            return Err(s3_error!(BadDigest, "{name} does not match the body, which has {actual}"));
        }
    }
    Ok(Upload {
        content: content.into(),
        etag: Etag::new(format!("{:032x}", etag_hasher.finish_128())),
    })
}
