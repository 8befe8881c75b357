//! A node that is low on space doesn't keep a file that the store has set aside for the whole delay,
//! once it has healed all of that file's range. The ledger says what that is, so rule 6 holds.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use protocol::{CommitNumber, Space, to_coordinator::Joined};
use store::SetAsideFile;

use super::GarbageCollector;
use crate::{follow::high_water_mark, local_state::LocalState, serve::unblock};

/// Each with the view since which the store has had replacements for all that is needed of it.
pub type Replaced = BTreeMap<SetAsideFile, CommitNumber>;

impl GarbageCollector {
    pub(super) async fn free_replaced(
        &self,
        state: &Mutex<LocalState>,
        joined: Joined,
        replaced: &mut Replaced,
    ) {
        let earlier = std::mem::take(replaced);
        for file in self.store.set_aside_files() {
            let (needed, view, vouched, epoch, seal) = {
                let state = state.lock();
                let needed = state.needed_of(file.slice(), file.extents());
                (needed, state.commit_number, state.vouched, state.assignments.epoch, state.seal)
            };
            let is_held = |it: &_| self.store.lacking(file.slice(), file.axis(), it).is_empty();
            let Some(needed) = needed.filter(is_held) else { continue };
            let since = earlier.get(&file).copied().unwrap_or(view);
            replaced.insert(file, since);
            if since < vouched && self.space().is_some_and(Space::is_low) {
                let (store, seen) = (self.store.clone(), high_water_mark(joined, epoch, view));
                let free = move || {
                    store.record_sealed_mark(seen, seal).ok();
                    store.free_replaced(file, &needed)
                };
                if unblock(free).await == Ok(true) {
                    tracing::info!(?file, "freed what was set aside, since space is low");
                }
                self.measure().await;
            }
        }
        let mut state = state.lock();
        state.condemned_by = replaced.values().copied().fold(state.condemned_by, Ord::max);
    }
}
