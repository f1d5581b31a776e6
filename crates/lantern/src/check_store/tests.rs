use std::ops::Range;

use async_trait::async_trait;
use lantern_bucket::{
    Condition, Etag, FaultProfile, ListPage, ListRequest, MemoryBucket, Object, ObjectMetadata,
    Payload,
};

use super::{latency::CopyEffect, *};

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    None,
    /// Tests the condition, and writes later.
    NonAtomicConditions,
    IgnoredStartAfter,
    RefusedStartAfter,
    RefusedStartAfterWithDelimiter,
    UnorderedListing,
    /// Lists the content of a directory directly after its name, like Azure's hierarchical namespace.
    HierarchicalOrder,
}

struct DefectiveBackend(Arc<dyn Backend>, Defect);

#[async_trait]
impl Backend for DefectiveBackend {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        if self.1 != Defect::NonAtomicConditions {
            return self.0.put(key, payload, condition).await;
        }
        let current = self.0.head(key).await?;
        if condition != current.map_or(Condition::Absent, |object| Condition::Matches(object.etag))
        {
            return Err(ErrorKind::PreconditionFailed.into());
        }
        self.0.put(key, payload, Condition::None).await
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        self.0.get(key, range).await
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        self.0.head(key).await
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        let refuses_start_after = self.1 == Defect::RefusedStartAfter
            || self.1 == Defect::RefusedStartAfterWithDelimiter && request.groups_directories;
        if refuses_start_after && request.start_after.is_some() {
            return Err(ErrorKind::Rejected.into());
        }
        if self.1 == Defect::HierarchicalOrder {
            let split_key = |key: &str| Vec::from_iter(key.split('/').map(str::to_owned));
            let mut page = self.0.list_page(&ListRequest::new(&request.prefix)).await?;
            let start_after = request.start_after.as_deref().map(split_key);
            page.objects.retain(|object| Some(split_key(&object.key)) > start_after);
            page.objects.sort_by_key(|object| split_key(&object.key));
            return Ok(page);
        }
        let start_after =
            request.start_after.clone().filter(|_| self.1 != Defect::IgnoredStartAfter);
        let mut page = self.0.list_page(&ListRequest { start_after, ..request.clone() }).await?;
        if self.1 == Defect::UnorderedListing {
            page.objects.reverse();
        }
        Ok(page)
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.0.delete_many(keys).await
    }
}

/// Also asserts that the check leaves no object behind.
async fn check_simulated_store(profile: FaultProfile, defect: Defect, sample_count: u32) -> Report {
    let bucket = Arc::new(MemoryBucket::new(profile, 1));
    let backend = Arc::new(DefectiveBackend(bucket.clone(), defect));
    let report =
        check_store(backend, Runtime::new_simulated(1), sample_count, Vec::new()).await.unwrap();
    assert!(bucket.inspect_keys("").is_empty());
    report
}

#[lantern_virtual_time::test]
async fn second_copy_is_recommended_only_where_it_is_faster() {
    let standard = FaultProfile::STANDARD;
    for (profile, expected_effect) in [
        (FaultProfile { latency_correlation: 1.0, ..standard }, CopyEffect::NoFaster),
        (FaultProfile { mutual_conflict_probability: 1.0, ..standard }, CopyEffect::Faster),
        (FaultProfile { key_write_interval_ms: 1000.0, ..standard }, CopyEffect::Faster),
        (standard, CopyEffect::Faster),
    ] {
        let report = check_simulated_store(profile, Defect::None, 300).await;
        assert_eq!(report.checks.iter().find_map(|check| check.error.as_ref()), None);
        let measurements = report.measurements.unwrap();
        assert_eq!(measurements.second_copy, expected_effect);
        assert_eq!(report.serve_flags.is_empty(), expected_effect == CopyEffect::Faster);
        // Correlated latencies need more samples. Most fall in fast periods, so their median is 42 ms.
        let report = check_simulated_store(profile, Defect::None, 3000).await;
        assert!((40.0..60.0).contains(&report.measurements.unwrap().list_latencies()[0].1.p50_ms));
    }
}

#[lantern_virtual_time::test]
async fn each_defect_fails_its_check() {
    for (defect, expected_failures) in [
        (Defect::NonAtomicConditions, [false, true, true, false]),
        (Defect::IgnoredStartAfter, [false, false, false, true]),
        (Defect::RefusedStartAfter, [false, false, false, true]),
        (Defect::RefusedStartAfterWithDelimiter, [false, false, false, true]),
        (Defect::UnorderedListing, [false, false, false, true]),
        (Defect::HierarchicalOrder, [false, false, false, true]),
    ] {
        let report = check_simulated_store(FaultProfile::STANDARD, defect, 300).await;
        let failures: Vec<_> = report.checks.iter().map(|check| check.error.is_some()).collect();
        assert_eq!(failures, expected_failures);
        assert!(report.measurements.is_none());
    }
}

#[lantern_virtual_time::test]
async fn start_up_probe_refuses_a_store_without_start_after() {
    for defect in [Defect::None, Defect::IgnoredStartAfter, Defect::RefusedStartAfter] {
        let backend = DefectiveBackend(Arc::new(MemoryBucket::new(FaultProfile::NONE, 1)), defect);
        backend.put("cluster/members", "members".into(), Condition::Absent).await.unwrap();
        let result =
            Bucket::new(Arc::new(backend), Runtime::new_simulated(1)).probe_listing().await;
        let is_refused = result.is_err_and(|error| error.to_string().contains("S3 Express"));
        assert_eq!(is_refused, defect != Defect::None);
    }
}

#[lantern_virtual_time::test]
async fn ignored_if_match_on_a_missing_key_is_named_and_fails_no_check() {
    for (ignored_if_match_probability, expected) in [(0.0, &[][..]), (1.0, &[MISSING_KEY_DEFECT])] {
        let profile = FaultProfile { ignored_if_match_probability, ..FaultProfile::STANDARD };
        let report = check_simulated_store(profile, Defect::None, 300).await;
        assert_eq!(report.defects, expected);
        assert!(report.measurements.is_some());
    }
}
