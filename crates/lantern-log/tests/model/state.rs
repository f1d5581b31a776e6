//! The state of the model: the bucket, each node's memory, and what clients have observed.
//!
//! Node `n` writes stream `n`. A crash or a pause needs no state, since no node ever has to take
//! its next step. A request in flight needs none either: once a PUT or a DELETE has been sent, it
//! may take effect at any later time, any number of times.

pub const MODEL_NODE_COUNT: usize = 3;
pub const TENANT_COUNT: usize = 2;
/// A writer leaves at least the last slot for a seal.
pub const SLOT_COUNT: usize = 5;

/// A tenant's records in position order, each named by the epoch that wrote it, as a digit string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub length: u8,
    epochs: u32,
}

impl History {
    pub fn append(self, epoch: u8) -> Self {
        Self { length: self.length + 1, epochs: self.epochs << 4 | u32::from(epoch) }
    }

    pub fn truncate(self, length: u8) -> Self {
        Self { length, epochs: self.epochs >> (4 * (self.length - length)) }
    }

    pub fn extends(self, prefix: Self) -> bool {
        self.length >= prefix.length && self.truncate(prefix.length) == prefix
    }

    pub fn get_record(self, position: u8) -> Record {
        Record { epoch: (self.truncate(position).epochs & 15) as u8, position }
    }
}

/// Names a record, and also the blob that holds it or the run of a checkpoint at its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    pub position: u8,
}

/// The runs or the blobs of one tenant that exist in the bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ObjectSet(u64);

impl ObjectSet {
    pub fn insert(&mut self, name: Record) {
        self.0 |= 1 << (name.epoch * 8 + name.position);
    }

    pub fn contains(self, name: Record) -> bool {
        self.0 >> (name.epoch * 8 + name.position) & 1 == 1
    }

    pub fn delete_where(&mut self, is_garbage: impl Fn(Record) -> bool) {
        let mut remaining = self.0;
        while remaining != 0 {
            let bit = remaining.trailing_zeros() as u8;
            remaining &= remaining - 1;
            if is_garbage(Record { epoch: bit / 8, position: bit % 8 }) {
                self.0 &= !(1 << bit);
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Lifecycle {
    Open,
    Recovering,
    #[default]
    Released,
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Binding {
    pub epoch: u8,
    pub stream: u8,
    pub first_slot: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Extent {
    pub binding: Binding,
    pub end_slot: u8,
    pub last_position: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Manifest {
    pub counter: u8,
    pub epoch: u8,
    pub lifecycle: Lifecycle,
    pub was_deleted: bool,
    /// The first tenant of a name has 0.
    pub incarnation: u8,
    /// Only a tombstone whose history has expired has this.
    pub next_incarnation: Option<u8>,
    pub binding: Option<Binding>,
    pub closed_extents: [Option<Extent>; 2],
    pub checkpoint: History,
    pub run: Option<Record>,
    /// The run of an earlier checkpoint, which the history keeps.
    pub root: Option<Record>,
    /// Whether the checkpoint has the outcome of the one request id that every restore uses.
    pub has_restore_outcome: bool,
    /// How often that request has taken effect. No step reads this.
    pub restore_count: u8,
}

impl Manifest {
    pub fn get_next_incarnation(&self) -> u8 {
        self.next_incarnation.unwrap_or(self.epoch + 1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum SlotContent {
    #[default]
    Empty,
    Segment,
    Seal,
}

/// The bytes that a writer sends to one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Segment {
    /// The section of this slot.
    pub batches: [Option<Record>; TENANT_COUNT],
    /// The segment also repeats the sections from this slot up to its own.
    pub first_section: u8,
    pub first_unconfirmed_slot: u8,
    /// The writer can learn this at any later time, from a response or a probe.
    pub has_landed: bool,
    /// It first landed after the append lease had expired.
    pub is_late: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct EndRecord {
    pub min_end: u8,
    pub is_sealed: bool,
    /// It has the format version that an old release refuses.
    pub allows_repeats: bool,
}

/// The newest pack that a writer has sent. It may be readable at any later time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pack {
    pub end_slot: u8,
    /// Indexed by slot, then by tenant.
    pub batches: [[Option<Record>; TENANT_COUNT]; SLOT_COUNT - 1],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stream {
    pub slots: [SlotContent; SLOT_COUNT],
    pub trim: u8,
    /// The highest trim that the writer has computed. Only scenarios with trim damage track it.
    pub writer_trim: u8,
    /// The next slot at the time when the writer read the present trim as damaged.
    pub trim_proof_slot: Option<u8>,
    /// The slots whose segments the bucket has lost, and the value of a trim that it has lost.
    pub lost_slots: [bool; SLOT_COUNT],
    pub lost_trim: u8,
    pub end_record: EndRecord,
    /// The highest first unconfirmed slot that the other nodes have heard from the writer.
    pub reported_slot: u8,
    /// The end record was sealed more than one append lease ago.
    pub has_append_lease_expired: bool,
    pub pack: Pack,
    /// Seals have been sent to every slot from this one on.
    pub first_sealed_slot: Option<u8>,
    pub segments: [Segment; SLOT_COUNT - 1],
    pub next_slot: u8,
    pub first_unconfirmed_slot: u8,
    /// Earlier segments were issued more than one lease ago.
    pub first_recent_slot: u8,
}

/// One node's search for the end of one stream, which all its recoveries share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Sealer {
    #[default]
    Idle,
    /// The first `fence_count` slots from `slot` on were found occupied, without its section.
    Searching {
        slot: u8,
        fence_count: u8,
    },
    /// The lease wait is over once the segments before `lease_slot` are no longer recent.
    Verifying {
        end: u8,
        lease_slot: u8,
    },
    Done {
        end: u8,
        lease_slot: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Idle,
    /// `source` indexes the closed extents; the first missing one stands for the binding.
    Replaying {
        source: u8,
        slot: u8,
        extent: Option<Extent>,
    },
    Opening,
    Serving,
    /// A release or a delete has been issued.
    Closing,
}

/// A manifest write whose outcome its sender does not know yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PendingWrite {
    pub manifest: Manifest,
    pub has_landed: bool,
}

/// One node's memory of one tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Session {
    pub phase: Phase,
    /// The last version that this node is sure it wrote.
    pub manifest: Manifest,
    pub write: Option<PendingWrite>,
    pub history: History,
    pub confirmed_position: u8,
    /// A read arrived after a successor had opened, and waits for this slot as its barrier.
    pub stale_read_slot: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenant {
    pub manifest: Manifest,
    pub runs: ObjectSet,
    pub blobs: ObjectSet,
    pub sessions: [Session; MODEL_NODE_COUNT],
    /// The longest history that any client has been shown or had acknowledged.
    pub observed: History,
    pub newest_served_epoch: u8,
    /// What a client has looked up directly after the last deletion. Its requests name this incarnation.
    pub expected_incarnation: u8,
}

/// How many more times each optional step may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub segments: [u8; MODEL_NODE_COUNT],
    pub takeovers: [[u8; TENANT_COUNT]; MODEL_NODE_COUNT],
    pub checkpoints: u8,
    pub releases: u8,
    pub deletes: u8,
    pub erasures: u8,
    pub packs: u8,
    pub losses: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub streams: [Stream; MODEL_NODE_COUNT],
    /// Indexed by node, then by stream.
    pub sealers: [[Sealer; MODEL_NODE_COUNT]; MODEL_NODE_COUNT],
    pub tenants: [Tenant; TENANT_COUNT],
    pub budget: Budget,
    pub has_divergent_history: bool,
    pub has_false_corruption: bool,
}
