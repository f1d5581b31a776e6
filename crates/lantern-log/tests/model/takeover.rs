//! The steps of a takeover: claim, seal, verify, replay and open.

use crate::{
    Mutation,
    state::*,
    steps::{Successors, send_manifest},
};

/// Adds the tenant's batch in a segment to `history`. Returns `None` for a gap or a missing blob.
pub fn replay_batch(
    tenant: &Tenant,
    history: History,
    epoch: u8,
    batch: Option<Record>,
) -> Option<History> {
    match batch.filter(|batch| batch.epoch == epoch && batch.position > history.length) {
        None => Some(history),
        Some(batch) => (batch.position == history.length + 1 && tenant.blobs.contains(batch))
            .then(|| history.append(epoch)),
    }
}

/// Returns the closed extent with index `source`, or `None` if the binding is next.
fn get_closed_extent(manifest: &Manifest, source: u8) -> Option<Extent> {
    manifest.closed_extents.get(usize::from(source)).copied().flatten()
}

fn start_replay(manifest: &Manifest, source: u8) -> Phase {
    let binding =
        get_closed_extent(manifest, source).map(|extent| extent.binding).or(manifest.binding);
    Phase::Replaying { source, slot: binding.map_or(0, |binding| binding.first_slot), extent: None }
}

/// Ends a recovery that misses a record. It reports corruption unless the manifest has changed.
fn fail_replay(state: &mut State, node: usize, index: usize) {
    let is_intact = !state.streams.iter().any(Stream::has_losses);
    let tenant = &mut state.tenants[index];
    state.has_false_corruption |= is_intact && tenant.manifest == tenant.sessions[node].manifest;
    tenant.sessions[node] = Session::default();
}

impl Successors<'_> {
    pub fn add_sealer_steps(&mut self, node: usize, index: usize) {
        let (state, stream) = (self.state, &self.state.streams[index]);
        let search_from = move |next: &mut State, slot: u8| {
            next.sealers[node][index] = Sealer::Searching { slot, fence_count: 0 };
            let first_sealed_slot = &mut next.streams[index].first_sealed_slot;
            *first_sealed_slot = Some(first_sealed_slot.map_or(slot, |first| first.min(slot)));
        };
        // The delegate's result may arrive at any step of this node's own search.
        if matches!(state.sealers[node][index], Sealer::Searching { .. } | Sealer::Verifying { .. })
        {
            for sealers in state.sealers {
                if let result @ Sealer::Done { .. } = sealers[index] {
                    self.add("adopt_end", (node, index), |next| next.sealers[node][index] = result);
                }
            }
        }
        match state.sealers[node][index] {
            // Sealing starts before the claim is decided, from the binding of any tenant.
            Sealer::Idle => {
                for (tenant, takeover_count) in
                    state.tenants.iter().zip(state.budget.takeovers[node])
                {
                    let binding =
                        tenant.manifest.binding.filter(|_| takeover_count > 0 && node != index);
                    if let Some(binding) =
                        binding.filter(|binding| usize::from(binding.stream) == index)
                    {
                        let slot = binding.first_slot.max(stream.trim);
                        self.add("start_sealing", (node, index), |next| search_from(next, slot));
                    }
                }
            }
            Sealer::Searching { slot, fence_count } => {
                let is_old_release = self.protocol.old_release_node == Some(node);
                let read_slot = slot + fence_count;
                let content = stream.slots[usize::from(read_slot)];
                let has_section = content == SlotContent::Segment
                    && !stream.omits_section(read_slot.into(), slot)
                    && !(fence_count > 0 && self.is_mutated(Mutation::EndAtRepeatedSlot));
                if has_section {
                    self.add("pass_segment", (node, index), |next| {
                        search_from(next, read_slot + 1)
                    });
                } else if content != SlotContent::Empty {
                    let is_fenced = fence_count + 1 >= self.protocol.get_fence_length(node)
                        || read_slot + 1 >= self.get_last_slot(index);
                    // Only a section before the end can be a proof, so the lease wait covers no other.
                    let lease_slot = if self.protocol.has_reads { slot } else { 0 };
                    self.add("find_seal", (node, index), |next| {
                        next.sealers[node][index] = match is_fenced {
                            true => Sealer::Verifying { end: slot, lease_slot },
                            false => Sealer::Searching { slot, fence_count: fence_count + 1 },
                        };
                    });
                }
                if !has_section && !is_old_release && stream.has_section(slot) {
                    self.add("skip_by_repeat", (node, index), |next| search_from(next, slot + 1));
                }
                for (content, segment) in stream.slots.iter().zip(stream.segments) {
                    let hint = segment.first_unconfirmed_slot;
                    if *content == SlotContent::Segment && hint > slot {
                        self.add("skip_by_header", (node, index), |next| search_from(next, hint));
                    }
                }
            }
            Sealer::Verifying { end, lease_slot } => {
                let Some(mut has_seal) = self.check_seal(stream, end) else { return };
                if !self.may_read_end_record(node, stream) {
                    return;
                }
                // An old release reads only the first seal again.
                has_seal |= self.protocol.old_release_node == Some(node)
                    && stream.slots[usize::from(end)] == SlotContent::Seal;
                let mut min_end = match self.is_mutated(Mutation::IgnoreLaterObjects) {
                    true => stream.trim,
                    false => stream.trim.max(stream.find_min_end()),
                };
                if !self.is_mutated(Mutation::IgnoreRecordedMinEnd)
                    && !self.protocol.has_unreadable_end_records
                {
                    min_end = min_end.max(stream.end_record.min_end);
                }
                if !self.is_mutated(Mutation::IgnoreReportedSlot) {
                    min_end = min_end.max(stream.reported_slot);
                }
                let is_verified =
                    (has_seal && min_end <= end) || self.is_mutated(Mutation::SkipVerify);
                self.add("verify", (node, index), |next| match is_verified {
                    true => next.sealers[node][index] = Sealer::Done { end, lease_slot },
                    false => search_from(next, min_end),
                });
            }
            Sealer::Done { .. } => {}
        }
    }

    pub fn add_takeover_steps(&mut self, node: usize, index: usize) {
        let (state, tenant) = (self.state, &self.state.tenants[index]);
        match tenant.sessions[node].phase {
            Phase::Idle if state.budget.takeovers[node][index] > 0 => self.add_claim(node, index),
            Phase::Replaying { source, slot, extent } => {
                self.add_replay_steps(node, index, source, slot, extent);
            }
            _ => {}
        }
    }

    /// A claim that lands late, or unobserved, is this step taken later, or not followed up.
    fn add_claim(&mut self, node: usize, index: usize) {
        let mut manifest = self.state.tenants[index].manifest;
        let is_sealing = |binding: Binding| {
            self.state.sealers[node][usize::from(binding.stream)] != Sealer::Idle
        };
        if !manifest.binding.is_none_or(is_sealing) {
            return;
        }
        let first_slot = self.get_first_replay_slot(node, index, u8::MAX);
        self.add("claim", (node, index), |next| {
            next.budget.takeovers[node][index] -= 1;
            let (tenant, epoch) = (&mut next.tenants[index], manifest.epoch + 1);
            if manifest.binding.is_some() {
                (manifest.counter, manifest.epoch) = (manifest.counter + 1, epoch);
                manifest.lifecycle = Lifecycle::Recovering;
                tenant.manifest = manifest;
            }
            let phase = start_replay(&manifest, 0);
            tenant.sessions[node] =
                Session { phase, manifest, history: manifest.checkpoint, ..Session::default() };
            // A released tenant is opened, and a deleted one recreated, by a single write.
            if manifest.binding.is_none() {
                send_open(tenant, node, epoch, first_slot, None);
            }
        });
    }

    fn add_replay_steps(
        &mut self,
        node: usize,
        index: usize,
        source: u8,
        slot: u8,
        extent: Option<Extent>,
    ) {
        let (state, tenant) = (self.state, &self.state.tenants[index]);
        let Session { manifest, history, .. } = tenant.sessions[node];
        let closed_extent = get_closed_extent(&manifest, source);
        let (mut binding, end, lease_slot) = match (closed_extent, manifest.binding) {
            (Some(extent), _) => (extent.binding, extent.end_slot, 0),
            (None, Some(binding)) => match state.sealers[node][usize::from(binding.stream)] {
                Sealer::Done { end, lease_slot } => (binding, end, lease_slot),
                _ => return,
            },
            (None, None) => return,
        };
        if closed_extent.is_none() && self.is_mutated(Mutation::MatchClaimEpoch) {
            binding.epoch = manifest.epoch - 1;
        }
        let stream = &state.streams[usize::from(binding.stream)];
        let advance = move |next: &mut State, history: History, extent: Option<Extent>| {
            let session = &mut next.tenants[index].sessions[node];
            (session.phase, session.history) =
                (Phase::Replaying { source, slot: slot + 1, extent }, history);
        };
        if slot < end {
            if slot < stream.trim {
                self.add("skip_trimmed", (node, index), |next| advance(next, history, extent));
            }
            let mut sources = Vec::new();
            if stream.slots[usize::from(slot)] == SlotContent::Segment
                || (stream.has_section(slot) && !self.is_mutated(Mutation::IgnoreRepeatedSections))
            {
                sources.push(("replay", stream.segments[usize::from(slot)].batches[index]));
            } else if slot >= stream.trim {
                self.add("miss_segment", (node, index), |next| fail_replay(next, node, index));
            }
            if slot < stream.pack.end_slot {
                sources.push(("replay_pack", stream.pack.batches[usize::from(slot)][index]));
                if self.is_mutated(Mutation::SkipUnreadableFragment) {
                    sources.push(("skip_fragment", None));
                }
            } else if stream.pack.end_slot > 0 && self.is_mutated(Mutation::EndAtPack) {
                sources.push(("skip_unpacked", None));
            }
            for (name, batch) in sources {
                self.add(name, (node, index), |next| {
                    match replay_batch(tenant, history, binding.epoch, batch) {
                        None => fail_replay(next, node, index),
                        Some(replayed) if replayed == history => advance(next, history, extent),
                        Some(replayed) => {
                            let binding = extent
                                .map_or(Binding { first_slot: slot, ..binding }, |e| e.binding);
                            let extent = Extent {
                                binding,
                                end_slot: slot + 1,
                                last_position: replayed.length,
                            };
                            advance(next, replayed, Some(extent));
                        }
                    }
                });
            }
        } else if let Some(closed_extent) = closed_extent {
            self.add("finish_extent", (node, index), |next| {
                match history.length == closed_extent.last_position {
                    true => {
                        next.tenants[index].sessions[node].phase =
                            start_replay(&manifest, source + 1)
                    }
                    false => fail_replay(next, node, index),
                }
            });
        } else if stream.first_recent_slot >= lease_slot || self.is_mutated(Mutation::SkipLeaseWait)
        {
            let first_slot = self.get_first_replay_slot(node, index, u8::MAX);
            self.add("open", (node, index), |next| {
                send_open(&mut next.tenants[index], node, manifest.epoch, first_slot, extent);
            });
        }
    }
}

pub fn send_open(
    tenant: &mut Tenant,
    node: usize,
    epoch: u8,
    first_slot: u8,
    extent: Option<Extent>,
) {
    let binding = Some(Binding { epoch, stream: node as u8, first_slot });
    let mut manifest =
        Manifest { epoch, lifecycle: Lifecycle::Open, binding, ..tenant.sessions[node].manifest };
    let previous = tenant.sessions[node].manifest;
    if previous.lifecycle == Lifecycle::Deleted {
        (manifest.incarnation, manifest.next_incarnation) = (previous.get_next_incarnation(), None);
    }
    if extent.is_some() {
        let free_entry = manifest.closed_extents.iter_mut().find(|entry| entry.is_none());
        *free_entry.expect("a scenario closes at most two extents") = extent;
    }
    send_manifest(tenant, node, manifest);
    tenant.sessions[node].phase = Phase::Opening;
}
