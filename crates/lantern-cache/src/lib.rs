//! Memory and disk cache for ranges of immutable objects.
