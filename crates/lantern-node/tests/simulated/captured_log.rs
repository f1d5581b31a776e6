//! Captures the warnings that simulated nodes log. They all run on the thread of their test.

use std::{cell::RefCell, io, sync::Once};

thread_local! {
    static OUTPUT: RefCell<Vec<u8>> = RefCell::default();
}

struct ThreadWriter;

impl io::Write for ThreadWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        OUTPUT.with_borrow_mut(|output| output.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the lines that contain `pattern` and were logged while `future` ran.
pub async fn capture_warnings(pattern: &str, future: impl Future<Output = ()>) -> Vec<String> {
    // The subscriber is global, because other threads' callsites would ignore a scoped one.
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN);
        subscriber.with_ansi(false).with_writer(|| ThreadWriter).init();
        tracing::callsite::rebuild_interest_cache();
    });
    OUTPUT.take();
    future.await;
    let output = String::from_utf8(OUTPUT.take()).unwrap();
    output.lines().filter(|line| line.contains(pattern)).map(str::to_owned).collect()
}
