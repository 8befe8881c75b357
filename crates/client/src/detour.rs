//! Which volumes get new stripes, going by this client's own links. If none would, it asks for a detour:
//! a new volume on the nodes that answer.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use protocol::{
    ClusterVersion, CommitNumber, NodeId, Volume, fleet::Fleet, to_coordinator::OpenDetour,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{Client, PAUSE, Result};

#[derive(Default)]
pub struct VolumeChoice {
    /// It takes a look at every link, so it is used for a [`PAUSE`].
    last: Mutex<Option<Chosen>>,
    none_will_do: Notify,
}

struct Chosen {
    at: Instant,
    view: CommitNumber,
    away: BTreeSet<NodeId>,
    volumes: Arc<[Volume]>,
}

impl Client {
    /// In order. If none can give a stripe n − f shards, it gives those that would in a sound fleet, and
    /// asks for a detour. So a stripe that waits for its quorum has to keep calling this.
    pub fn volumes_to_write(&self) -> Result<Arc<[Volume]>> {
        let (view, mut last) = (self.view()?, self.volume_choice.last.lock());
        let chosen = match last.take() {
            Some(it) if it.view == view.commit_number && it.at.elapsed() < PAUSE => it,
            earlier => {
                let away = self.away_for_uploads(&view.fleet);
                let volumes =
                    Arc::<[_]>::from(view.fleet.volumes_to_write(|it| away.contains(&it)));
                // The other volumes are in the same racks, and only a call shows a link to be silent.
                if earlier.is_some_and(|it| volumes.len() < it.volumes.len()) {
                    self.verdicts.probe_all();
                }
                if volumes.is_empty() && view.fleet.version >= ClusterVersion::V13 {
                    self.volume_choice.none_will_do.notify_one();
                }
                Chosen { at: Instant::now(), view: view.commit_number, away, volumes }
            }
        };
        Ok(match &last.insert(chosen).volumes {
            none if none.is_empty() => view.fleet.volumes_to_write(|_| false).into(),
            some => some.clone(),
        })
    }

    /// Whether this client can't reach over f of its shards. The ledger finds that out only after `dead-after`.
    pub(crate) fn is_away(&self, fleet: &Fleet, volume: Volume) -> bool {
        self.volumes_to_write().ok();
        self.volume_choice.last.lock().as_ref().is_some_and(|Chosen { away, .. }| {
            let shards = fleet.assignments(volume).iter().filter(|it| away.contains(&it.holder));
            shards.count() > fleet.code.tolerance()
        })
    }

    pub(crate) async fn keep_asking_for_detours(&self) {
        loop {
            self.volume_choice.none_will_do.notified().await;
            let last = self.volume_choice.last.lock().as_ref().map(|it| it.away.clone());
            if let (Ok(view), Some(away)) = (self.view(), last)
                && view.fleet.volumes_to_write(|it| away.contains(&it)).is_empty()
                && view.fleet.plan_detour(|it| away.contains(&it)).is_some()
            {
                self.call(&OpenDetour { away }).await.ok();
            }
            sleep(PAUSE).await;
        }
    }
}
