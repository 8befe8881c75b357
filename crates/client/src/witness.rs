//! Having nodes witness what the ledger has recorded, before an editor is told (rule 6).
//!
//! Until then only the ledger knows, and a backup from just before could pass for it.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use protocol::{
    Cause, Moment, Tick, Witness,
    fleet::{Fleet, Panel},
    to_coordinator::Attest,
};
use rand::seq::SliceRandom;
use tokio::{sync::Mutex, time::timeout};

use crate::{
    Client, Error, Result,
    failures::{NodeFailures, TIMED_OUT},
};

/// More nodes are asked each time that those already asked have been silent for this long.
const HEDGE_AFTER: Duration = Duration::from_millis(15);

/// With nobody left to ask, or behind a round that has nobody.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// One round of calls is under way at a time, and the next serves all who came meanwhile.
#[derive(Default)]
pub struct Witnesses {
    wanted: AtomicU64,
    rounds: Mutex<Rounds>,
}

#[derive(Default)]
struct Rounds {
    reached: Tick,
    /// Worked out once for each view, and this is that view's tick.
    view: Tick,
    panels: Vec<Panel>,
}

impl Client {
    /// Returns once no ledger that lacks this tick can go unnoticed.
    pub(crate) async fn have_witnessed(&self, Moment { tick, epoch }: Moment) -> Result<()> {
        // An older view would name a committee that a backup from just before doesn't wait for.
        timeout(GIVE_UP_AFTER, self.epoch_reaches(epoch)).await.map_err(|_| too_few())?;
        let Witnesses { wanted, rounds } = &self.witnesses;
        wanted.fetch_max(tick.0, SeqCst);
        let mut rounds = timeout(GIVE_UP_AFTER, rounds.lock()).await.map_err(|_| too_few())?;
        if rounds.reached < tick {
            self.make_round(&mut rounds, Tick(wanted.load(SeqCst))).await?;
        }
        drop(rounds);
        // They came too late if the ledger has been restored already.
        self.call_patiently(&Attest(tick)).await
    }

    async fn make_round(&self, rounds: &mut Rounds, tick: Tick) -> Result<()> {
        let mut view = self.view()?;
        loop {
            if rounds.view != view.tick {
                (rounds.view, rounds.panels) = (view.tick, view.fleet.witnesses());
            }
            let told = rounds.panels.iter().map(|panel| self.tell(&view.fleet, panel, tick));
            let Err(why) = try_join_all(told).await else {
                rounds.reached = tick;
                return Ok(());
            };
            // They may have been retired and unplugged since this view.
            view = self.refresh_view().await?;
            if view.fleet.witnesses() == rounds.panels {
                return Err(why);
            }
        }
    }

    async fn tell(&self, fleet: &Fleet, panel: &Panel, tick: Tick) -> Result<()> {
        let seen = Witness { cluster: fleet.cluster, code: fleet.code, epoch: fleet.epoch, tick };
        let mut nodes = Vec::from_iter(panel.iter().map(|(&node, &shards)| (node, shards)));
        nodes.shuffle(&mut rand::rng());
        // A node that is still busy with slivers would be slow to sync anything else.
        nodes.sort_by_cached_key(|&(node, _)| {
            let member = fleet.member(node);
            let peer = self.writing.peer(&member.profile.address);
            (member.is_dead() || peer.is_down(), peer.quiet_for())
        });

        let needed = fleet.witnesses_needed();
        let spare = needed.div_ceil(8);
        let (mut unasked, mut calls) = (nodes.into_iter(), FuturesUnordered::new());
        let (mut wanted, mut asked, mut noted) = (needed + spare, 0, 0);
        let (mut awaited, mut failures) = (vec![], NodeFailures::default());
        while noted < needed {
            while asked < wanted
                && let Some((node, shards)) = unasked.next()
            {
                let peer = self.reading.peer(&fleet.member(node).profile.address);
                calls.push(async move { (node, shards, peer.call(&seen).await) });
                awaited.push(node);
                asked += shards;
            }
            let patience = if unasked.len() > 0 { HEDGE_AFTER } else { GIVE_UP_AFTER };
            match timeout(patience, calls.next()).await {
                Ok(Some((node, shards, Ok(())))) => {
                    noted += shards;
                    awaited.retain(|&other| other != node);
                }
                Ok(Some((node, shards, Err(why)))) => {
                    asked -= shards;
                    failures.note(node, why);
                }
                Err(_) if unasked.len() > 0 => wanted = asked + spare,
                _ => {
                    awaited.into_iter().for_each(|node| failures.note(node, TIMED_OUT));
                    return Err(failures.into_error(fleet, too_few()));
                }
            }
        }
        Ok(())
    }
}

fn too_few() -> Error {
    Error::unavailable(Cause::Nodes, "too few nodes can witness the ledger")
}
