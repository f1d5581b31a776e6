//! Reference model, history checker and audit.
