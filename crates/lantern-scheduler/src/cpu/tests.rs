//! A simulated process has two cores, and each poll takes one millisecond of virtual time.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use lantern_runtime::SimulatedProcess;
use tokio::time::{Instant, sleep};

use super::*;
use crate::{CriticalSection, TenantKey, yield_if_due};

const POLL_TIME: Duration = Duration::from_millis(1);

fn create_scheduler() -> CpuScheduler {
    let process = SimulatedProcess::new(1);
    process.set_poll_time(POLL_TIME);
    CpuScheduler::new(process.get_runtime())
}

fn create_context(class: Class, tenant_index: usize) -> WorkContext {
    WorkContext::new(class, TenantKey::from_name(&tenant_index.to_string()))
}

async fn consume_polls(poll_count: u32) {
    for _ in 1..poll_count {
        yield_if_due().await;
    }
}

/// The task returns its latency in milliseconds.
fn spawn_polls(
    cpu: &CpuScheduler,
    context: WorkContext,
    size: TaskSize,
    poll_count: u32,
) -> Task<u128> {
    let start_time = Instant::now();
    cpu.spawn(context, size, async move {
        consume_polls(poll_count).await;
        assert_eq!(WorkContext::get_current(), context);
        start_time.elapsed().as_millis()
    })
}

async fn spawn_backlog(
    cpu: &CpuScheduler,
    class: Class,
    size: TaskSize,
    tenant_count: usize,
) -> Vec<Task<u128>> {
    let spawn_task =
        |index| spawn_polls(cpu, create_context(class, index % tenant_count), size, 1000);
    let tasks = (0..100).map(spawn_task).collect();
    sleep(100 * POLL_TIME).await;
    tasks
}

#[lantern_virtual_time::test]
async fn backlog_delays_neither_a_neighbour_nor_a_short_task_of_its_tenant() {
    let cpu = create_scheduler();
    spawn_backlog(&cpu, Class::Query, TaskSize::Unbounded, 1).await;
    assert_eq!(
        spawn_polls(&cpu, create_context(Class::Query, 1), TaskSize::Unbounded, 10).await,
        10
    );
    assert_eq!(spawn_polls(&cpu, create_context(Class::Query, 0), TaskSize::Short, 1).await, 1);
}

#[lantern_virtual_time::test]
async fn tasks_of_a_tenant_finish_in_order_on_all_cores() {
    let (cpu, context) = (create_scheduler(), create_context(Class::Query, 0));
    let latencies = join_all((0..6).map(|_| spawn_polls(&cpu, context, TaskSize::Unbounded, 10)));
    assert_eq!(latencies.await, [10, 10, 20, 20, 30, 30]);
}

#[lantern_virtual_time::test]
async fn merge_keeps_a_fifth_of_the_pool_against_bulk_commits_and_against_queries() {
    for (class, size) in [(Class::Commit, TaskSize::Bulk), (Class::Query, TaskSize::Unbounded)] {
        let cpu = create_scheduler();
        spawn_backlog(&cpu, class, size, 50).await;
        spawn_backlog(&cpu, Class::Checkpoint, TaskSize::Unbounded, 50).await;
        let latency =
            spawn_polls(&cpu, create_context(Class::Merge, 0), TaskSize::Unbounded, 400).await;
        // Queries also use the third thread, which adds to the pool.
        let expected_range = if class == Class::Query { 630..1050 } else { 950..1050 };
        assert!(expected_range.contains(&latency), "{latency}");
    }
}

#[lantern_virtual_time::test]
async fn merges_use_all_cores_only_without_queries() {
    for (query_poll_count, expected_range) in [(1, 95..105), (1000, 190..210)] {
        let cpu = create_scheduler();
        spawn_polls(&cpu, create_context(Class::Query, 0), TaskSize::Unbounded, query_poll_count);
        let spawn_merge = |index| {
            spawn_polls(&cpu, create_context(Class::Merge, index), TaskSize::Unbounded, 100)
        };
        let latency = join_all([1, 2].map(spawn_merge)).await.into_iter().max().unwrap();
        assert!(
            expected_range.contains(&latency),
            "query_poll_count={query_poll_count}: {latency}"
        );
    }
}

#[lantern_virtual_time::test]
async fn critical_section_is_not_queued_but_is_charged() {
    let cpu = create_scheduler();
    spawn_backlog(&cpu, Class::Query, TaskSize::Unbounded, 30).await;
    let task = cpu.spawn(create_context(Class::Query, 99), TaskSize::Unbounded, async {
        let (section, start_time) = (CriticalSection::enter(), Instant::now());
        consume_polls(21).await;
        let section_time = start_time.elapsed();
        drop(section);
        yield_if_due().await;
        (section_time, start_time.elapsed())
    });
    let (section_time, total_time) = task.await;
    assert_eq!(section_time, 20 * POLL_TIME);
    assert!(total_time > 200 * POLL_TIME, "{total_time:?}");
}

#[lantern_virtual_time::test]
async fn cancelled_and_panicking_tasks_release_their_threads() {
    let (cpu, context) = (create_scheduler(), create_context(Class::Query, 0));
    spawn_backlog(&cpu, Class::Query, TaskSize::Unbounded, 5)
        .await
        .into_iter()
        .for_each(Task::abort);
    cpu.spawn(context, TaskSize::Unbounded, async { panic!("expected by the test") });
    sleep(5 * POLL_TIME).await;
    assert_eq!(cpu.get_usage()[Class::Query as usize].queue_length, 0);
    let latencies = join_all((0..2).map(|_| spawn_polls(&cpu, context, TaskSize::Unbounded, 10)));
    assert_eq!(latencies.await, [10, 10]);
}

#[lantern_virtual_time::test]
async fn burst_is_admitted_and_overload_is_refused_at_full_goodput() {
    let (cpu, context) = (create_scheduler(), create_context(Class::Query, 0));
    // The capacity is 500 tasks a second, and 1,000 are offered.
    let mut tasks = Vec::new();
    for _ in 0..10_000 {
        let is_admitted = cpu.admit_task(context, TaskSize::Unbounded);
        tasks.push(is_admitted.then(|| spawn_polls(&cpu, context, TaskSize::Unbounded, 4)));
        assert!(cpu.admit_task(context, TaskSize::Short));
        assert!(cpu.admit_task(create_context(Class::Query, 1), TaskSize::Unbounded));
        sleep(POLL_TIME).await;
    }
    assert!(tasks[..1000].iter().all(Option::is_some));
    let latencies = join_all(tasks.drain(5000..).flatten()).await;
    assert!((2475..=2525).contains(&latencies.len()), "{}", latencies.len());
    assert!(latencies.iter().all(|latency| *latency < 270), "{latencies:?}");
}

#[lantern_virtual_time::test]
async fn immediate_retries_of_refusals_do_not_lower_goodput() {
    let (cpu, context) = (create_scheduler(), create_context(Class::Commit, 0));
    // The capacity is 500 tasks a second. From the first refusal on, 50,000 are offered.
    let (mut is_retrying, mut admitted_counts) = (false, [0; 10]);
    for millisecond in 0..10_000 {
        let attempt_count = if is_retrying { 50 } else { 1 };
        for _ in 0..attempt_count {
            if cpu.admit_task(context, TaskSize::Unbounded) {
                spawn_polls(&cpu, context, TaskSize::Unbounded, 4);
                admitted_counts[millisecond / 1000] += 1;
            } else {
                is_retrying = true;
            }
        }
        sleep(POLL_TIME).await;
    }
    assert!(
        admitted_counts[4..].iter().all(|count| (490..=510).contains(count)),
        "{admitted_counts:?}"
    );
}

/// Five refusals cost as much as one commit, on an I/O thread that the scheduler cannot delay.
#[lantern_virtual_time::test]
async fn commits_get_all_cpu_time_that_the_retries_of_refusals_leave() {
    // The capacity is 500 commits a second. Of 1,000 offered, 375 and the refusals of the others
    // fill both cores. From 1,500 on, the I/O thread is saturated and one core is left.
    for (offered_rate, min_goodput) in [(1000, 370), (2500, 245), (50_000, 245)] {
        let (cpu, context) = (create_scheduler(), create_context(Class::Commit, 0));
        let (mut io_backlog, mut tasks) = (Duration::ZERO, Vec::new());
        for millisecond in 0..10_000 {
            // Retries begin once the first second's burst has been admitted.
            let rate = if millisecond < 1100 { 1000 } else { offered_rate };
            for _ in rate * millisecond / 1000..rate * (millisecond + 1) / 1000 {
                let is_admitted = cpu.admit_task(context, TaskSize::Unbounded);
                tasks.push(is_admitted.then(|| spawn_polls(&cpu, context, TaskSize::Unbounded, 4)));
                io_backlog += u32::from(!is_admitted) * 4 * POLL_TIME / 5;
            }
            if let Some(remainder) = io_backlog.checked_sub(POLL_TIME) {
                io_backlog = remainder;
                spawn_polls(&cpu, create_context(Class::Log, 0), TaskSize::Short, 1);
            }
            sleep(POLL_TIME).await;
        }
        let latencies = join_all(tasks.drain(tasks.len() - 5 * offered_rate..).flatten()).await;
        let goodput = latencies.len() / 5;
        assert!((min_goodput..min_goodput + 10).contains(&goodput), "{goodput} of {offered_rate}");
        assert!(latencies.iter().all(|latency| *latency < 270), "{latencies:?}");
    }
}

#[lantern_virtual_time::test]
async fn bulk_tasks_leave_a_thread_to_a_small_commit() {
    let cpu = create_scheduler();
    spawn_backlog(&cpu, Class::Commit, TaskSize::Bulk, 5).await;
    let task = spawn_polls(&cpu, create_context(Class::Commit, 0), TaskSize::Short, 1);
    // Two of the 100 bulk tasks run, and so does the small one.
    assert_eq!(cpu.get_usage()[Class::Commit as usize].queue_length, 98);
    assert_eq!(task.await, 1);
}

#[lantern_virtual_time::test]
async fn queries_get_only_a_quarter_of_the_cores_that_the_io_threads_need() {
    let process = SimulatedProcess::new(1);
    process.set_poll_time(POLL_TIME);
    let cpu = CpuScheduler::new(process.get_runtime());
    let get_query_time = || cpu.get_usage()[Class::Query as usize].cpu_time;
    spawn_backlog(&cpu, Class::Query, TaskSize::Unbounded, 10).await;
    // Without a backlog, queries also use the third thread.
    for (io_thread_count, expected_range) in [(2, 0.48..0.52), (0, 2.95..3.05), (2, 0.48..0.52)] {
        process.set_backlogged_io_thread_count(io_thread_count);
        let start_time = get_query_time();
        sleep(400 * POLL_TIME).await;
        let core_count = (get_query_time() - start_time).div_duration_f64(400 * POLL_TIME);
        assert!(expected_range.contains(&core_count), "{core_count} beside {io_thread_count}");
    }
}

#[lantern_virtual_time::test]
async fn queries_keep_a_quarter_of_the_cores_beside_exclusive_checkpoints() {
    let cpu = create_scheduler();
    cpu.set_checkpoint_priority(CheckpointPriority::Exclusive);
    let get_query_time = || cpu.get_usage()[Class::Query as usize].cpu_time;
    spawn_backlog(&cpu, Class::Checkpoint, TaskSize::Unbounded, 10).await;
    spawn_backlog(&cpu, Class::Query, TaskSize::Unbounded, 10).await;
    let start_time = get_query_time();
    sleep(2000 * POLL_TIME).await;
    let core_count = (get_query_time() - start_time).div_duration_f64(2000 * POLL_TIME);
    assert!((0.48..0.52).contains(&core_count), "{core_count}");
    assert!(!cpu.admit_task(create_context(Class::Query, 0), TaskSize::Unbounded));
    assert!(cpu.admit_task(create_context(Class::Query, 10), TaskSize::Unbounded));
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: merges pause while commits are at risk")]
async fn merges_keep_a_fifth_of_the_cores_beside_exclusive_checkpoints() {
    let cpu = create_scheduler();
    cpu.set_checkpoint_priority(CheckpointPriority::Exclusive);
    let get_merge_time = || cpu.get_usage()[Class::Merge as usize].cpu_time;
    for class in [Class::Checkpoint, Class::Query, Class::Merge] {
        spawn_backlog(&cpu, class, TaskSize::Unbounded, 10).await;
    }
    let start_time = get_merge_time();
    sleep(2000 * POLL_TIME).await;
    let core_count = (get_merge_time() - start_time).div_duration_f64(2000 * POLL_TIME);
    assert!(core_count > 0.38, "known issue: merges pause while commits are at risk: {core_count}");
}

#[lantern_virtual_time::test]
async fn backlog_of_the_io_threads_does_not_delay_checkpoints() {
    let process = SimulatedProcess::new(1);
    process.set_poll_time(POLL_TIME);
    process.set_backlogged_io_thread_count(2);
    let (cpu, context) =
        (CpuScheduler::new(process.get_runtime()), create_context(Class::Checkpoint, 0));
    let latencies = join_all((0..2).map(|_| spawn_polls(&cpu, context, TaskSize::Unbounded, 10)));
    assert_eq!(latencies.await, [10, 10]);
}

#[test]
fn work_outside_the_queue_is_charged_to_its_tenant_and_class() {
    let executor = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _guard = executor.enter();
    let (cpu, context) = (create_scheduler(), create_context(Class::Query, 0));
    cpu.charge_cpu_time(context, POLL_TIME);
    assert_eq!(cpu.get_usage()[Class::Query as usize].cpu_time, POLL_TIME);
    assert_eq!(cpu.take_cpu_times()[&context.tenant][Class::Query as usize], POLL_TIME);
}

/// `join_all` polls few futures in a fixed order, and many in a rotating one.
#[lantern_virtual_time::test]
async fn joined_futures_share_one_slice_and_none_starves() {
    for future_count in [2, 4, 30, 32, 33] {
        let process = SimulatedProcess::new(1);
        process.set_poll_clock(|| Duration::from_millis(lantern_threshold::get_step_count()));
        let run_loop = || async {
            let mut first_step_count = None;
            yield_if_due().await;
            for _ in 0..100 {
                lantern_threshold::record_steps(1);
                yield_if_due().await;
                first_step_count.get_or_insert_with(lantern_threshold::get_step_count);
            }
            (first_step_count.unwrap(), lantern_threshold::get_step_count())
        };
        let loops = join_all((0..future_count).map(|_| run_loop()));
        let cpu = CpuScheduler::new(process.get_runtime());
        let times = cpu.spawn(create_context(Class::Query, 0), TaskSize::Unbounded, loops).await;
        let (start_times, end_times): (Vec<_>, Vec<_>) = times.into_iter().unzip();
        assert!(start_times.iter().max() < end_times.iter().min(), "{future_count} futures");
        assert!(process.take_longest_poll() <= Duration::from_millis(2), "{future_count} futures");
    }
}

/// `now_or_never` polls with a no-op waker, so the yield within it does not wake the task.
#[lantern_virtual_time::test]
async fn task_whose_yield_has_not_woken_it_holds_no_thread_while_it_waits() {
    let cpu = create_scheduler();
    let spawn_waiter = |tenant_index| {
        cpu.spawn(create_context(Class::Query, tenant_index), TaskSize::Unbounded, async {
            assert_eq!(yield_if_due().now_or_never(), None);
            sleep(Duration::from_secs(60)).await;
        })
    };
    let _waiters = Vec::from_iter((0..8).map(spawn_waiter));
    sleep(100 * POLL_TIME).await;
    for class in [Class::Query, Class::Commit] {
        assert_eq!(spawn_polls(&cpu, create_context(class, 8), TaskSize::Unbounded, 10).await, 10);
    }
}
