//! Immutable versions of one tenant's data: runs, memtable parts and dead marks.
