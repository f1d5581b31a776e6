//! The S3 operations. The store holds every bucket, under keys of the form `<bucket>/<key>`.

use std::{sync::Arc, time::SystemTime};

use lantern_bucket::{
    Condition, Etag, ListRequest, MAX_KEYS_PER_REQUEST, RequestKind,
    simulated::{Request, SimulatedStore, StoreError, StoredObject},
};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, dto::*, s3_error};

use crate::{
    gateway::{ROLE_HEADER, SECONDARY_ROLE},
    link::{receive_body, send_body},
    listing::Listing,
    shard::{ResponseOverride, override_response},
    storage::Storage,
    upload::{discard_body, receive_upload},
};

/// S3 accepts 5 GiB in one PUT; the simulator buffers a body in memory and accepts less.
const MAX_OBJECT_SIZE: u64 = 1 << 30;

pub(crate) struct Operations {
    store: Arc<SimulatedStore<Storage>>,
}

/// Returns the name of the client, or `None` for a request between the parts of a sharded store.
fn find_client<T>(request: &S3Request<T>) -> Option<&str> {
    let is_internal = request.headers.get(ROLE_HEADER).is_some_and(|role| role == SECONDARY_ROLE);
    (!is_internal)
        .then(|| request.credentials.as_ref().map_or("", |credentials| &credentials.access_key))
}

impl Operations {
    pub(crate) fn new(store: Arc<SimulatedStore<Storage>>) -> Self {
        Self { store }
    }

    async fn admit<T: Sync>(
        &self,
        request: &S3Request<T>,
        kind: RequestKind,
        upload_size: u64,
    ) -> S3Result<Request> {
        let Some(client) = find_client(request) else { return Ok(Request::new_internal()) };
        let admission = self.store.admit_request(client, kind, upload_size).await;
        admission.map_err(|error| report_error(request, error))
    }

    fn find_client_with_limited_link<T>(&self, request: &S3Request<T>) -> Option<String> {
        find_client(request).filter(|client| self.store.has_limited_link(client)).map(str::to_owned)
    }

    /// Returns the keys that were not deleted.
    async fn delete_keys<T: Sync>(
        &self,
        request: &S3Request<T>,
        keys: Vec<String>,
    ) -> S3Result<Vec<String>> {
        let admitted = self.admit(request, RequestKind::Delete, 0).await?;
        self.store.delete(admitted, keys).await.map_err(|error| report_error(request, error))
    }
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn create_bucket(
        &self,
        _: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn head_bucket(
        &self,
        _: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn put_object(
        &self,
        mut request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let condition = match (&request.input.if_none_match, &request.input.if_match) {
            (None, None) => Condition::None,
            (Some(ETagCondition::Any), None) => Condition::Absent,
            (None, Some(ETagCondition::ETag(etag))) => Condition::Matches(Etag::new(etag.value())),
            _ => return Err(s3_error!(NotImplemented, "use If-None-Match: * or If-Match: ETAG")),
        };
        let size =
            request.input.content_length.ok_or_else(|| s3_error!(MissingContentLength))? as u64;
        if size > MAX_OBJECT_SIZE {
            return Err(s3_error!(EntityTooLarge, "{size} bytes exceed {MAX_OBJECT_SIZE}"));
        }
        if let Some(client) = self.find_client_with_limited_link(&request)
            && let Some(body) = request.input.body.take()
        {
            request.input.body = Some(receive_body(&self.store, &client, body).await);
        }
        let admitted = self.admit(&request, RequestKind::Put, size).await?;
        if let Some(error) = admitted.get_rejection() {
            let is_cut = error == StoreError::ConnectionClosed;
            discard_body(&mut request.input, if is_cut { size / 2 } else { u64::MAX }).await;
            return Err(report_error(&request, self.store.fail_request(admitted, error).await));
        }
        let upload = receive_upload(&mut request).await?;
        let size = upload.content.len() as u64;
        let body = self.store.get_persistence().write_body(upload.content).await;
        let object = StoredObject {
            body: body.map_err(report_disk_error)?,
            etag: upload.etag,
            size,
            modification_time: SystemTime::now(),
        };
        let output = PutObjectOutput { e_tag: format_etag(&object), ..Default::default() };
        let key = format_key(&request.input.bucket, &request.input.key);
        let result = self.store.put(admitted, key, object, condition).await;
        result.map_err(|error| report_error(&request, error))?;
        Ok(S3Response::new(output))
    }

    /// Counts as one HEAD and one PUT of the whole object.
    async fn copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> S3Result<S3Response<CopyObjectOutput>> {
        let CopySource::Bucket { bucket, key, .. } = &request.input.copy_source else {
            return Err(s3_error!(NotImplemented, "the source must be in a bucket"));
        };
        let admitted = self.admit(&request, RequestKind::Head, 0).await?;
        let is_empty = self.store.draw_empty_copy(&admitted);
        let result = self.store.read(admitted, &format_key(bucket, key), |_| 0).await;
        let source = result.map_err(|error| report_error(&request, error))?;
        let source = source.ok_or_else(|| s3_error!(NoSuchKey))?;
        if is_empty {
            return Ok(S3Response::new(CopyObjectOutput::default()));
        }
        let content = source.body.read_range(0..source.size).await.map_err(report_disk_error)?;
        let body =
            self.store.get_persistence().write_body(content).await.map_err(report_disk_error)?;
        let object = StoredObject { body, modification_time: SystemTime::now(), ..source };
        let copy_object_result =
            Some(CopyObjectResult { e_tag: format_etag(&object), ..Default::default() });
        let admitted = self.admit(&request, RequestKind::Put, object.size).await?;
        let key = format_key(&request.input.bucket, &request.input.key);
        let result = self.store.put(admitted, key, object, Condition::None).await;
        result.map_err(|error| report_error(&request, error))?;
        Ok(S3Response::new(CopyObjectOutput { copy_object_result, ..Default::default() }))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, range, if_match, if_none_match, .. } = &request.input;
        let resolve_range = |size| range.map_or(Ok(0..size), |range| range.check(size));
        let get_download_size =
            |size| resolve_range(size).map_or(0, |range| range.end - range.start);
        let admitted = self.admit(&request, RequestKind::Get, 0).await?;
        let result = self.store.read(admitted, &format_key(bucket, key), get_download_size).await;
        let object = result.map_err(|error| report_error(&request, error))?;
        let object = check_read_conditions(object, if_match, if_none_match)?;
        let std::ops::Range { start, end } = resolve_range(object.size)?;
        let e_tag = format_etag(&object);
        let bytes = object.body.read_range(start..end).await.map_err(report_disk_error)?;
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(bytes.len() as i64),
            content_range: range
                .map(|_| format!("bytes {start}-{}/{}", end.max(1) - 1, object.size)),
            body: Some(match self.find_client_with_limited_link(&request) {
                Some(client) => send_body(self.store.clone(), client, bytes),
                None => s3s::Body::from(bytes).into(),
            }),
            last_modified: Some(object.modification_time.into()),
            e_tag,
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let HeadObjectInput { bucket, key, if_match, if_none_match, .. } = &request.input;
        let admitted = self.admit(&request, RequestKind::Head, 0).await?;
        let result = self.store.read(admitted, &format_key(bucket, key), |_| 0).await;
        let object = result.map_err(|error| report_error(&request, error))?;
        let object = check_read_conditions(object, if_match, if_none_match)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(object.size as i64),
            last_modified: Some(object.modification_time.into()),
            e_tag: format_etag(&object),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = &request.input;
        let qualify = |key: &str| format_key(&input.bucket, key);
        let selection = ListRequest {
            prefix: qualify(input.prefix.as_deref().unwrap_or_default()),
            groups_directories: match input.delimiter.as_deref() {
                None | Some("") => false,
                Some("/") => true,
                Some(other) => {
                    return Err(s3_error!(NotImplemented, "delimiter {other:?} is not /"));
                }
            },
            start_after: input.start_after.as_deref().map(qualify),
            page_token: input.continuation_token.as_deref().map(qualify),
            max_keys: (input.max_keys.unwrap_or(i32::MAX).max(0) as usize)
                .min(MAX_KEYS_PER_REQUEST),
        };
        let admitted = self.admit(&request, RequestKind::List, 0).await?;
        let result = self.store.list(admitted, &selection).await;
        let page = result.map_err(|error| report_error(&request, error))?;
        let listing = Listing::new(input, selection.max_keys, page);
        if request.headers.contains_key(ROLE_HEADER) {
            override_response(&request, ResponseOverride::Listing(listing.clone()));
        }
        Ok(S3Response::new(listing.into_output()))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let key = format_key(&request.input.bucket, &request.input.key);
        if !self.delete_keys(&request, vec![key]).await?.is_empty() {
            return Err(s3_error!(InternalError));
        }
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = &request.input;
        if objects.len() > MAX_KEYS_PER_REQUEST {
            return Err(s3_error!(
                MalformedXML,
                "{} keys exceed {MAX_KEYS_PER_REQUEST}",
                objects.len()
            ));
        }
        let keys = objects.iter().map(|object| format_key(bucket, &object.key)).collect();
        let failed_keys = self.delete_keys(&request, keys).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for ObjectIdentifier { key, .. } in objects {
            if failed_keys.contains(&format_key(bucket, key)) {
                errors.push(Error {
                    key: Some(key.clone()),
                    code: Some("InternalError".into()),
                    message: Some("injected failure".into()),
                    version_id: None,
                });
            } else if *quiet != Some(true) {
                deleted.push(DeletedObject { key: Some(key.clone()), ..Default::default() });
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }
}

fn format_key(bucket: &str, key: &str) -> String {
    format!("{bucket}/{key}")
}

fn format_etag<B>(object: &StoredObject<B>) -> Option<ETag> {
    Some(ETag::Strong(object.etag.as_str().to_owned()))
}

fn check_read_conditions<B>(
    object: Option<StoredObject<B>>,
    if_match: &Option<ETagCondition>,
    if_none_match: &Option<ETagCondition>,
) -> S3Result<StoredObject<B>> {
    let object = object.ok_or_else(|| s3_error!(NoSuchKey))?;
    let is_match = |condition: &ETagCondition| {
        condition.as_etag().is_none_or(|etag| etag.value() == object.etag.as_str())
    };
    if !if_match.as_ref().is_none_or(is_match) {
        return Err(s3_error!(PreconditionFailed));
    }
    if if_none_match.as_ref().is_some_and(is_match) {
        return Err(s3_error!(NotModified));
    }
    Ok(object)
}

fn report_error<T>(request: &S3Request<T>, error: StoreError) -> S3Error {
    match error {
        StoreError::Throttled => s3_error!(SlowDown, "Please reduce your request rate."),
        StoreError::PreconditionFailed => s3_error!(PreconditionFailed),
        StoreError::NoSuchKey => s3_error!(NoSuchKey),
        StoreError::Conflict => s3_error!(ConditionalRequestConflict),
        StoreError::Internal => s3_error!(InternalError),
        StoreError::ConnectionClosed => {
            override_response(request, ResponseOverride::CloseConnection);
            s3_error!(InternalError)
        }
    }
}

fn report_disk_error(error: std::io::Error) -> S3Error {
    s3_error!(InternalError, "the data directory of the simulator failed: {error}")
}
