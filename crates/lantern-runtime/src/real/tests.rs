//! Tests of the production executors, on real threads.

use std::{
    collections::HashSet,
    panic::AssertUnwindSafe,
    sync::{
        Arc, Barrier,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use futures::{FutureExt, future::join_all};
use tokio::sync::oneshot;

use super::*;
use crate::{hand_over_thread, yield_to_woken_task};

const POOLS: [Pool; 3] = [Pool::Io, Pool::Write, Pool::Compute];

/// Starts pools with 3 I/O threads and 6 threads in each of the others.
fn run_test<F: Future>(test: impl FnOnce(Runtime) -> F) -> F::Output {
    let pools = ThreadPools::start(4).unwrap();
    pools.run_to_completion(test(pools.get_runtime()))
}

/// Returns once every thread of `pool` has started and has run one task.
async fn occupy_all_threads(runtime: &Runtime, pool: Pool) {
    let barrier = Arc::new(Barrier::new(runtime.get_thread_count(pool)));
    let spawn_task = |barrier: Arc<Barrier>| runtime.spawn_on(pool, async move { barrier.wait() });
    join_all(vec![barrier; runtime.get_thread_count(pool)].into_iter().map(spawn_task)).await;
}

#[test]
fn tasks_that_a_running_task_spawns_get_all_other_threads() {
    run_test(async |runtime| {
        let task_runtime = runtime.clone();
        let spawn_tasks = async move { occupy_all_threads(&task_runtime, Pool::Compute).await };
        runtime.spawn_on(Pool::Compute, spawn_tasks).await;
    });
}

#[test]
fn task_that_is_woken_during_a_long_poll_does_not_wait_for_it() {
    run_test(async |runtime| {
        let task_runtime = runtime.clone();
        let block_on_child = async move {
            let (sender, receiver) = mpsc::channel();
            task_runtime.spawn_on(Pool::Compute, async move { sender.send(7) });
            receiver.recv().unwrap()
        };
        assert_eq!(runtime.spawn_on(Pool::Compute, block_on_child).await, 7);
    });
}

#[test]
fn yielding_task_wakes_no_other_thread() {
    run_test(async |runtime| {
        occupy_all_threads(&runtime, Pool::Compute).await;
        let task = runtime.spawn_on(Pool::Compute, async {
            let (mut thread_id, mut switch_count) = (thread::current().id(), 0);
            for _ in 0..100_000 {
                yield_to_woken_task().await;
                let previous_id = std::mem::replace(&mut thread_id, thread::current().id());
                switch_count += usize::from(previous_id != thread_id);
            }
            switch_count
        });
        // Each of the other threads may find the task once, before it parks.
        assert!(task.await < runtime.get_thread_count(Pool::Compute));
    });
}

#[test]
fn task_that_hands_over_its_thread_and_yields_still_gets_a_thread() {
    run_test(async |runtime| {
        let (task_runtime, (sender, receiver)) = (runtime.clone(), mpsc::channel());
        let task = runtime.spawn_on(Pool::Compute, async move {
            let block_on_parent = async move { receiver.recv().unwrap() };
            let child = hand_over_thread(|| task_runtime.spawn_on(Pool::Compute, block_on_parent));
            yield_to_woken_task().await;
            sender.send(7).unwrap();
            child.await
        });
        assert_eq!(task.await, 7);
    });
}

#[test]
fn deferred_call_follows_the_poll_on_its_thread() {
    run_test(async |runtime| {
        let (task_runtime, (sender, receiver)) = (runtime.clone(), mpsc::channel());
        runtime.spawn_on(Pool::Compute, async move {
            let later_sender = sender.clone();
            task_runtime.call_after_poll(|| panic!("expected by the test"));
            task_runtime
                .call_after_poll(move || _ = later_sender.send((2, thread::current().id())));
            sender.send((1, thread::current().id())).unwrap();
        });
        let events = Vec::from_iter(receiver);
        assert_eq!(events, [(1, events[0].1), (2, events[0].1)]);
    });
}

#[test]
fn timers_and_tokio_tasks_of_a_low_priority_pool_belong_to_an_io_thread() {
    run_test(async |runtime| {
        for pool in POOLS {
            let task = runtime.spawn_on(pool, async {
                tokio::time::sleep(Duration::from_millis(1)).await;
                tokio::spawn(async { thread::current().name().map(str::to_owned) }).await
            });
            assert_eq!(task.await.unwrap().as_deref(), Some("io"), "{pool:?}");
        }
    });
}

#[test]
fn io_backlog_reaches_every_thread_and_counts_as_saturation() {
    run_test(async |runtime| {
        let (is_done, (sender, receiver)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
        let spawn_task = |_| {
            let (is_done, sender) = (is_done.clone(), sender.clone());
            runtime.spawn(async move {
                while !is_done.load(Relaxed) {
                    thread::sleep(Duration::from_micros(50));
                    sender.send(thread::current().id()).unwrap();
                    yield_to_woken_task().await;
                }
            })
        };
        let tasks = Vec::from_iter((0..16).map(spawn_task));
        let mut thread_ids = HashSet::new();
        while thread_ids.len() < runtime.get_thread_count(Pool::Io) {
            thread_ids.insert(receiver.recv().unwrap());
        }
        // Timers fire although no thread runs out of tasks.
        tokio::time::sleep(Duration::from_millis(5)).await;
        receiver.iter().take(1000).for_each(drop);
        assert_eq!(runtime.count_backlogged_io_threads(), runtime.get_thread_count(Pool::Io));
        is_done.store(true, Relaxed);
        join_all(tasks).await;
        while runtime.count_backlogged_io_threads() > 0 {
            thread::yield_now();
        }
    });
}

#[test]
fn no_wakeup_between_pools_is_lost() {
    run_test(async |runtime| {
        let run_chain = |chain_index: usize| {
            let task_runtime = runtime.clone();
            runtime.spawn_on(POOLS[chain_index % 3], async move {
                let mut sum = 0;
                for index in 0..3000 {
                    sum += task_runtime.spawn_on(POOLS[index % 3], async move { index }).await;
                }
                sum
            })
        };
        assert_eq!(join_all((0..6).map(run_chain)).await, [2999 * 3000 / 2; 6]);
    });
}

#[test]
fn dropped_handle_detaches_a_task_and_abort_cancels_it_and_a_panic_reaches_the_handle() {
    run_test(async |runtime| {
        for pool in POOLS {
            for is_aborted in [false, true] {
                let (start_sender, start_receiver) = oneshot::channel();
                let (sender, receiver) = oneshot::channel();
                let task = runtime.spawn_on(pool, async { sender.send(start_receiver.await) });
                if is_aborted {
                    task.abort();
                    assert!(receiver.await.is_err());
                } else {
                    drop(task);
                    start_sender.send(7).unwrap();
                    assert_eq!(receiver.await, Ok(Ok(7)));
                }
            }
            let task = runtime.spawn_on(pool, async { panic!("expected by the test") });
            assert!(AssertUnwindSafe(task).catch_unwind().await.is_err());
            assert_eq!(runtime.spawn_on(pool, async { 7 }).await, 7);
        }
    });
}
