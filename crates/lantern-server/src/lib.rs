//! HTTP interface, access control, metrics and console.
