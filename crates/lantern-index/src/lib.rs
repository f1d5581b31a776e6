//! Vector, text, attribute and edge indexes as pure functions over bytes.
