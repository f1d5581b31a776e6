//! Vector, text, attribute and edge indexes as pure functions over bytes.

pub mod attribute;
pub mod bitmap;
pub mod bloom;
pub mod codec;
mod dispatch;
pub mod edge;
pub mod prefetch;
pub mod table;

pub mod text;
pub mod vector;
