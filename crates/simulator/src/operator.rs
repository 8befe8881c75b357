//! An operator who changes the fleet again and again, whatever state it is in.

use std::{rc::Rc, time::Duration};

use protocol::{
    Epoch,
    report::Status,
    to_coordinator::{Advance, PlanEpoch, Retire},
};
use rand::{random_bool, random_range, seq::SliceRandom};
use testkit::{
    fault::{Kind, Role},
    history::{Event, Moment},
};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, eventually},
    faults::Faults,
    maintenance,
    monitor::Monitor,
    scenario::Changes,
    server::Server,
    world::{now, seconds},
};

/// Faults overlap without end, but a cluster that takes no command for so many seconds is stuck.
const STUCK_AFTER: f64 = 600.0;

pub struct Operator {
    cluster: Rc<Cluster>,
    monitor: Rc<Monitor>,
    /// How many working nodes the fleet should have.
    size: usize,
}

impl Operator {
    pub fn new(cluster: &Rc<Cluster>, monitor: &Rc<Monitor>) -> Operator {
        Operator {
            cluster: cluster.clone(),
            monitor: monitor.clone(),
            size: cluster.scenario.nodes,
        }
    }

    pub async fn make_changes(&mut self, faults: &Rc<Faults>) {
        let Changes {
            count,
            replaced,
            crashes,
            superseding,
            undoing,
            resizing,
            maintaining,
            unattended,
        } = self.cluster.scenario.changes;
        while self.monitor.epochs() < count {
            let usual = self.cluster.scenario.nodes;
            if random_bool(resizing) {
                self.size = if self.size == usual { 2 * usual } else { usual };
            }
            let replaced = if crashes > 0 { replaced } else { random_range(0..=replaced) };
            let leavers = self.replace(replaced).await;
            if random_bool(maintaining) {
                maintenance::begin(&self.cluster, faults).await;
            }
            if unattended {
                self.await_scheduled_change(faults).await;
                continue;
            }
            let returning = leavers.first().filter(|_| random_bool(undoing));
            returning.inspect(|node| node.will_return.set(true));
            self.advance().await;
            faults.strike_both_committees(&leavers);
            for leaver in leavers.iter().take(crashes) {
                faults.crash_for_good(leaver.clone(), seconds(random_range(0.0..0.5)));
            }
            if random_bool(superseding) {
                sleep(Duration::from_millis(random_range(0..1500))).await;
            } else {
                self.await_finish().await;
            }
            if let Some(node) = returning {
                self.bring_back(node, faults).await;
            }
        }
    }

    /// Faults can put it off. Once they pause it must start, unless it can't be planned. The next
    /// round then adds nodes.
    async fn await_scheduled_change(&self, faults: &Faults) {
        let (cluster, epoch) = (&self.cluster, self.status(0.0).await.epoch);
        let next = self.await_status(|status| status.epoch != epoch);
        if timeout(Duration::from_secs(120), next).await.is_ok() {
            return;
        }
        let _paused = faults.pause().await;
        eventually("a scheduled change starts", 60.0, async || {
            let status = self.status(now()).await;
            let plan = cluster.ask(async |client| Ok(client.call(&PlanEpoch).await)).await?;
            match plan {
                _ if status.epoch != epoch => Ok(()),
                Err(client::Error::Invalid(_)) => Ok(()),
                _ => Err(format!("epoch {epoch} goes on, with warnings of {:?}", status.warnings)),
            }
        })
        .await;
    }

    /// Gives a node slices again that it may just have been told to drop.
    async fn bring_back(&self, node: &Rc<Server>, faults: &Rc<Faults>) {
        // It may have had no slices to hand over, and be gone already.
        if self.cluster.server(node.name()).is_none() {
            return;
        }
        let command = Retire { names: vec![node.name().into()], undo: true };
        let undone = self.cluster.ask(async move |client| client.command(command).await).await;
        faults.offer(node, Kind::Partition);
        self.advance().await;
        // After an error the command may yet take effect, so the node stays plugged in for good.
        node.will_return.set(undone.is_err());
    }

    /// Adds and retires nodes so that the fleet has its size, with this many new. Gives the leavers.
    pub async fn replace(&self, count: usize) -> Vec<Rc<Server>> {
        let (cluster, status) = (&self.cluster, self.status(now()).await);
        let mut staying = cluster.all(Role::Node);
        let leaving: Vec<_> = status.nodes.iter().filter(|it| it.leaving).collect();
        staying.retain(|node| leaving.iter().all(|it| it.name != node.name()));
        let (mut leavers, mut staying): (Vec<_>, Vec<_>) =
            staying.into_iter().partition(|node| node.is_beyond_repair());
        // Most are left for the cluster to replace unasked.
        leavers.retain(|_| random_bool(0.2));

        let added = (self.size + count).saturating_sub(staying.len());
        let added: Vec<_> = (0..added).map(|_| cluster.add_node()).collect();
        let surplus = (staying.len() + added.len()).saturating_sub(self.size);
        staying.shuffle(&mut rand::rng());
        leavers.extend(staying.into_iter().take(surplus));

        let has_joined = |status: &Status, node: &Rc<Server>| {
            status.nodes.iter().rev().any(|it| it.name == node.name())
        };
        let joining = self.await_status(|status| added.iter().all(|it| has_joined(status, it)));
        timeout(Duration::from_secs(5), joining).await.ok();
        let names: Vec<_> = leavers.iter().map(|node| node.name().into()).collect();
        let left_out =
            leavers.iter().filter(|it| status.left_out.iter().any(|name| name == it.name()));
        let written_off = Vec::from_iter(left_out.filter(|it| !it.is_written_off.replace(true)));
        if !names.is_empty() {
            // A failure is made up for in the next round.
            let command = Retire { names, undo: false };
            let outcome = cluster.ask(async move |client| Ok(client.command(command).await)).await;
            if !matches!(outcome, Ok(Ok(_))) {
                tracing::info!("can't retire nodes: {outcome:?}");
            }
            // After any other error it may yet take effect.
            if let Ok(Err(client::Error::Invalid(_))) = outcome {
                written_off.iter().for_each(|node| node.is_written_off.set(false));
            }
        }
        leavers
    }

    /// Starts a change, in the place of any that is running.
    pub async fn advance(&self) {
        let began = now();
        eventually("a change can be started", STUCK_AFTER, async || {
            let from = Some(self.status(0.0).await.epoch);
            let command = Advance { from, supersede: true, ..Advance::default() };
            let outcome = self.cluster.ask(async move |client| Ok(client.call(&command).await));
            let outcome = outcome.await?;
            if let Err(client::Error::Invalid(_)) = outcome {
                // Newcomers that it was counting on may have failed for good.
                self.replace(0).await;
            }
            outcome.map_err(|why| why.to_string())
        })
        .await;
        self.cluster.record(Event::Advanced { from: began, to: now() });
        self.cluster.activity.notify_waiters();
        self.status(now()).await;
    }

    /// Waits until some time after its bound, so that the judge sees a change that is late.
    pub async fn await_finish(&self) {
        let epoch = self.status(0.0).await.epoch;
        // On a short schedule, the next begins as one finishes.
        let is_over = |status: &Status| {
            status.epoch != epoch
                || status
                    .change
                    .as_ref()
                    .is_none_or(|it| it.elapsed_seconds > it.bound_seconds + 5.0)
        };
        self.await_status(is_over).await;
    }

    /// Makes the first committee.
    pub async fn found(&self) {
        self.await_status(|status| status.nodes.len() == self.size).await;
        self.advance().await;
        self.await_status(|it| it.epoch > Epoch(1) || it.epoch == Epoch(1) && !it.changing).await;
    }

    async fn status(&self, after: Moment) -> Rc<Status> {
        self.await_status_after(after, |_| true).await
    }

    async fn await_status(&self, wanted: impl Fn(&Status) -> bool) -> Rc<Status> {
        self.await_status_after(now(), wanted).await
    }

    async fn await_status_after(
        &self,
        moment: Moment,
        wanted: impl Fn(&Status) -> bool,
    ) -> Rc<Status> {
        eventually("status answers", STUCK_AFTER, async || {
            let status = self.monitor.status_after(moment).ok_or("it gives no answer")?;
            let warnings = format!("it is not as awaited, and warns of {:?}", status.warnings);
            wanted(&status).then_some(status).ok_or(warnings)
        })
        .await
    }
}
