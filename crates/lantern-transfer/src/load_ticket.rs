//! The `load_ticket` of an import, which keeps its late commits from overwriting a later load.

use std::sync::{Arc, Mutex};

/// All commits of an import share one ticket.
#[derive(Clone)]
pub(crate) struct LoadTicket(Arc<Mutex<Option<String>>>);

impl LoadTicket {
    pub(crate) fn new(ticket: Option<&str>) -> Self {
        Self(Arc::new(Mutex::new(ticket.map(str::to_owned))))
    }

    pub(crate) fn get_ticket(&self) -> Option<String> {
        self.0.lock().expect("no holder panics").clone()
    }

    pub(crate) fn renew_ticket(&self, valid_ticket: &str) {
        *self.0.lock().expect("no holder panics") = Some(valid_ticket.to_owned());
    }
}
