//! One tenant: sequencer, transactions, checkpoints, compaction and collection.
