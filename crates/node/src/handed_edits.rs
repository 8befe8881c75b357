//! Both ends of [handing the record of edits on](protocol::handed_edits).
//!
//! A new holder takes turns between another node and the ledger. So no node can hold it up, and what that
//! node lacks is filled in as it goes.

use std::{
    cmp::Reverse,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use protocol::{
    NodeId, Purpose, RpcError, Volume,
    edits::{ListedEdits, Place, RowPage},
    fleet::{Assignment, Contents},
    handed_edits::{FindRows, HandOnEdits},
    to_coordinator::GetRoster,
};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout_at};
use wire::Peer;

use crate::{Node, edits::Spans, serve::unblock};

/// Of about 1 MB each, for each page from the ledger. So that gives a sixtieth of the record at most.
const CALLS_A_TURN: usize = 32;

/// A node that takes longer over those is slower than the bound allows for.
const TURN_WITHIN: Duration = Duration::from_secs(7);

/// Asked after the previous holder, which may have crashed.
const OTHERS_TRIED: usize = 3;

/// The nodes that may have the record. The last is being asked, and has got to this place.
pub struct Givers(Vec<(Peer, Place)>);

/// In reverse order. A node that has held the record all along needs none.
fn givers(assignments: &[Assignment], me: NodeId, is_up: impl Fn(&NodeId) -> bool) -> Vec<NodeId> {
    let mine = assignments.iter().filter(|it| it.holder == me);
    let Some(&previous) = mine.filter_map(|it| it.previous_holders.last()).next() else {
        return vec![];
    };
    let stays =
        |it: &&Assignment| it.previous_holders.is_empty() && it.contents == Contents::Complete;
    let others =
        assignments.iter().filter(stays).map(|it| it.holder).filter(|it| *it != me && is_up(it));
    let mut all = others.sample(&mut rand::rng(), OTHERS_TRIED);
    all.extend(Some(previous).filter(&is_up));
    all
}

impl Node {
    pub fn edit_pages_copied(&self) -> u64 {
        self.counts.handed_pages.load(Relaxed)
    }

    pub(crate) async fn hand_on_edits(
        self: Arc<Self>,
        HandOnEdits { after, from }: HandOnEdits,
    ) -> Result<ListedEdits, RpcError> {
        let store = self.store.clone();
        let listed = self.read_for_repair(move || store.list_edits(from, Purpose::Copy)).await?;
        let mut listed = self.note_listed(listed)?;
        listed.pages.retain(|page| page.has_signed_bounds() && page.through > after);
        Ok(listed)
    }

    pub(crate) async fn givers_of_edits(&self) -> Result<Givers, RpcError> {
        let (roster, me) =
            (self.coordinators.call(&GetRoster(Volume(0))).await?, self.joined()?.node);
        let nodes = givers(&roster.assignments, me, |it| roster.readable.contains(it));
        let peer = |node| Some((self.peer(node, roster.addresses.get(node)?), Place::default()));
        Ok(Givers(nodes.into_iter().filter_map(peer).collect()))
    }

    /// One turn. Whatever goes wrong only leaves more for the next node, or for the ledger.
    pub(crate) async fn take_edits_from(&self, Givers(givers): &mut Givers, spans: &mut Spans) {
        let mut time_left = TURN_WITHIN;
        for _ in 0..CALLS_A_TURN {
            let Some((peer, from)) = givers.pop() else { return };
            let (call, began) =
                (HandOnEdits { after: spans.whole_through(), from }, Instant::now());
            let Ok(answer) = timeout_at(began + time_left, peer.call(&call)).await else { return };
            time_left = time_left.saturating_sub(began.elapsed());
            // One that has just crashed may still be listed as up.
            let Ok(listed) = answer else { continue };
            if self.add_handed_pages(listed.pages, spans).await.is_err() {
                return givers.push((peer, from));
            }
            let Some(next) = listed.next else { return };
            givers.push((peer, next));
        }
    }

    async fn add_handed_pages(
        &self,
        mut pages: Vec<RowPage>,
        spans: &mut Spans,
    ) -> Result<(), RpcError> {
        // A node has many rows twice, and its long pages cover the short ones.
        pages.sort_by_key(|it| Reverse(it.through.since(it.after)));
        pages.retain(|it| spans.would_gain_by(it));
        pages.truncate(FindRows::MOST);
        if pages.is_empty() {
            return Ok(());
        }
        let (seen, cluster) = (self.state.lock().commit_number, self.joined()?.cluster);
        let rows = pages.iter().map(|it| it.through).collect();
        let found = self.coordinators.call(&FindRows { seen, rows }).await?;
        let mut grown = spans.clone();
        let (pages, grown) = unblock(move || {
            pages.retain(|it| {
                let counts = grown.would_gain_by(it) && found.confirms(cluster, it);
                counts.then(|| grown.add(it.rebuilt, it.after, it.through)).is_some()
            });
            // That was of the other node's files.
            pages.iter_mut().for_each(|it| it.newest_stored = None);
            (pages, grown)
        })
        .await?;
        if !pages.is_empty() {
            let count = pages.len() as u64;
            self.add_pages(pages).await?.map_err(RpcError::unavailable)?;
            self.counts.handed_pages.fetch_add(count, Relaxed);
            *spans = grown;
        }
        Ok(())
    }
}
