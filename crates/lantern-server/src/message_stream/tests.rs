//! A client and a server whose bodies are connected directly. Virtual time passes only when all tasks wait.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::body::Body;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all};
use lantern_node::TransportError;
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryLedger, MemoryUse, TenantKey};
use proptest::prelude::*;
use tokio::{
    sync::mpsc,
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    frames::{Frame, FrameDecoder, FrameKind},
    *,
};

const SECOND: Duration = Duration::from_secs(1);

struct TestStream {
    client: Arc<StreamClient>,
    ledger: MemoryLedger,
    shutdown: CancellationToken,
    /// Gets each message whose handler has slept to its end.
    completions: mpsc::UnboundedReceiver<Bytes>,
    chunk_count: Arc<AtomicUsize>,
    receiver: JoinHandle<()>,
}

/// The handler of this message sleeps for `seconds`, and replies with `length` bytes of that value.
fn create_message(seconds: u8, length: u32) -> Bytes {
    [&[seconds][..], &length.to_le_bytes()].concat().into()
}

fn open_stream() -> TestStream {
    let (client, ledger) = (Arc::new(StreamClient::default()), MemoryLedger::new(16 << 20));
    let (shutdown, chunk_count) = (CancellationToken::new(), Arc::new(AtomicUsize::new(0)));
    let count_chunks = |body: Body| {
        let chunk_count = chunk_count.clone();
        let chunks = body.into_data_stream();
        Body::from_stream(chunks.inspect(move |_| _ = chunk_count.fetch_add(1, Relaxed)))
    };
    let (sender, completions) = mpsc::unbounded_channel();
    let handle_message = move |message: Bytes| {
        let sender = sender.clone();
        async move {
            let length = u32::from_le_bytes(message[1..].try_into().expect("expected by the test"));
            sleep(u32::from(message[0]) * SECOND).await;
            sender.send(message.clone()).unwrap();
            vec![message[0]; length as usize].into()
        }
    };
    let (request, signal) = (count_chunks(client.create_request_body()), shutdown.clone());
    let response = serve_stream(
        &Runtime::from_current(),
        &ledger,
        request,
        signal.cancelled_owned(),
        handle_message,
    );
    let (response, task_client) = (count_chunks(response), client.clone());
    let receiver = tokio::spawn(async move { task_client.receive_replies(response).await });
    TestStream { client, ledger, shutdown, completions, chunk_count, receiver }
}

#[lantern_virtual_time::test]
async fn concurrent_messages_share_chunks_and_none_waits_for_a_slower_one() {
    let stream = open_stream();
    let start_time = tokio::time::Instant::now();
    let send_message = async |index: u8| {
        let seconds = 2 - index % 2;
        let reply = stream.client.send_message(create_message(seconds, index.into())).await;
        assert_eq!(reply.unwrap(), vec![seconds; index.into()]);
        assert_eq!(start_time.elapsed(), u32::from(seconds) * SECOND);
    };
    join_all((0..30).map(send_message)).await;
    assert_eq!(stream.chunk_count.load(Relaxed), 3);
    assert_eq!(stream.ledger.get_total_bytes(), 0);
}

#[lantern_virtual_time::test]
async fn large_reply_is_reserved_and_its_refusal_leaves_the_stream_usable() {
    let stream = open_stream();
    let account = stream.ledger.open_account(TenantKey::from_name("tenant"), MemoryUse::Request);
    let large = account.clone().attach_to(stream.client.send_message(create_message(1, 3 << 20)));
    assert!(large.await.unwrap() == vec![1; 3 << 20]);
    assert_eq!(stream.ledger.get_total_bytes(), 3 << 20);

    let result = account.attach_to(stream.client.send_message(create_message(1, 8 << 20))).await;
    assert!(matches!(result, Err(TransportError::MemoryRefused { is_processed: true, .. })));
    assert_eq!(stream.client.send_message(create_message(1, 2)).await.unwrap(), vec![1; 2]);
    assert_eq!(stream.ledger.get_total_bytes(), 0);
}

#[lantern_virtual_time::test]
async fn small_reply_precedes_the_rest_of_an_earlier_large_one() {
    let mut request = Vec::new();
    for (id, length) in [(1, 3 << 20), (2, 7)] {
        let payload = create_message(0, length);
        Frame { payload, ..Frame::new(FrameKind::Message, id) }.append_to(&mut request);
    }
    let request = futures::stream::iter([Ok::<_, std::io::Error>(request)]);
    let handle_message = async |message: Bytes| {
        vec![0; u32::from_le_bytes(message[1..].try_into().unwrap()) as usize].into()
    };
    let response = serve_stream(
        &Runtime::from_current(),
        &MemoryLedger::new(16 << 20),
        Body::from_stream(request.chain(futures::stream::pending())),
        std::future::pending(),
        handle_message,
    );
    sleep(SECOND).await;
    let mut chunk = response.into_data_stream().next().await.unwrap().unwrap();
    let frames = std::iter::from_fn(|| FrameDecoder::default().decode_frame(&mut chunk).unwrap());
    assert_eq!(Vec::from_iter(frames.map(|frame| frame.id)), [1, 2, 1]);
}

/// Returns the response to one message with a reply of 8 MiB, on a stream whose request stays open.
fn request_large_reply(ledger: &MemoryLedger) -> Body {
    let mut request = Vec::new();
    Frame::new(FrameKind::Message, 1).append_to(&mut request);
    let request = futures::stream::iter([Ok::<_, std::io::Error>(request)]);
    let handle_message = async |_| {
        sleep(100 * SECOND).await;
        vec![0; 8 << 20].into()
    };
    let request = Body::from_stream(request.chain(futures::stream::pending()));
    serve_stream(&Runtime::from_current(), ledger, request, std::future::pending(), handle_message)
}

#[lantern_virtual_time::test]
async fn unread_replies_are_freed_after_the_stall_timeout_and_end_the_stream() {
    let ledger = MemoryLedger::new(16 << 20);
    let response = request_large_reply(&ledger);
    sleep(129 * SECOND).await;
    assert_eq!(ledger.get_total_bytes(), 8 << 20);
    sleep(2 * SECOND).await;
    assert_eq!(ledger.get_total_bytes(), 0);
    assert!(response.into_data_stream().next().await.is_none());
}

#[lantern_virtual_time::test]
async fn slow_reader_gets_the_whole_reply_and_keeps_its_idle_stream() {
    let ledger = MemoryLedger::new(16 << 20);
    let (mut chunks, mut byte_count) = (request_large_reply(&ledger).into_data_stream(), 0);
    while byte_count < 8 << 20 {
        byte_count += chunks.next().await.unwrap().unwrap().len();
        sleep(29 * SECOND).await;
    }
    assert!(timeout(100 * SECOND, chunks.next()).await.is_err());
}

#[lantern_virtual_time::test]
async fn cancelled_message_is_dropped_and_a_panic_fails_only_its_own() {
    let mut stream = open_stream();
    assert!(stream.client.send_message(create_message(0, 1)).now_or_never().is_none());
    assert!(timeout(SECOND, stream.client.send_message(create_message(2, 2))).await.is_err());
    let (panic_result, result) = tokio::join!(
        stream.client.send_message(Bytes::from_static(b"x")),
        stream.client.send_message(create_message(5, 3))
    );
    assert!(matches!(panic_result, Err(TransportError::Unknown(_))));
    assert_eq!(result.unwrap(), vec![5; 3]);
    assert_eq!(stream.completions.try_recv(), Ok(create_message(5, 3)));
    assert!(stream.completions.is_empty());
}

#[lantern_virtual_time::test]
async fn shutdown_answers_accepted_messages_and_reports_the_others_as_not_sent() {
    let mut stream = open_stream();
    let send_late_message = async {
        sleep(SECOND).await;
        stream.shutdown.cancel();
        stream.client.send_message(create_message(0, 2)).await
    };
    let (result, late_result) =
        tokio::join!(stream.client.send_message(create_message(5, 1)), send_late_message);
    assert_eq!(result.unwrap(), vec![5]);
    assert!(matches!(late_result, Err(TransportError::NotSent(_))));
    assert!(stream.client.is_closed());
    stream.receiver.await.unwrap();
    assert_eq!(stream.completions.recv().await, Some(create_message(5, 1)));
    assert_eq!(stream.completions.recv().await, None);
}

#[lantern_virtual_time::test]
async fn broken_stream_leaves_only_sent_messages_unknown_and_cancels_their_handlers() {
    let mut stream = open_stream();
    let break_stream = async {
        sleep(SECOND).await;
        let mut unsent = Box::pin(stream.client.send_message(create_message(0, 2)));
        assert!(unsent.as_mut().now_or_never().is_none());
        stream.receiver.abort();
        stream.client.close_stream("reset".to_owned());
        unsent.await
    };
    let results = tokio::join!(stream.client.send_message(create_message(5, 1)), break_stream);
    let reason = || "reset".to_owned();
    assert_eq!(
        results,
        (Err(TransportError::Unknown(reason())), Err(TransportError::NotSent(reason())))
    );
    assert_eq!(
        stream.client.send_message(Bytes::new()).await,
        Err(TransportError::NotSent(reason()))
    );
    assert_eq!(stream.completions.recv().await, None);
}

proptest! {
    #[test]
    fn frames_round_trip_in_chunks_of_any_size(contents: Vec<(u64, u64, Vec<u8>)>, chunk_bytes in 1..300usize) {
        let frames = Vec::from_iter(contents.into_iter().map(|(id, argument, payload)| {
            Frame { kind: FrameKind::Reply, id, argument, payload: payload.into() }
        }));
        let mut body = Vec::new();
        frames.iter().for_each(|frame| frame.append_to(&mut body));
        let (mut decoder, mut decoded_frames) = (FrameDecoder::default(), Vec::new());
        for mut chunk in body.chunks(chunk_bytes).map(Bytes::copy_from_slice) {
            decoded_frames.extend(std::iter::from_fn(|| decoder.decode_frame(&mut chunk).unwrap()));
            prop_assert!(chunk.is_empty());
        }
        prop_assert_eq!(decoded_frames, frames);
        prop_assert!(decoder.decode_frame(&mut vec![0xff; 21].into()).is_err());
    }
}
