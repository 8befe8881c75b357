//! Keeping a whole copy of the [record of edits](protocol::edits), while this node holds a slice of
//! the first volume.
//!
//! A gateway gives a row to only some of the holders, and those leave and fail in time. So after a
//! switch each holder reads its copy back, and fetches what that lacks from the ledger,
//! or [another node](crate::handed_edits). Until then
//! it reports that its slices of that volume lack edits, and the change waits for it (rule 3).
//!
//! A full disk may get room only from the change's end. Then its node counts against f instead, and
//! the change waits only for the slices whose previous holders it would release.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use protocol::{
    CommitNumber, HighWaterMark, Purpose, RpcError, Seal, Shard, ShardSet, Slice, Volume,
    edits::{CopiedEdits, CopyEdits, ListEdits, ListedEdits, Place, RowId, RowPage},
    page_span::PageSpan,
    to_coordinator::GetRoster,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Node,
    pacing::Work,
    serve::{unblock, unblock_brief},
};

/// Between changes, the holders fetch about once in this time between them.
const FETCH_EVERY: Duration = Duration::from_millis(100);
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);

/// Even with no switch, since reading is also how a node finds what has expired.
const READ_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Whether the copy has been found whole since the last switch.
#[derive(Default)]
pub struct Handover {
    switches: u64,
    is_begun: bool,
    is_done: bool,
    /// The disk has lost some rows, or has had no room for them, in this epoch or before.
    lacks_rows: bool,
    /// Once that has happened in this epoch: the shards that have no previous holder. This copy has
    /// every row that was acknowledged for them.
    excused: Option<ShardSet>,
}

impl Handover {
    pub fn begin_anew(&mut self) {
        let (switches, lacks_rows) = (self.switches + 1, self.lacks_rows);
        *self = Handover { switches, lacks_rows, ..Handover::default() };
    }

    /// A file of the copy has gone, or been cut short.
    pub fn note_loss(&mut self, held: &[Slice]) {
        self.lacks_rows |= held.iter().any(|&it| keeps_the_record(it));
        self.begin_anew();
    }

    pub fn holds_up(&self, slice: Slice) -> bool {
        let is_excused = self.excused.as_ref().is_some_and(|it| it.contains(slice.shard));
        keeps_the_record(slice) && !self.is_done && !is_excused
    }

    pub fn is_behind_with(&self, slice: Slice) -> bool {
        keeps_the_record(slice) && self.lacks_rows
    }
}

fn keeps_the_record(slice: Slice) -> bool {
    slice.volume == Volume(0)
}

/// The bytes of a copy's rows, and of those that can't be handed on.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub all: u64,
    pub plain: u64,
}

impl Size {
    fn add(&mut self, page: &PageSpan) {
        self.all += page.bytes();
        self.plain += if page.is_plain() { page.bytes() } else { 0 };
    }
}

/// What was read from the disk, or has been written since.
struct Copy {
    read: Instant,
    switches: u64,
    spans: Spans,
    /// The newest row in each file, when it was read.
    files: BTreeMap<u32, RowId>,
}

/// The stretches of the ledger's rows that some pages cover.
#[derive(Clone, Default)]
pub struct Spans {
    /// Pages from before the last rebuild lack the rows that it put between theirs.
    rebuilt: CommitNumber,
    /// Each is after its key, up to its value. No two touch.
    spans: BTreeMap<RowId, RowId>,
}

impl Spans {
    pub fn add(&mut self, rebuilt: CommitNumber, mut after: RowId, mut through: RowId) {
        if rebuilt > self.rebuilt {
            *self = Spans { rebuilt, spans: BTreeMap::new() };
        }
        if rebuilt < self.rebuilt {
            return;
        }
        while let Some((&start, &end)) = self.spans.range(..=through).next_back()
            && end >= after
        {
            self.spans.remove(&start);
            (after, through) = (after.min(start), through.max(end));
        }
        self.spans.insert(after, through);
    }

    /// Whether the page is of the same rebuild, and covers anything more.
    pub fn would_gain_by(&self, page: &RowPage) -> bool {
        let before = self.spans.range(..=page.after).next_back();
        page.rebuilt == self.rebuilt && before.is_none_or(|(_, &end)| end < page.through)
    }

    pub fn whole_through(&self) -> RowId {
        self.spans.get(&RowId::default()).copied().unwrap_or_default()
    }
}

impl Node {
    /// To be called with each heartbeat response.
    pub(crate) fn wake_for_handover(&self) {
        if !std::mem::replace(&mut self.state.lock().handover.is_begun, true) {
            self.switched.notify_one();
        }
    }

    pub(crate) async fn keep_edits(&self, shards: usize) {
        let pause = SHORTEST_PAUSE.max(FETCH_EVERY * shards as u32);
        let mut copy = None;
        self.switched.notified().await;
        loop {
            self.pacer.until_it_begins(Work::SwitchRow).await;
            let wait = match self.catch_up(&mut copy).await {
                Ok(()) => pause,
                Err(_) => RETRY_PAUSE.max(pause / 50),
            };
            let wait = wait.mul_f64(rand::random_range(0.5..1.0));
            timeout(wait, self.switched.notified()).await.ok();
        }
    }

    async fn catch_up(&self, copy: &mut Option<Copy>) -> Result<(), RpcError> {
        let (switches, is_holder) = {
            let state = self.state.lock();
            let is_holder = state.assignments.held.iter().any(|&it| keeps_the_record(it));
            (state.handover.switches, is_holder)
        };
        copy.take_if(|it| it.read.elapsed() > READ_EVERY || is_holder && it.switches != switches);
        let is_fetched_anyway = self.state.lock().unsaved_rows.lacks_switch();
        // Reading the copy takes minutes, and a ledger that lacks the switch needs its row at once.
        if copy.is_none() && is_holder && !is_fetched_anyway {
            self.store_unsaved_rows().await.ok();
        }
        if copy.is_none() {
            self.pacer.until_it_begins(Work::Record).await;
        }
        let copy = match copy {
            Some(copy) => copy,
            None => copy.insert(self.read_copy(switches).await?),
        };
        // A node that has left keeps what it has until that expires. Its last two files always stay.
        if !is_holder && copy.files.len() <= 2 {
            return Ok(());
        }
        let (mut goal, mut givers) = (RowId::MAX, None);
        loop {
            let after = if is_holder { copy.spans.whole_through() } else { RowId::MAX };
            let seen = self.state.lock().commit_number;
            let call = CopyEdits { seen, rebuilt: copy.spans.rebuilt, after };
            let CopiedEdits { page, oldest, newest } = self.coordinators.call(&call).await?;
            for (file, last) in Vec::from_iter(copy.files.extract_if(.., |_, last| *last < oldest))
            {
                let (store, wait) = (self.store.clone(), self.state.lock().delete_after);
                if let Ok(false) = unblock(move || store.forget_edits(file, oldest, wait)).await? {
                    copy.files.insert(file, last);
                }
            }
            goal = goal.min(newest);
            let Some(page) = page.filter(|_| is_holder) else { break };
            let RowPage { rebuilt, after, through, .. } = page;
            if rebuilt < copy.spans.rebuilt {
                return Err(RpcError::unavailable("the ledger is from before a rebuild"));
            }
            // No gateway brings a lifecycle rule's rows. A handover's are too old and too many.
            if self.state.lock().handover.is_done {
                self.removals.lock().note(&page, seen);
            }
            let is_handed_on = page.has_signed_bounds() && !self.state.lock().handover.is_done;
            let added = self.add_pages(vec![page]).await?;
            if let Err(store::Error::Full) = added {
                self.excuse_from_handover(switches).await?;
            }
            added.map_err(RpcError::unavailable)?;
            copy.spans.add(rebuilt, after, through);
            if copy.spans.whole_through() >= goal {
                break;
            }
            if is_handed_on {
                let givers = match &mut givers {
                    Some(givers) => givers,
                    None => givers.insert(self.givers_of_edits().await?),
                };
                self.take_edits_from(givers, &mut copy.spans).await;
            }
            // A thousand nodes may be asking for a month's rows.
            sleep(FETCH_EVERY / 10).await;
        }
        let handover = &mut self.state.lock().handover;
        if is_holder && handover.switches == switches && !handover.is_done {
            (handover.is_done, handover.lacks_rows) = (true, false);
            self.news.notify_one();
        }
        Ok(())
    }

    async fn excuse_from_handover(&self, switches: u64) -> Result<(), RpcError> {
        let is_due = |it: &Handover| it.switches == switches && !it.is_done && it.excused.is_none();
        if !is_due(&self.state.lock().handover) {
            return Ok(());
        }
        let roster = self.coordinators.call(&GetRoster(Volume(0))).await?;
        let assignments = (0..).map(Shard).zip(&roster.assignments);
        let settled = assignments.filter(|(_, it)| it.previous_holders.is_empty());
        let mut state = self.state.lock();
        if is_due(&state.handover) && roster.epoch == state.assignments.epoch {
            state.handover.excused = Some(settled.map(|(shard, _)| shard).collect());
            state.handover.lacks_rows = true;
            self.news.notify_one();
        }
        Ok(())
    }

    async fn read_copy(&self, switches: u64) -> Result<Copy, RpcError> {
        let (spans, files) = Default::default();
        let mut copy = Copy { read: Instant::now(), switches, spans, files };
        let (mut from, mut bytes) = (Some(Place::default()), Size::default());
        while let Some(place) = from {
            let store = self.store.clone();
            let listed = self.run_read_back(Work::Record, move || store.list_spans(place)).await?;
            let (pages, next) = self.note_listed(listed)?;
            pages.iter().for_each(|it| bytes.add(it));
            for PageSpan { rebuilt, after, through, .. } in pages {
                copy.spans.add(rebuilt, after, through);
                let last = copy.files.entry(place.file).or_default();
                *last = through.max(*last);
            }
            from = next;
        }
        self.state.lock().edits_bytes = bytes;
        Ok(copy)
    }

    pub(crate) fn note_listed<T>(&self, listed: Result<T, store::Error>) -> Result<T, RpcError> {
        self.disk.note_record(&listed);
        listed.map_err(RpcError::unavailable)
    }

    /// No row is stored without the mark, so that no ledger can lack it unnoticed.
    pub(crate) async fn store_mark_and_edits(
        &self,
        seen: HighWaterMark,
        seal: Option<Seal>,
        page: Option<RowPage>,
    ) -> Result<(), RpcError> {
        let (store, span) = (self.store.clone(), page.as_ref().map(PageSpan::from));
        let record = move || store.record_mark_and_edits(seen, seal, page);
        let stored = unblock_brief(&self.mark_writes, record).await?;
        self.disk.note_record(&stored);
        stored.map_err(RpcError::unavailable)?;
        span.iter().for_each(|it| self.state.lock().edits_bytes.add(it));
        Ok(())
    }

    pub(crate) async fn add_pages(
        &self,
        pages: Vec<RowPage>,
    ) -> Result<Result<(), store::Error>, RpcError> {
        let (store, spans) = (self.store.clone(), Vec::from_iter(pages.iter().map(PageSpan::from)));
        let added = unblock(move || store.add_pages(&pages)).await?;
        self.disk.note_record(&added);
        Ok(added.inspect(|()| spans.iter().for_each(|it| self.state.lock().edits_bytes.add(it))))
    }

    pub(crate) async fn list_edits(
        self: Arc<Self>,
        ListEdits { after, from }: ListEdits,
    ) -> Result<ListedEdits, RpcError> {
        let (this, store) = (self.clone(), self.store.clone());
        let read = unblock(move || store.list_edits(from, Purpose::Control));
        let read = async move { this.note_listed(read.await?) };
        let mut listed = self.downloads.watch(read).await??;
        listed.pages.retain(|page| page.through > after);
        if listed.next.is_some_and(|next| from.file == 0 && next.file > 0) && !after.is_origin() {
            let store = self.store.clone();
            let place = self.downloads.watch(unblock(move || store.place_of_edits_after(after)));
            listed.next = place.await??.map_err(RpcError::unavailable)?.or(listed.next);
        }
        Ok(listed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_whole_only_up_to_its_first_hole_and_not_across_a_rebuild() {
        let (mut spans, id) = (Spans::default(), |byte| RowId([byte; 16]));
        let mut add = |rebuilt, after, through| {
            spans.add(CommitNumber(rebuilt), id(after), id(through));
            spans.whole_through().0[0]
        };
        assert_eq!([add(0, 5, 7), add(0, 0, 2), add(0, 8, 9), add(0, 2, 6)], [0, 2, 2, 7]);
        assert_eq!([add(0, 1, 8), add(1, 3, 4), add(0, 0, 9), add(1, 0, 3)], [9, 0, 0, 4]);
    }
}
