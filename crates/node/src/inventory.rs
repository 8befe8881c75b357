//! A node's part in ledger recovery: listing what is on the disk, and mending it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{
    Axis, Extent, HighWaterMark, Lease, Memo, Purpose, RpcError, Slice, Stripe, StripeId,
    StripeSet, check_stripe_count,
    to_node::{
        Allegiance, DropStrays, HeldPage, Identify, Inventory, ListHeld, Mend, NoteRootsChecked,
        SliceSummary, SumRoots, TakeInventory,
    },
};
use store::Sliver;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

use crate::{
    Node,
    answer::Answer,
    serve::{unblock, unpack},
};

/// Few enough that only a disk that hangs takes longer than the watchdog allows.
const DESCRIBED_AT_ONCE: usize = 64;

/// The nodes have only just been started for the rebuild, and a small salvage is over by then.
const AWAIT_SALVAGE: Duration = Duration::from_secs(5);

impl Node {
    /// Writes down the memo of the response that has just been adopted, if it has news. That is not
    /// waited for, since a slow disk must not silence the node.
    pub(crate) fn note_memo(&self, mut memo: Memo, writing: &mut Option<JoinHandle<()>>) {
        if writing.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        for slice in self.store.slices().into_iter().filter(|&it| self.state.lock().releases(it)) {
            memo.slices.entry(vec![]).or_default().push(slice);
        }
        memo.ended = self.known.ended();
        if memo.supersedes(&self.store.memo()) {
            let (store, disk) = (self.store.clone(), self.disk.clone());
            *writing =
                Some(host::spawn_blocking(move || disk.note_record(&store.record_memo(memo))));
        }
    }

    pub(crate) async fn inventory(
        self: Arc<Self>,
        _: TakeInventory,
    ) -> Result<Inventory, RpcError> {
        let until = Instant::now() + AWAIT_SALVAGE;
        while self.store.is_salvaging() && Instant::now() < until {
            sleep(AWAIT_SALVAGE / 100).await;
        }
        let allegiance = match self.joined() {
            Ok(_) if self.state.lock().is_following() => Allegiance::Following,
            Ok(_) => Allegiance::Joined,
            Err(_) => Allegiance::None,
        };
        // What it can't read for now must not pass for absent.
        let store = self.store.clone();
        let read = unblock(move || (store.is_salvaging() || store.are_edits_blank(), store.keys()));
        // The caller knows only an address so far.
        let named = |why| RpcError::unavailable(format!("{}: {why}", self.profile.name));
        let (is_salvaging, keys) = self.downloads.watch(read).await.map_err(named)??;
        let summary = |slice| SliceSummary {
            slice,
            primaries: self.store.held(slice, Axis::Primary).len(),
            bytes: self.store.slice_bytes(slice),
        };
        Ok(Inventory {
            profile: self.profile.clone(),
            high_water_mark: self.store.last_known_mark(),
            slices: self.store.slices().into_iter().map(summary).collect(),
            memo: self.store.memo(),
            successors: self.store.successors(),
            is_salvaging,
            disk: Some(self.store.disk_id()),
            disk_rate: self.store.background_rate(),
            last_edit: self.store.last_edit(),
            last_rebuild: self.store.last_rebuild(),
            term: self.store.term(),
            allegiance,
            keys,
            last_block: self
                .store
                .slices()
                .into_iter()
                .filter_map(|it| self.last_block(it))
                .max()
                .unwrap_or(0),
        })
    }

    fn last_block(&self, slice: Slice) -> Option<u32> {
        let held = self.store.stored(slice, Axis::Primary);
        let number = held.select(held.len().checked_sub(1)?)?;
        Some(Lease::of(StripeId { volume: slice.volume, number }).block)
    }

    pub(crate) async fn list_held(
        self: Arc<Self>,
        call: ListHeld,
    ) -> Result<Vec<HeldPage>, RpcError> {
        self.check_same_disk(&call.name, call.high_water_mark)?;
        check_stripe_count(call.stripes.into())?;
        let mut pages = vec![];
        for slice in self.slices_of(call.volume) {
            pages.push(match &call.read {
                Some(stripes) => self.sound_page(slice, stripes).await?,
                None => self.held_page(slice, call.from, call.stripes as usize),
            });
        }
        Ok(pages)
    }

    async fn sound_page(&self, slice: Slice, stripes: &StripeSet) -> Result<HeldPage, RpcError> {
        check_stripe_count(stripes.len())?;
        let [mut primaries, mut secondaries, doubted] = Default::default();
        for number in stripes.iter() {
            let store = self.store.clone();
            let read = unblock(move || store.verify(slice, &[number].into(), usize::MAX).sound);
            for Sliver { axis, .. } in self.downloads.watch(read).await?? {
                let sound: &mut StripeSet =
                    if axis == Axis::Primary { &mut primaries } else { &mut secondaries };
                sound.insert(number);
            }
        }
        Ok(HeldPage { shard: slice.shard, primaries, secondaries, next: None, doubted })
    }

    fn held_page(&self, slice: Slice, from: Extent, stripes: usize) -> HeldPage {
        let held = Axis::BOTH.map(|axis| self.store.stored(slice, axis).within(from..));
        let ends = held.iter().filter_map(|held| held.select(stripes as u64));
        let next = ends.min().map(|number| number.extent().max(from.next()));
        let [primaries, secondaries] = held.map(|held| match next {
            Some(next) => held.within(..next),
            None => held,
        });
        let doubted = &self.store.lacking(slice, Axis::Primary, &primaries)
            | &self.store.lacking(slice, Axis::Secondary, &secondaries);
        HeldPage { shard: slice.shard, primaries, secondaries, next, doubted }
    }

    pub(crate) async fn identify(self: Arc<Self>, call: Identify) -> Result<Vec<Stripe>, RpcError> {
        self.check_same_disk(&call.name, call.high_water_mark)?;
        self.stripes_in(call.slice, call.stripes).await
    }

    /// Those that the slice has under these numbers. It fails if any that is held can't be read,
    /// which the caller would take for absent.
    pub(crate) async fn stripes_in(
        &self,
        slice: Slice,
        stripes: StripeSet,
    ) -> Result<Vec<Stripe>, RpcError> {
        check_stripe_count(stripes.len())?;
        let mut found = vec![];
        for numbers in Vec::from_iter(stripes).chunks(DESCRIBED_AT_ONCE).map(<[_]>::to_vec) {
            let store = self.store.clone();
            let describe = move |number| {
                let is_held = || Axis::BOTH.into_iter().any(|it| store.holds(slice, it, number));
                match store.describe(slice, number) {
                    None if is_held() => Some(Err(RpcError::unavailable("the disk fails reads"))),
                    found => found.map(Ok),
                }
            };
            let read = move || numbers.into_iter().filter_map(describe).collect();
            let read: Result<Vec<_>, _> = self.downloads.watch(unblock(read)).await??;
            found.extend(read?);
        }
        Ok(found)
    }

    pub(crate) async fn sum_roots(self: Arc<Self>, call: SumRoots) -> Result<u64, RpcError> {
        Ok(SumRoots::of(&self.identify(call.of).await?))
    }

    pub(crate) async fn drop_strays(self: Arc<Self>, call: DropStrays) -> Result<(), RpcError> {
        self.check_same_disk(&call.name, call.high_water_mark)?;
        check_stripe_count(call.stripes.len() as u64)?;
        for right in call.stripes.chunk_by(|a, b| a.id.volume == b.id.volume) {
            for slice in self.slices_of(right[0].id.volume) {
                self.remove_strays(slice, self.strays_among(slice, right).await?).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn note_roots_checked(
        self: Arc<Self>,
        call: NoteRootsChecked,
    ) -> Result<(), RpcError> {
        self.check_same_disk(&call.name, call.high_water_mark)?;
        let store = self.store.clone();
        let record = unblock(move || store.record_rebuild(call.rebuilt));
        self.disk.writes.watch(record).await??.map_err(RpcError::unavailable)
    }

    pub(crate) async fn mend(self: Arc<Self>, call: Mend, body: Bytes) -> Answer<()> {
        self.check_unchanging()?;
        if call.name != self.profile.name {
            return Err(RpcError::invalid("another node has that one's address"));
        }
        self.write(unpack(self.code()?, call.stripe, &call.shards, body)?, Purpose::Upload).await?;
        Ok(((), vec![]))
    }

    /// The address may have passed to another node, or the node have lost its disk.
    fn check_same_disk(&self, name: &str, mark: HighWaterMark) -> Result<(), RpcError> {
        self.check_unchanging()?;
        match name == self.profile.name && Some(mark) == self.store.last_known_mark() {
            true => Ok(()),
            false => {
                Err(RpcError::invalid("it is not the node or the disk that gave the inventory"))
            }
        }
    }

    /// Until it joins, a node stores and deletes only what a rebuild tells it to.
    fn check_unchanging(&self) -> Result<(), RpcError> {
        match self.joined() {
            Ok(_) => Err(RpcError::invalid(Allegiance::NOT_NONE)),
            Err(_) => Ok(()),
        }
    }
}
