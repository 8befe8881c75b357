//! Finding out what the ledger lacks, and whether the record of edits explains all of it. That changes
//! nothing that a coordinator reads.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use ledger::Remains;
use protocol::{
    ClusterVersion, CommitNumber, Epoch, NodeId, Slice,
    edits::Row,
    fleet::{Finish, Fleet, Member},
    report::NodeState,
    to_node::Allegiance,
};

use super::{Run, copies::Copies, needs_scan};
use crate::{
    Consent, conflicts,
    edits::Record,
    nodes::{Node, Nodes},
    progress::Progress,
};

pub struct Survey {
    /// Those that have answered.
    pub nodes: Nodes,
    pub progress: Progress,
    /// The ledger's own, or that of the last switch if it lacks that.
    pub fleet: Fleet,
    /// Of that fleet's change, if a row has it.
    finish: Option<Finish>,
    pub copies: Copies,
    pub rows_lacked: u64,
    pub lacks_an_attested_row: bool,
}

/// Another cluster's ledger is refused before it is migrated.
pub async fn open(ledger: &str, run: &Run<'_>) -> Result<Remains> {
    let owner = ledger::owner_of(ledger).await?;
    let listed = Nodes::ask(&run.network, run.listed, run.patience).await;
    if listed.iter().any(|it| it.cluster().is_some_and(|it| Some(it) != owner)) {
        return needs_scan("some of those nodes are of another cluster");
    }
    let remains = Remains::open(ledger).await?;
    match remains.was_migrated {
        true => needs_scan("the backup is of an earlier release"),
        false => Ok(remains),
    }
}

fn addresses_in(fleet: &Fleet) -> impl Iterator<Item = String> {
    let members = fleet.members.iter().zip(fleet.shares());
    let current = members.filter(|(member, share)| member.state(*share) != NodeState::Retired);
    current.map(|(member, _)| member.profile.address.clone())
}

/// Of a run that has not finished. A scan's may be days of work.
fn earlier_progress(remains: &Remains, nodes: &Nodes) -> Result<Option<Progress>> {
    let earlier = remains.progress::<Progress>()?.map(Progress::noting_guesses_in_ledger);
    let is_current =
        |it: &Progress| it.high_water_mark.commit_number == nodes.high_water_mark.commit_number;
    match &earlier {
        _ if remains.replaced_catalog.is_some() => needs_scan("a scan has begun"),
        Some(scan) if scan.sources.is_some() && (scan.had_replaced || is_current(scan)) => {
            needs_scan("a scan has begun")
        }
        _ => Ok(earlier),
    }
}

impl Survey {
    /// After the fence, with its term, it asks only the nodes that have stored that.
    pub async fn take(
        run: &Run<'_>,
        remains: &mut Remains,
        fenced: Option<(CommitNumber, &BTreeSet<String>)>,
    ) -> Result<Survey> {
        let Some(own) = remains.fleet.clone().filter(|it| it.version >= ClusterVersion::V13) else {
            return needs_scan("the backup is from before version 13, whose rows name no stripes");
        };
        let mut addresses = match fenced {
            Some((_, fenced)) => fenced.clone(),
            None => addresses_in(&own).chain(run.listed.iter().cloned()).collect(),
        };
        let (mut answers, mut asked) = (vec![], BTreeSet::new());
        loop {
            let unasked = Vec::from_iter(addresses.difference(&asked).cloned());
            answers.extend(Nodes::ask(&run.network, &unasked, run.patience).await);
            asked.extend(unasked);
            let mut disks = BTreeSet::new();
            answers.retain(|it| it.cluster() == Some(own.cluster) && disks.insert(it.disk()));
            if answers.is_empty() {
                bail!("nothing was changed: none of this cluster's nodes answers");
            }
            let mut nodes =
                Nodes::of(answers.clone(), &[]).or_else(|why| needs_scan(why.to_string()))?;
            if let Some((term, _)) = fenced
                && nodes.all.iter().any(|it| (it.term, it.allegiance) != (term, Allegiance::None))
            {
                bail!("another copy of the ledger is being rebuilt");
            }
            let earlier = earlier_progress(remains, &nodes)?;
            let terms = earlier.iter().flat_map(|it| it.terms.clone()).collect();
            let progress = Progress::new(&nodes, Default::default()).with_guesses_of(earlier);
            let progress = Progress { terms, runner: run.runner, ..progress };
            remains.start_over(&progress).await?;
            let mut data_keys = crate::keys::recover(&nodes, Some(&own), run.network.secrets())?;
            nodes.opened_keys = crate::keys::open(&data_keys, run.network.secrets());
            let keys = crate::fleet::keys(&nodes, Some(&own), run.network.secrets());
            let record = Record::collect(&nodes, remains, keys, &progress).await?;
            nodes.all.iter_mut().for_each(|node| node.is_salvaging |= record.is_hidden_by(node));

            let (copies, fleet) = (Copies::default(), own.clone());
            let (finish, lacks_an_attested_row) = (None, record.has_an_attested_row_of_another());
            let mut survey = Survey {
                nodes,
                progress,
                fleet,
                finish,
                copies,
                rows_lacked: 0,
                lacks_an_attested_row,
            };
            survey.find_last_switch(remains).await?;
            data_keys.merge(&survey.fleet.data_keys);
            survey.fleet.data_keys = data_keys;
            // Its new nodes may have later rows.
            addresses.extend(addresses_in(&survey.fleet).filter(|_| fenced.is_none()));
            if addresses == asked {
                survey.check(run, remains, &record, fenced.is_some()).await?;
                return Ok(survey);
            }
        }
    }

    async fn find_last_switch(&mut self, remains: &mut Remains) -> Result<()> {
        let (scanned, vouched) = (self.fleet.history.last_scan(), remains.edits_vouched().await?);
        let (mut is_across_a_scan, mut switches, mut finishes) = (false, vec![], vec![]);
        let visit = |row: Row, is_own: bool| {
            is_across_a_scan |= row.rebuilt < Some(scanned);
            self.rows_lacked += u64::from(!is_own);
            switches.extend(row.fleet);
            finishes.extend(row.finish);
        };
        conflicts::each_row(remains, vouched, visit).await?;
        for switch in switches {
            let mut other = ledger::inflate_fleet(&switch)?;
            is_across_a_scan |= other.history.last_scan() != scanned;
            if other.committee_version() > self.fleet.committee_version() {
                std::mem::swap(&mut other, &mut self.fleet);
            }
            if !is_across_a_scan && !self.fleet.descends_from(&other) {
                return needs_scan("two copies of the ledger have each made a switch or a volume");
            }
        }
        self.finish = finishes.into_iter().find(|it| it.epoch == self.fleet.epoch);
        match is_across_a_scan {
            true => needs_scan("a scan has rebuilt the ledger since the backup, or just before it"),
            false => Ok(()),
        }
    }

    async fn check(
        &mut self,
        run: &Run<'_>,
        remains: &mut Remains,
        record: &Record,
        is_fenced: bool,
    ) -> Result<()> {
        self.note_finish();
        if record.dead.epoch.is_some() && !self.has_every_volume() {
            return needs_scan("a stale copy of the ledger has made a volume, which has slivers");
        }
        if self.nodes.latest_epoch() > self.fleet.epoch && !self.may_ignore_switch(record) {
            return needs_scan("the nodes know of a switch, or a scan, that no row records");
        }
        let is_left_out = |Node { profile, memo, high_water_mark: mark, .. }: &&Node| {
            // A newcomer of the lost commits may have slices of an ignored switch, or released ones.
            let is_a_newcomer = !self.fleet.history.was_scanned_after(mark.commit_number)
                && (memo.epoch > self.fleet.epoch || memo.slices.keys().all(Vec::is_empty));
            self.fleet.find(&profile.name).is_none() && !memo.slices.is_empty() && !is_a_newcomer
        };
        if let Some(node) = self.nodes.all.iter().find(is_left_out) {
            return needs_scan(format!("an earlier scan has left out {}", node.profile.name));
        }
        let opened = crate::keys::open(&self.fleet.data_keys, run.network.secrets());
        let used = self.fleet.data_keys.stored().ids().into_iter().chain(self.nodes.common_keys());
        if let Some(key) = used.into_iter().find(|&it| !opened.has(it)) {
            return needs_scan(format!("no secret opens the data key {key}, which may be needed"));
        }
        if !self.is_fenced_by(|node| !node.is_salvaging) {
            let why = "too few of the first volume's nodes answer to show every edit";
            return if run.runner.is_some() || is_fenced { bail!(why) } else { needs_scan(why) };
        }
        let progress = &mut self.progress;
        if record.check(true, &Consent::default(), progress).is_err() {
            return needs_scan("the record of edits has a gap");
        } else if progress.tokens_from.is_some() || !record.bypassed.is_empty() {
            return needs_scan("an earlier rebuild went on without some edits");
        }
        let tell = |line| {
            if is_fenced {
                (run.tell)(line)
            }
        };
        record.dead.tell(&tell);
        conflicts::judge(remains, progress, &record.bypassed, &tell).await?;
        // Not every edit can be taken back, so that begins at a snapshot.
        // A promoted standby's own were in flight beside the rows that it lacks, and may take effect.
        if record.has_spoiled_the_catalog && run.runner.is_none()
            || progress.verdicts.as_ref().is_some_and(|it| !it.to_take_back.is_empty())
        {
            return needs_scan("this copy has made edits that give way to another copy's");
        }
        progress.settings = record.settings.last(true, progress.verdicts.as_ref());
        self.copies = Copies::of(remains, progress).await?;
        Ok(())
    }

    /// By their numbers in the fleet.
    pub fn members(&self) -> BTreeMap<NodeId, &Node> {
        let by_name =
            BTreeMap::from_iter(self.nodes.members().iter().map(|it| (&it.profile.name, it)));
        let node = |member: &Member| by_name.get(&member.profile.name).copied();
        self.fleet.nodes().filter_map(|(id, member)| Some((id, node(member)?))).collect()
    }

    pub fn is_fenced_by(&self, counts: impl Fn(&Node) -> bool) -> bool {
        let members = self.members();
        self.fleet.is_fenced_by(|id| members.get(&id).is_some_and(|node| counts(node)))
    }

    /// If slivers have been sent to another, its numbers would be leased again.
    fn has_every_volume(&self) -> bool {
        self.nodes.volumes().iter().all(|it| it.index() < self.fleet.committee.len())
    }

    /// One of a dead history has confirmed nothing, however many nodes have heard of it.
    fn may_ignore_switch(&self, record: &Record) -> bool {
        let (members, Survey { nodes, fleet, .. }) = (self.members(), self);
        let epoch_of = |id| {
            let node = members.get(&id).filter(|it| !it.is_salvaging)?;
            Some(node.high_water_mark.epoch.max(node.memo.epoch))
        };
        let latest = nodes.latest_epoch();
        (record.dead.epoch >= Some(latest)
            || self.follows_a_lost_catch_up()
            || fleet.may_ignore_switch(latest, epoch_of))
            && nodes.finished() <= fleet.epoch
            && self.has_every_volume()
    }

    /// Whether the only later switch is the one with which a catch-up from this very fleet began. That
    /// keeps the committee, which gets its row before anything is confirmed. A scan skips as many
    /// epochs, but leaves a note on each disk.
    fn follows_a_lost_catch_up(&self) -> bool {
        let Survey { nodes, fleet, .. } = self;
        let is_explained = |epoch: Epoch| {
            let skipped = epoch.0.saturating_sub(fleet.epoch.0);
            skipped == 0 || skipped > 1 && skipped % Fleet::EPOCHS_SKIPPED == 1
        };
        let is_unscanned = |node: &Node| {
            node.last_rebuild.is_none_or(|it| it.commit_number <= fleet.history.last_scan())
        };
        nodes.all.iter().any(|node| node.term > fleet.history.last_rebuild())
            && is_explained(nodes.successors.epoch)
            && nodes.all.iter().all(|node| {
                is_unscanned(node) && is_explained(node.high_water_mark.epoch.max(node.memo.epoch))
            })
    }

    /// Those who have left may have been unplugged since, and their secrets have ended.
    fn note_finish(&mut self) {
        let (members, mut fleet) = (self.members(), self.fleet.clone());
        let has_all = |node: &Node, slice: Slice| {
            let alone = node.memo.slices.get(std::slice::from_ref(&node.profile.name));
            node.memo.finished >= self.fleet.epoch && alone.is_some_and(|it| it.contains(&slice))
        };
        let keeps = |node: &Node, slice: Slice| {
            node.memo
                .slices
                .iter()
                .any(|(names, slices)| !names.is_empty() && slices.contains(&slice))
        };
        let finished = self.finish.as_ref().map_or(self.nodes.finished(), |it| it.epoch);
        fleet.note_finish(finished, |slice, previous, holder| {
            self.finish.as_ref().is_some_and(|it| it.has_released(slice))
                || members.get(&holder).is_some_and(|it| has_all(it, slice))
                    && !members.get(&previous).is_some_and(|it| keeps(it, slice))
        });
        self.fleet = fleet;
    }
}
