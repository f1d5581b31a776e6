//! The protocol: every step that a node or the bucket can take from a state.

use crate::{Mutation, Protocol, state::*};

/// Collects the successors of one state, each with the name of its step.
pub struct Successors<'a> {
    pub protocol: &'a Protocol,
    pub state: &'a State,
    pub output: &'a mut Vec<Step>,
}

#[derive(Clone, PartialEq)]
pub struct Step {
    name: &'static str,
    /// The node or stream, and the tenant or slot.
    subject: (usize, usize),
    pub result: State,
}

impl std::fmt::Debug for Step {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}{:?}", self.name, self.subject)
    }
}

impl Successors<'_> {
    pub fn add(
        &mut self,
        name: &'static str,
        subject: (usize, usize),
        change: impl FnOnce(&mut State),
    ) {
        let mut result = *self.state;
        change(&mut result);
        result.tenants.iter_mut().for_each(|tenant| delete_garbage(self.protocol, tenant));
        self.output.push(Step { name, subject, result });
    }

    pub fn is_mutated(&self, mutation: Mutation) -> bool {
        self.protocol.mutation == Some(mutation)
    }

    pub fn add_all_steps(&mut self) {
        for node in 0..MODEL_NODE_COUNT {
            self.add_writer_steps(node);
            self.add_bucket_steps(node);
            self.add_pack_steps(node);
            self.add_trim_repair_steps(node);
            self.add_loss_steps(node);
            self.add_end_record_steps(node);
            for stream in 0..MODEL_NODE_COUNT {
                self.add_sealer_steps(node, stream);
                self.add_damaged_stream_collection(node, stream);
            }
            for tenant in 0..TENANT_COUNT {
                self.add_takeover_steps(node, tenant);
                self.add_erasure(node, tenant);
                self.add_tombstone_steps(node, tenant);
                self.add_owner_steps(node, tenant);
                self.add_manifest_write_steps(node, tenant);
            }
        }
    }

    fn add_writer_steps(&mut self, node: usize) {
        let (state, stream) = (self.state, &self.state.streams[node]);
        let is_serving =
            |tenant: usize| state.tenants[tenant].sessions[node].phase == Phase::Serving;
        // An empty segment serves as a barrier, renews the lease, or stores an idle writer's confirmations.
        let has_empty_segments = self.protocol.has_reads || self.protocol.budget.losses > 0;
        for tenant_mask in usize::from(!has_empty_segments)..1 << TENANT_COUNT {
            let tenants = (0..TENANT_COUNT).filter(move |tenant| tenant_mask >> tenant & 1 == 1);
            if state.budget.segments[node] > 0
                && tenants.clone().all(is_serving)
                && (0..TENANT_COUNT).any(is_serving)
            {
                for repeat_count in 0..=self.get_max_repeat_count(stream) {
                    self.add("send_segment", (node, tenant_mask), |next| {
                        send_segment(next, node, tenants.clone(), repeat_count)
                    });
                }
            }
        }
        for slot in stream.first_unconfirmed_slot..stream.next_slot {
            if !self.may_confirm_slot(stream, slot) {
                continue;
            }
            if slot == stream.first_unconfirmed_slot {
                self.add("confirm", (node, slot.into()), |next| {
                    next.streams[node].first_unconfirmed_slot += 1;
                    acknowledge_segment(next, node, slot);
                });
            } else if self.is_mutated(Mutation::AcknowledgeOutOfOrder) {
                self.add("confirm", (node, slot.into()), |next| {
                    acknowledge_segment(next, node, slot)
                });
            }
        }
        if self.protocol.has_reads && stream.first_recent_slot < stream.next_slot {
            self.add("expire_proof", (node, 0), |next| next.streams[node].first_recent_slot += 1);
        }
    }

    fn is_covered(&self, stream: &Stream, slot: usize) -> bool {
        let is_batch_covered = |(batch, tenant): (&Option<Record>, &Tenant)| {
            batch.is_none_or(|batch| batch.position <= tenant.manifest.checkpoint.length)
                || self.is_mutated(Mutation::TrimUncoveredBatch)
                || (self.is_mutated(Mutation::TrimOnceDeletedTenant) && tenant.manifest.was_deleted)
        };
        stream.has_section(slot as u8)
            && stream.segments[slot].batches.iter().zip(&self.state.tenants).all(is_batch_covered)
    }

    /// Landing writes, and collection by any node. Coverage never ends once it holds, so one
    /// atomic step stands for a collector's reads and its later write.
    fn add_bucket_steps(&mut self, index: usize) {
        let stream = &self.state.streams[index];
        let trim = usize::from(stream.trim);
        for slot in 0..=self.get_last_slot(index).into() {
            if stream.slots[slot] == SlotContent::Empty {
                if slot < stream.next_slot.into() {
                    self.add("land_segment", (index, slot), |next| {
                        next.streams[index].slots[slot] = SlotContent::Segment;
                        let segment = &mut next.streams[index].segments[slot];
                        segment.is_late |= !segment.has_landed && stream.has_append_lease_expired;
                        segment.has_landed = true;
                    });
                }
                if stream.first_sealed_slot.is_some_and(|first| slot >= first.into()) {
                    self.add("land_seal", (index, slot), |next| {
                        next.streams[index].slots[slot] = SlotContent::Seal;
                    });
                }
            } else if self.protocol.has_collection && self.may_delete(index, slot) {
                self.add("delete_slot", (index, slot), |next| {
                    next.streams[index].slots[slot] = SlotContent::Empty;
                });
            }
        }
        if self.protocol.has_collection && self.is_covered(stream, trim) {
            self.add_trim_increment(index);
        }
    }

    fn may_delete(&self, index: usize, slot: usize) -> bool {
        let stream = &self.state.streams[index];
        let trim = usize::from(stream.trim);
        let is_finished = stream.slots[trim] == SlotContent::Seal
            && self.list_fence_slots(index).all(|slot| stream.slots[slot] == SlotContent::Seal)
            && self.check_seal(stream, stream.trim).is_some()
            && (stream.find_min_end().max(stream.end_record.min_end).max(stream.reported_slot)
                <= stream.trim
                || self.is_mutated(Mutation::DeleteAfterContradictedEnd));
        let is_after_fence = slot > trim
            && (self.list_fence_slots(index).all(|fence_slot| fence_slot != slot)
                || self.is_mutated(Mutation::DeleteLaterSeals));
        slot < trim
            || (is_finished && (is_after_fence || self.is_mutated(Mutation::DeleteSeal)))
            || (self.is_mutated(Mutation::DeleteBeforeTrim)
                && (trim..=slot).all(|slot| self.is_covered(stream, slot)))
            || (self.is_mutated(Mutation::DeleteAfterUnverifiedSeal)
                && stream.slots[..slot].contains(&SlotContent::Seal))
    }

    /// Returns the first slot to replay for a manifest of `node` with a checkpoint at `position`.
    pub fn get_first_replay_slot(&self, node: usize, tenant: usize, position: u8) -> u8 {
        let stream = &self.state.streams[node];
        let limit = match self.is_mutated(Mutation::BindBeyondUnconfirmed) {
            true => stream.next_slot,
            false => stream.first_unconfirmed_slot,
        };
        let epoch = self.state.tenants[tenant].sessions[node].manifest.epoch;
        let is_uncovered = |slot: &u8| {
            let batch = stream.segments[usize::from(*slot)].batches[tenant];
            batch.is_some_and(|batch| batch.epoch == epoch && batch.position > position)
        };
        (0..limit).find(is_uncovered).unwrap_or(limit)
    }

    fn add_owner_steps(&mut self, node: usize, index: usize) {
        let (budget, tenant) = (self.state.budget, &self.state.tenants[index]);
        let session = tenant.sessions[node];
        if session.phase != Phase::Serving {
            return;
        }
        if self.protocol.has_reads
            && session.stale_read_slot.is_none()
            && tenant.newest_served_epoch > session.manifest.epoch
        {
            self.add("start_stale_read", (node, index), |next| {
                let slot = next.streams[node].next_slot;
                next.tenants[index].sessions[node].stale_read_slot = Some(slot);
            });
        }
        if session.write.is_some() {
            return;
        }
        let position = match self.is_mutated(Mutation::CheckpointUnconfirmed) {
            true => session.history.length,
            false => session.confirmed_position,
        };
        let mut manifest = Manifest {
            checkpoint: session.history.truncate(position),
            closed_extents: [None; 2],
            run: Some(Record { epoch: session.manifest.epoch, position }),
            root: session
                .manifest
                .root
                .or(session.manifest.run)
                .filter(|_| self.protocol.has_retention),
            ..session.manifest
        };
        if budget.checkpoints > 0 && position > session.manifest.checkpoint.length {
            let first_slot = self.get_first_replay_slot(node, index, position);
            let binding = manifest.binding.map(|binding| Binding { first_slot, ..binding });
            self.add("checkpoint", (node, index), |next| {
                next.budget.checkpoints -= 1;
                send_manifest(&mut next.tenants[index], node, Manifest { binding, ..manifest });
            });
        }
        manifest.binding = None;
        self.add_restore(node, index, manifest);
        if session.confirmed_position < session.history.length {
            return;
        }
        if budget.releases > 0 {
            let resumes = self.is_mutated(Mutation::ResumeAfterUnknownRelease);
            self.add("release", (node, index), |next| {
                next.budget.releases -= 1;
                let tenant = &mut next.tenants[index];
                send_manifest(
                    tenant,
                    node,
                    Manifest { lifecycle: Lifecycle::Released, ..manifest },
                );
                tenant.sessions[node].phase = if resumes { Phase::Serving } else { Phase::Closing };
            });
        }
        if budget.deletes > 0 {
            (manifest.lifecycle, manifest.was_deleted) = (Lifecycle::Deleted, true);
            manifest.run = manifest.run.filter(|_| self.protocol.has_retention);
            self.add("delete_tenant", (node, index), |next| {
                next.budget.deletes -= 1;
                send_manifest(&mut next.tenants[index], node, manifest);
                next.tenants[index].sessions[node].phase = Phase::Closing;
            });
        }
    }

    /// A write lands some time after it was sent, and its sender learns that some time later, or
    /// never. A sender that loses takes no further manifest step.
    fn add_manifest_write_steps(&mut self, node: usize, index: usize) {
        let tenant = &self.state.tenants[index];
        let session = tenant.sessions[node];
        let Some(PendingWrite { manifest, has_landed }) = session.write else { return };
        if has_landed {
            return self.add("learn_won", (node, index), |next| {
                let tenant = &mut next.tenants[index];
                let session = &mut tenant.sessions[node];
                (session.manifest, session.write) = (manifest, None);
                if manifest.binding.is_none() {
                    *session = Session::default();
                    if manifest.lifecycle == Lifecycle::Released {
                        observe_history(next, index, manifest.checkpoint);
                    }
                } else if session.phase == Phase::Opening {
                    (session.phase, session.confirmed_position) =
                        (Phase::Serving, session.history.length);
                    tenant.newest_served_epoch = tenant.newest_served_epoch.max(manifest.epoch);
                    let history = session.history;
                    observe_history(next, index, history);
                }
            });
        }
        if tenant.manifest.counter == session.manifest.counter
            || (self.is_mutated(Mutation::OpenWithoutCas) && session.phase == Phase::Opening)
        {
            self.add("land_manifest", (node, index), |next| {
                let tenant = &mut next.tenants[index];
                tenant.manifest = manifest;
                if manifest.lifecycle == Lifecycle::Deleted {
                    tenant.expected_incarnation = manifest.get_next_incarnation();
                }
                tenant.sessions[node].write = Some(PendingWrite { manifest, has_landed: true });
            });
        }
    }
}

/// Uploads the run that `manifest` adds, if any, and sends the write.
pub fn send_manifest(tenant: &mut Tenant, node: usize, mut manifest: Manifest) {
    let session = &mut tenant.sessions[node];
    let old_runs = [session.manifest.run, session.manifest.root];
    if let Some(run) = manifest.run.filter(|run| !old_runs.contains(&Some(*run))) {
        tenant.runs.insert(run);
    }
    manifest.counter = session.manifest.counter + 1;
    session.write = Some(PendingWrite { manifest, has_landed: false });
}

/// Every record is a blob, which is the harder case: it is stored before its segment is sent.
fn send_segment(
    state: &mut State,
    node: usize,
    tenants: impl Iterator<Item = usize>,
    repeat_count: u8,
) {
    let stream = &mut state.streams[node];
    let segment = &mut stream.segments[usize::from(stream.next_slot)];
    segment.first_unconfirmed_slot = stream.first_unconfirmed_slot;
    segment.first_section = stream.next_slot - repeat_count;
    for index in tenants {
        let tenant = &mut state.tenants[index];
        let session = &mut tenant.sessions[node];
        session.history = session.history.append(session.manifest.epoch);
        let record = session.history.get_record(session.history.length);
        tenant.blobs.insert(record);
        segment.batches[index] = Some(record);
    }
    stream.next_slot += 1;
    state.budget.segments[node] -= 1;
}

fn acknowledge_segment(state: &mut State, node: usize, slot: u8) {
    let batches = state.streams[node].segments[usize::from(slot)].batches;
    for (index, batch) in batches.into_iter().enumerate() {
        let session = &mut state.tenants[index].sessions[node];
        if let Some(batch) = batch.filter(|batch| batch.epoch == session.manifest.epoch) {
            session.confirmed_position = session.confirmed_position.max(batch.position);
            let history = session.history.truncate(batch.position);
            observe_history(state, index, history);
        }
    }
}

fn observe_history(state: &mut State, index: usize, history: History) {
    let observed = &mut state.tenants[index].observed;
    if history.extends(*observed) {
        *observed = history;
    } else if !observed.extends(history) {
        state.has_divergent_history = true;
    }
}

/// Deletes every run and blob as soon as anyone may. No key is reused, so that is the worst case.
fn delete_garbage(protocol: &Protocol, tenant: &mut Tenant) {
    let manifest = tenant.manifest;
    let is_needed_epoch = |blob: Record| {
        let is_in_extent = |extent: &Extent| {
            extent.binding.epoch == blob.epoch && blob.position <= extent.last_position
        };
        let is_replayed = manifest.binding.is_some_and(|binding| binding.epoch == blob.epoch)
            || manifest.closed_extents.iter().flatten().any(is_in_extent);
        blob.epoch > manifest.epoch
            || (blob.epoch == manifest.epoch && manifest.binding.is_some())
            || (is_replayed && protocol.mutation != Some(Mutation::DeleteBlobsOfLowerEpochs))
    };
    tenant
        .blobs
        .delete_where(|blob| blob.position <= manifest.checkpoint.length || !is_needed_epoch(blob));
    let is_retaining =
        manifest.run.is_some() && protocol.mutation != Some(Mutation::CollectRetainingTombstone);
    if manifest.lifecycle == Lifecycle::Deleted && !is_retaining {
        tenant.runs.delete_where(|run| run.epoch <= manifest.epoch);
    }
    for session in tenant.sessions.iter().filter(|session| session.phase == Phase::Serving) {
        let keeps_pending_run = protocol.mutation != Some(Mutation::DeleteRunAfterUnknownCas);
        let pending_run =
            session.write.filter(|_| keeps_pending_run).and_then(|write| write.manifest.run);
        tenant.runs.delete_where(|run| {
            run.epoch <= session.manifest.epoch
                && ![session.manifest.run, session.manifest.root, pending_run].contains(&Some(run))
        });
    }
}
