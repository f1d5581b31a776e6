//! The owner's side of the session that one query has on one holder of one shard.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_query::{PhaseForm, PhaseMessage};
use lantern_scheduler::{TaskSize, WorkContext};
use lantern_snapshot::{SentValues, ShardState, Snapshot};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use super::{SessionId, ShardRefusal, ShardRequest, link::HolderLink};

/// The other holder would have to repeat the work of the session. So a phase is not hedged before it
/// has lasted this many times the CPU time of that work.
const HEDGE_CPU_TIME_FACTOR: u32 = 4;

/// How much of the snapshot and of the filters a request includes.
#[derive(Clone, Copy, PartialEq)]
enum RequestForm {
    /// It omits what the holder has got with the earlier phases of this query.
    Repeated,
    /// It omits the values of the snapshot that the holder has got with earlier queries.
    Difference,
    Complete,
}

pub(super) struct HolderSession {
    pub link: Arc<HolderLink>,
    /// It is `None` for a short query, which only fetches rows.
    id: Option<SessionId>,
    /// The snapshot in [`RequestForm::Difference`]. Computing it reads all dead rows that have changed.
    description: OnceCell<(ShardState, SentValues)>,
    has_reply: AtomicBool,
}

impl HolderSession {
    pub fn new(link: Arc<HolderLink>, size: TaskSize) -> Self {
        let id = (size != TaskSize::Short).then(|| link.context.runtime.random_u128());
        Self { link, id, description: OnceCell::new(), has_reply: false.into() }
    }

    /// Returns the holder's reply to `message`. Every call must get the same `snapshot`, which has the
    /// shard's parts.
    pub async fn send_phase(
        &self,
        snapshot: &Snapshot,
        message: PhaseMessage<'_>,
        is_admitted: bool,
    ) -> Result<Bytes, ShardRefusal> {
        let forms = [RequestForm::Repeated, RequestForm::Difference, RequestForm::Complete];
        for form in forms.into_iter().skip(usize::from(!self.has_reply.load(Relaxed))) {
            match self.send_request(snapshot, message, is_admitted, form).await {
                Err(ShardRefusal::IncompleteState) => {}
                Err(ShardRefusal::Failed) => break,
                result => return result,
            }
        }
        self.link.suspend_requests();
        Err(ShardRefusal::Failed)
    }

    async fn send_request(
        &self,
        snapshot: &Snapshot,
        message: PhaseMessage<'_>,
        is_admitted: bool,
        form: RequestForm,
    ) -> Result<Bytes, ShardRefusal> {
        let link = &self.link;
        let describe_snapshot = async |is_complete| {
            let description = link.encoder.describe_snapshot(snapshot, is_complete).await;
            description.map_err(|_| ShardRefusal::Failed)
        };
        let (state, values) = self.description.get_or_try_init(|| describe_snapshot(false)).await?;
        let state = match form {
            RequestForm::Repeated => state.omit_values(),
            RequestForm::Difference => state.clone(),
            RequestForm::Complete => describe_snapshot(true).await?.0,
        };
        let phase_form = match form == RequestForm::Repeated && link.has_sessions() {
            true => PhaseForm::Abbreviated,
            false => PhaseForm::Complete,
        };
        let body = message.encode_request(phase_form).await?;
        let deadline = WorkContext::get_current().deadline.unwrap_or(Duration::MAX);
        let request = ShardRequest {
            tenant: link.tenant.clone(),
            state,
            timeout: deadline.saturating_sub(link.context.runtime.now()),
            is_admitted,
            session_id: self.id,
            is_short: self.id.is_none(),
        };
        let reply = link.send_request(request, body).await?;
        if !self.has_reply.swap(true, Relaxed) {
            link.encoder.record_acknowledgement(values.clone());
        }
        Ok(reply)
    }

    /// Waits until a phase that starts now should also go to the other holder.
    pub async fn wait_until_stalled(&self) {
        let fetch_cpu_time = async || {
            self.link.fetch_session_cpu_time(self.id.filter(|_| self.link.has_sessions())?).await
        };
        wait_for_stall(self.link.get_hedge_delay(), fetch_cpu_time).await;
    }
}

impl Drop for HolderSession {
    fn drop(&mut self) {
        if let Some(id) = self.id
            && self.description.initialized()
            && self.link.has_sessions()
        {
            self.link.close_session(id);
        }
    }
}

/// Returns after the first multiple of `hedge_delay` in which the holder has not reported enough CPU time.
async fn wait_for_stall<F>(hedge_delay: Duration, fetch_cpu_time: impl Fn() -> F)
where
    F: Future<Output = Option<Duration>>,
{
    let start_time = Instant::now();
    loop {
        sleep(hedge_delay / 2).await;
        let phase_duration = start_time.elapsed();
        let (cpu_time, ()) =
            tokio::join!(timeout(hedge_delay / 2, fetch_cpu_time()), sleep(hedge_delay / 2));
        if HEDGE_CPU_TIME_FACTOR * cpu_time.ok().flatten().unwrap_or_default() <= phase_duration {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[lantern_virtual_time::test]
    async fn phase_is_hedged_only_once_its_holder_stops_computing_or_answering() {
        // Each case has the holder's CPU time, the time of its last answer and that of the hedge.
        for (cpu_ms, last_answer_ms, expected_ms) in
            [(0, 9000, 100), (9000, 0, 100), (9000, 2000, 2100), (1000, 9000, 4100)]
        {
            let start_time = Instant::now();
            let fetch_cpu_time = || async move {
                if start_time.elapsed() > Duration::from_millis(last_answer_ms) {
                    std::future::pending::<()>().await;
                }
                Some(start_time.elapsed().min(Duration::from_millis(cpu_ms)))
            };
            wait_for_stall(Duration::from_millis(100), fetch_cpu_time).await;
            assert_eq!(start_time.elapsed(), Duration::from_millis(expected_ms));
        }
    }
}
