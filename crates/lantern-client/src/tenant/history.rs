//! The calls that read, restore, copy and erase a tenant's history.

use std::time::Duration;

use lantern_api::{
    ChangePage, ChangesRequest, CompactResponse, CopyRequest, Epoch, ErrorCode, HistoryRange,
    Position, PositionResponse, RestoreRequest, TenantDescription, VectorEncoding,
};
use reqwest::Method;
use tokio::time::Instant;

use super::{TenantClient, encode_body};
use crate::{Error, changes::CallKind, client::Call};

impl TenantClient {
    /// Returns the range of positions that can be read and restored.
    pub async fn get_history(&self) -> Result<HistoryRange, Error> {
        self.send(Method::GET, &["history"]).await
    }

    /// Returns the schema and the row count at a position that is pinned or within the retention.
    pub async fn describe_at(&self, position: Position) -> Result<TenantDescription, Error> {
        self.send(Method::GET, &["history", &position.to_string()]).await
    }

    /// Returns a page of the change feed.
    pub async fn get_changes(&self, request: ChangesRequest) -> Result<ChangePage, Error> {
        self.get_changes_as(request).await
    }

    /// Like [`Self::get_changes`], but deserializes the page as `T`.
    pub async fn get_changes_as<T: serde::de::DeserializeOwned>(
        &self,
        request: ChangesRequest,
    ) -> Result<T, Error> {
        let mut call = self.create_call(Method::GET, &["changes"]);
        call.parameters = vec![
            ("after", request.after.to_string()),
            ("limit", request.limit.to_string()),
            ("wait_ms", request.wait_ms.to_string()),
        ];
        call.parameters.extend(request.cursor.map(|cursor| ("cursor", cursor)));
        if request.vector_encoding == VectorEncoding::Base64 {
            call.parameters.push(("vector_encoding", "base64".to_owned()));
        }
        call.timeout += Duration::from_millis(request.wait_ms);
        call.wait_time = Duration::from_millis(request.wait_ms);
        self.client.send(call).await
    }

    /// Makes an earlier state the present one, also of a deleted tenant, and returns its new position.
    pub async fn restore(&self, request: &RestoreRequest) -> Result<Position, Error> {
        self.send_for_position(self.create_restore_call("restore", &request.request_id, request))
            .await
    }

    /// Creates the independent tenant `request.target`, and returns its first position.
    pub async fn copy(&self, request: &CopyRequest) -> Result<Position, Error> {
        self.session.lock().add_copy_target(&request.request_id, request.target.clone());
        let target = self.client.get_tenant(request.target.clone());
        let mut call = self.create_restore_call("copy", &request.request_id, request);
        (call.session, call.target) = (Some(&*target.session), Some(target.name.as_str()));
        target.send_for_position(call).await
    }

    /// Like [`Self::compact`], but also erases the history and the pins.
    pub async fn compact_and_purge(&self) -> Result<CompactResponse, Error> {
        self.send_compaction(true, CallKind::Change).await
    }

    /// Like [`Self::delete`], but the tenant cannot be restored. It may be deleted already.
    pub async fn delete_and_purge(&self) -> Result<Position, Error> {
        let parameters = vec![("purge", true.to_string())];
        self.send_for_position(Call { parameters, ..self.create_call(Method::DELETE, &[]) }).await
    }

    /// Returns the incarnation that [`Self::purge_incarnation`] needs, or `None` if the name has
    /// neither a tenant nor a history. For `lantern restore --replace`.
    #[doc(hidden)]
    pub async fn find_purgeable_incarnation(&self) -> Result<Option<Epoch>, Error> {
        let generation = match self.send(Method::GET, &["generation"]).await {
            Err(Error::Api(error)) if error.code == ErrorCode::TenantNotFound => {
                error.find_retained_generation()
            }
            result => Some(result?),
        };
        Ok(generation.map(|generation| generation.incarnation))
    }

    /// Deletes the tenant with its history if it has `incarnation`. For `lantern restore --replace`.
    #[doc(hidden)]
    pub async fn purge_incarnation(&self, incarnation: Epoch) -> Result<(), Error> {
        let parameters = vec![("purge", true.to_string())];
        let mut call = Call { parameters, ..self.create_call(Method::DELETE, &[]) };
        call.conditions.incarnation = Some(incarnation);
        let deadline = Instant::now() + self.client.get_options().maintenance_timeout;
        self.client.send_attempts::<PositionResponse>(&mut call, deadline).await.map(drop)
    }

    fn create_restore_call<'a>(
        &'a self,
        route: &'a str,
        request_id: &'a str,
        request: &impl serde::Serialize,
    ) -> Call<'a> {
        let (body, kind) = (encode_body(request), CallKind::Restore(request_id));
        Call { body, kind, ..self.create_maintenance_call(route) }
    }
}
