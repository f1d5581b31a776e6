//! `/_admin/stats` and `/_admin/profile`.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, anyhow, bail};
use http::{Method, StatusCode, header::CONTENT_TYPE};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use lantern_api::{ApiError, check_loopback_host, check_origin};
use lantern_bucket::{
    Connectivity, FaultProfile,
    simulated::{ALL_CLIENTS, ShardSet, SimulatedStore},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::{Arguments, storage::Storage};

const MAX_BODY_SIZE: usize = 64 << 10;

/// The body of `PUT /_admin/profile`.
#[derive(Default, Deserialize)]
struct SettingsChange {
    /// Limits the change to one client.
    access_key: Option<String>,
    /// Discards the earlier changes for this scope first.
    #[serde(default)]
    reset: bool,
    /// Replaces every setting with those of a named profile first.
    name: Option<String>,
    #[serde(flatten)]
    values: Map<String, Value>,
}

/// The settings that apply to a client; the body of `GET /_admin/profile`.
#[derive(Clone, Serialize)]
struct Settings {
    /// The profile that the settings started from.
    name: String,
    unreachable: bool,
    loses_responses: bool,
    /// The indexes of the stalled shards of [`ShardSet`], which are the same for all clients.
    stalled_shards: Vec<usize>,
    #[serde(flatten)]
    profile: FaultProfile,
}

impl Settings {
    fn from_name(name: &str) -> anyhow::Result<Self> {
        let profile = FaultProfile::from_name(name)
            .with_context(|| format!("profile {name:?} is not one of {:?}", FaultProfile::NAMES))?;
        Ok(Self {
            name: name.to_owned(),
            unreachable: false,
            loses_responses: false,
            stalled_shards: Vec::new(),
            profile,
        })
    }

    /// Returns these settings with the values of `patch`.
    fn apply_patch(&self, patch: &Value) -> anyhow::Result<Self> {
        let mut document = serde_json::to_value(self)?;
        merge_values(&mut document, patch);
        let mut take = |key| document.as_object_mut().and_then(|map| map.remove(key));
        let name = take("name").and_then(|name| name.as_str().map(str::to_owned));
        let shard_count = ShardSet::SHARD_COUNT;
        let stalled_shards = take("stalled_shards")
            .and_then(|indexes| serde_json::from_value::<Vec<usize>>(indexes).ok())
            .filter(|indexes| indexes.iter().all(|index| *index < shard_count))
            .with_context(|| {
                format!("stalled_shards must be a list of indexes below {shard_count}")
            })?;
        let mut take_flag = |key| {
            let flag = take(key).and_then(|flag| flag.as_bool());
            flag.with_context(|| format!("{key} must be true or false"))
        };
        let (unreachable, loses_responses) =
            (take_flag("unreachable")?, take_flag("loses_responses")?);
        let profile: FaultProfile = serde_json::from_value(document)?;
        if let Some(message) = profile.find_invalid_setting() {
            bail!(message);
        }
        Ok(Self {
            name: name.unwrap_or_default(),
            unreachable,
            loses_responses,
            stalled_shards,
            profile,
        })
    }

    fn get_connectivity(&self) -> Connectivity {
        match (self.unreachable, self.loses_responses) {
            (true, _) => Connectivity::Unreachable,
            (_, true) => Connectivity::ResponsesLost,
            _ => Connectivity::Connected,
        }
    }
}

/// The admin routes need no signature, so a web page could otherwise call them.
pub(crate) fn check_admin_access(
    request: &http::request::Parts,
    is_on_loopback: bool,
) -> Result<(), ApiError> {
    if request.uri.path().starts_with("/_admin/") {
        check_origin(request)?;
        if is_on_loopback {
            check_loopback_host(request, None)?;
        }
    }
    Ok(())
}

pub(crate) fn create_json_response(
    status: StatusCode,
    document: Value,
) -> anyhow::Result<s3s::HttpResponse> {
    let response =
        http::Response::builder().status(status).header(CONTENT_TYPE, "application/json");
    Ok(response.body(format!("{document}\n").into())?)
}

pub(crate) struct Admin {
    store: Arc<SimulatedStore<Storage>>,
    initial_settings: Settings,
    /// The settings are those of the whole bucket, of which this process holds one shard.
    shard_count: f64,
    /// The accumulated changes for each access key and for [`ALL_CLIENTS`]. A client's changes
    /// apply on top of the common ones, so it still follows those in every other setting.
    patches: Mutex<BTreeMap<String, Value>>,
}

impl Admin {
    /// Applies the profile and the `SETTING=VALUE` pairs of the command line to `store`.
    pub(crate) fn new(
        store: Arc<SimulatedStore<Storage>>,
        arguments: &Arguments,
    ) -> anyhow::Result<Self> {
        let mut initial_settings = Settings::from_name(&arguments.profile)?;
        for assignment in &arguments.settings {
            initial_settings = parse_assignment(assignment)
                .and_then(|patch| initial_settings.apply_patch(&patch))
                .with_context(|| format!("invalid --set {assignment}"))?;
        }
        let admin = Self {
            store,
            initial_settings,
            shard_count: arguments.shard_count.get().into(),
            patches: Mutex::default(),
        };
        admin.change_settings(SettingsChange::default())?;
        Ok(admin)
    }

    pub(crate) async fn handle_request(
        &self,
        request: http::Request<Incoming>,
    ) -> anyhow::Result<s3s::HttpResponse> {
        let (head, body) = request.into_parts();
        let result = match (&head.method, head.uri.path()) {
            (&Method::GET, "/_admin/stats") => Ok(json!(self.store.get_statistics())),
            (&Method::GET, "/_admin/profile") => {
                let client = head.uri.query().and_then(|query| query.strip_prefix("access_key="));
                let settings =
                    self.resolve_settings(&self.patches.lock(), client.unwrap_or(ALL_CLIENTS));
                settings.map(|settings| json!(settings))
            }
            (&Method::PUT, "/_admin/profile") => {
                read_change(body).await.and_then(|change| Ok(json!(self.change_settings(change)?)))
            }
            (method, path) => Err(anyhow!("{method} {path} is not an admin endpoint")),
        };
        let (status, document) = match result {
            Ok(document) => (StatusCode::OK, document),
            Err(error) => (StatusCode::BAD_REQUEST, json!({"error": format!("{error:#}")})),
        };
        create_json_response(status, document)
    }

    /// Applies all of `change` or, if a value is invalid, none of it.
    fn change_settings(&self, change: SettingsChange) -> anyhow::Result<Settings> {
        let client = change.access_key.as_deref().unwrap_or(ALL_CLIENTS);
        let stalled_shards = change.values.get("stalled_shards");
        if client != ALL_CLIENTS && stalled_shards.is_some_and(|indexes| *indexes != json!([])) {
            bail!("stalled_shards applies to all clients, but access_key is {client:?}");
        }
        let mut current_patches = self.patches.lock();
        let mut patches = current_patches.clone();
        let patch = patches.entry(client.to_owned()).or_insert(json!({}));
        match &change.name {
            Some(name) => *patch = json!(Settings::from_name(name)?),
            None if change.reset => *patch = json!({}),
            None => {}
        }
        merge_values(patch, &change.values.into());
        let resolve =
            |client: &String| Ok((client.clone(), self.resolve_settings(&patches, client)?));
        let resolved = patches.keys().map(resolve).collect::<anyhow::Result<BTreeMap<_, _>>>()?;
        for (client, settings) in &resolved {
            self.store.set_connectivity(client, settings.get_connectivity());
            let mut profile = settings.profile;
            profile.max_writes_per_second /= self.shard_count;
            profile.max_reads_per_second /= self.shard_count;
            profile.link_bytes_per_second /= self.shard_count;
            profile.shared_link_bytes_per_second /= self.shard_count;
            match client.as_str() {
                ALL_CLIENTS => {
                    self.store.set_profile(profile);
                    self.store
                        .set_stalled_shards(settings.stalled_shards.iter().copied().collect());
                }
                _ => self.store.set_client_profile(client, Some(profile)),
            }
        }
        *current_patches = patches;
        Ok(resolved[client].clone())
    }

    fn resolve_settings(
        &self,
        patches: &BTreeMap<String, Value>,
        client: &str,
    ) -> anyhow::Result<Settings> {
        let mut patches = [ALL_CLIENTS, client].into_iter().filter_map(|name| patches.get(name));
        patches
            .try_fold(self.initial_settings.clone(), |settings, patch| settings.apply_patch(patch))
    }
}

async fn read_change(body: Incoming) -> anyhow::Result<SettingsChange> {
    let body = Limited::new(body, MAX_BODY_SIZE).collect().await.map_err(|error| anyhow!(error))?;
    Ok(serde_json::from_slice(&body.to_bytes())?)
}

/// Turns `a.b=1` into `{"a": {"b": 1}}`.
fn parse_assignment(assignment: &str) -> anyhow::Result<Value> {
    let (path, value) = assignment.split_once('=').context("expected SETTING=VALUE")?;
    Ok(path.rsplit('.').fold(serde_json::from_str(value)?, |value, key| json!({ key: value })))
}

/// Overwrites the values in `target` with those of `patch`, recursing into objects.
fn merge_values(target: &mut Value, patch: &Value) {
    match (target, patch) {
        (Value::Object(target), Value::Object(patch)) => {
            for (key, value) in patch {
                merge_values(target.entry(key).or_insert(Value::Null), value);
            }
        }
        (target, patch) => *target = patch.clone(),
    }
}
