//! Asking the nodes who they are, and which slices they have.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use protocol::{
    Call, ClusterId, CommitNumber, DiskId, Epoch, HighWaterMark, LastRebuild, Memo, NodeId, Serial,
    Shard, Slice, Successors, Volume,
    edits::RowId,
    fleet::{Fleet, Profile},
    keys::{DataKeys, KeyId, Keyring},
    to_node::{Allegiance, Inventory, TakeInventory},
};
use tokio::time::timeout;
use wire::{Network, Peer};

use crate::progress::Undone;

/// A node says by itself, and far sooner, that its disk hangs. This is for whatever else may.
const ANSWER_WITHIN: Duration = Duration::from_secs(300);

/// An inventory comes from memory.
const INVENTORY_WITHIN: Duration = Duration::from_secs(60);

pub struct Nodes {
    /// The newest that any of them has seen.
    pub high_water_mark: HighWaterMark,
    /// Those that have ever joined, numbered afresh. The [extra](Node::is_extra) ones come last.
    pub all: Vec<Node>,
    /// The names of the others. Their disks may only be unmounted.
    pub empty: Vec<String>,
    /// The newest that any of them has, with the highest count of volumes.
    pub successors: Successors,
    /// Those of them that have secrets of their own.
    pub empty_with_secrets: Vec<(Profile, Serial)>,
    /// The fullest copy of each slice first.
    pub copies: BTreeMap<Slice, Vec<SliceCopy>>,
    /// All the wraps that any of them has.
    pub keys: Keyring,
    /// Those of theirs and of the backup that the secrets [open](crate::keys::open).
    pub opened_keys: DataKeys,
    /// How many have each key.
    key_holders: BTreeMap<KeyId, usize>,
}

pub struct Node {
    pub profile: Profile,
    pub high_water_mark: HighWaterMark,
    pub memo: Memo,
    /// Of its own secret, unless it has the join secret.
    pub serial: Option<Serial>,
    /// It may have more than it lists, so it stands for none of its shards.
    pub is_salvaging: bool,
    pub disk: Option<DiskId>,
    pub disk_rate: Option<u64>,
    pub last_edit: RowId,
    pub last_rebuild: Option<LastRebuild>,
    /// By its own memo, by those of the others that have its secret as ended, or by the operator's word.
    pub has_retired: bool,
    /// By the operator.
    is_named_as_retired: bool,
    /// The memos had it as retired, and the record of edits doesn't. Its fingerprint goes by the memos.
    is_overruled: bool,
    /// It has retired, and another data directory has its name. So it is no member of the new fleet.
    pub is_extra: bool,
    /// The one at which it has answered.
    pub address: String,
    pub term: CommitNumber,
    pub allegiance: Allegiance,
    pub last_block: u32,
    peer: Peer,
}

impl Node {
    /// A node that has missed a whole change may have been replaced in it, and can't know.
    pub fn is_informed(&self, finished: Epoch) -> bool {
        // Its mark says nothing for an old memo: a restored ledger or a rebuild gives it one, and no
        // memo. It speaks for a node that has no memo, or that may be about to write the first
        // committee's.
        let goes_by_mark = self.memo == Memo::default() || finished == Epoch(1);
        self.memo.epoch >= finished || goes_by_mark && self.high_water_mark.epoch >= finished
    }

    /// It then has only a checkpoint's mark, with no epoch.
    pub fn has_lost_identity(&self) -> bool {
        self.high_water_mark.epoch == Epoch(0)
    }

    pub fn was_scanned_by(&self, rebuild: Option<LastRebuild>) -> bool {
        rebuild.is_some() && self.last_rebuild == rebuild
    }

    pub fn mentions(&self, slice: Slice) -> bool {
        self.memo.slices.values().any(|slices| slices.contains(&slice))
    }

    /// Whether it has the data directory that is meant, as far as either side says.
    pub fn is_on(&self, disk: Option<DiskId>) -> bool {
        self.disk.zip(disk).is_none_or(|(own, meant)| own == meant)
    }

    /// The same for all that share a clock. On loopback a domain stands for a machine.
    pub fn machine(&self) -> (Option<IpAddr>, Option<String>) {
        let ip = self.peer.ip().map(|it| it.to_canonical());
        (ip, ip.is_none_or(|it| it.is_loopback()).then(|| self.profile.domain.clone()))
    }

    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let Profile { name, address, .. } = &self.profile;
        call_within(&self.peer, call, ANSWER_WITHIN)
            .await
            .with_context(|| format!("{name} at {address} has failed; mend it, or leave it out"))
    }
}

async fn take_inventory(network: &Network, address: &str, limit: Duration) -> Result<Answer> {
    let peer = network.peer(address);
    let answer = timeout(limit, peer.call_with_party(&TakeInventory {})).await;
    let (inventory, party) = answer.context("it gave no answer")??;
    ensure!(party.may_be_called(&inventory.profile.name), "its secret was made for another name");
    let (address, serial) = (address.into(), party.serial());
    Ok(Answer { address, inventory, serial, peer, has_retired: false, is_named_as_retired: false })
}

async fn call_within<C: Call>(peer: &Peer, call: &C, limit: Duration) -> Result<C::Reply> {
    Ok(timeout(limit, peer.call(call)).await.context("it gave no answer")??)
}

/// How much one node has of one slice.
pub struct SliceCopy {
    pub node: NodeId,
    pub primaries: u64,
    pub bytes: u64,
}

/// What is in the memos of over a third of the nodes that hold slivers, in the order found. So no one
/// node can add to it, and many may be out of date. Each memo comes with whether its node has any.
fn remembered<T: Copy + Ord, I: IntoIterator<Item = T>>(
    mut memos: Vec<(&Memo, bool)>,
    of: impl Fn(&Memo) -> I,
) -> Vec<T> {
    let is_empty = memos.iter().all(|(_, has_any)| !has_any);
    memos.retain(|(memo, has_any)| (is_empty || *has_any) && !memo.keys.is_empty());
    let (mut counts, mut found) = (BTreeMap::<T, usize>::new(), vec![]);
    for (memo, _) in &memos {
        let mut counted = BTreeSet::new();
        for item in of(memo).into_iter().filter(|&it| counted.insert(it)) {
            let count = counts.entry(item).or_default();
            *count += 1;
            if *count == memos.len() / 3 + 1 {
                found.push(item);
            }
        }
    }
    found
}

/// From one of the listed addresses.
#[derive(Clone)]
pub struct Answer {
    address: String,
    inventory: Inventory,
    serial: Option<Serial>,
    peer: Peer,
    has_retired: bool,
    is_named_as_retired: bool,
}

impl Answer {
    pub fn cluster(&self) -> Option<ClusterId> {
        let has_slivers = !self.inventory.slices.is_empty();
        Some(self.inventory.high_water_mark.filter(|it| !it.is_unused(has_slivers))?.cluster)
    }

    /// One node may be known by several addresses.
    pub fn disk(&self) -> Option<DiskId> {
        self.inventory.disk
    }
}

fn note_retired(answers: &mut [Answer], named: &[String]) -> Result<()> {
    let memos = answers.iter().map(|it| (&it.inventory.memo, !it.inventory.slices.is_empty()));
    let ended = BTreeSet::from_iter(remembered(memos.collect(), |memo| memo.ended.serials.clone()));
    for it in &mut *answers {
        it.has_retired =
            it.inventory.memo.has_retired || it.serial.is_some_and(|it| ended.contains(&it));
    }
    for word in named {
        let is_meant = |it: &&mut Answer| [&it.address, &it.inventory.profile.name].contains(&word);
        match &mut Vec::from_iter(answers.iter_mut().filter(is_meant))[..] {
            [one] => (one.has_retired, one.is_named_as_retired) = (true, true),
            [] => bail!("nothing was changed: --retired has {word}, which is no listed node"),
            _ => bail!(
                "nothing was changed: several nodes are called {word}; give --retired an address"
            ),
        }
    }
    Ok(())
}

/// One directory of each name, and then the others. Those must have retired: which of two is to stay
/// can't be guessed, since the one that was last in use may be an empty mount point.
fn members_first(mut answers: Vec<Answer>) -> Result<Vec<Answer>> {
    answers.sort_by_cached_key(|Answer { inventory: it, has_retired, .. }| {
        (it.profile.name.clone(), *has_retired, Reverse((it.memo.epoch, it.memo.commit_number)))
    });
    let (mut places, mut undecided) = (vec![], vec![]);
    for same in answers.chunk_by(|a, b| a.inventory.profile.name == b.inventory.profile.name) {
        places.extend(0..same.len());
        let [first, _, ..] = same else { continue };
        let (name, disks) =
            (&first.inventory.profile.name, same.iter().map(|it| it.inventory.disk));
        ensure!(
            BTreeSet::from_iter(disks.flatten()).len() == same.len(),
            "two of the addresses have the data directory of {name}, or copies of it"
        );
        ensure!(
            same.iter().all(|it| it.inventory.high_water_mark.is_some()),
            "nothing was changed: one of the nodes called {name} is empty; leave it out"
        );
        let describe = |Answer { address, inventory: it, .. }: &Answer| {
            let bytes: u64 = it.slices.iter().map(|slice| slice.bytes).sum();
            format!("at {address} (last in epoch {}, with {bytes} bytes)", it.memo.epoch)
        };
        let staying = Vec::from_iter(same.iter().filter(|it| !it.has_retired).map(describe));
        undecided.extend((staying.len() > 1).then(|| format!("{name} {}", staying.join(" and "))));
    }
    ensure!(
        undecided.is_empty(),
        "nothing was changed: only one data directory of a name can stay, and there are {}. Give \
         --retired the address of each that had retired, or is not to stay. It is still read",
        undecided.join(", and ")
    );
    let mut answers = Vec::from_iter(places.into_iter().zip(answers));
    answers.sort_by_key(|(place, _)| *place);
    Ok(answers.into_iter().map(|(_, answer)| answer).collect())
}

impl Nodes {
    /// The operator says that those with the names or addresses in `retired` have retired. Nothing
    /// depends on the order of either list.
    pub async fn at(network: &Network, addresses: &[String], retired: &[String]) -> Result<Nodes> {
        let asked = BTreeSet::from_iter(addresses).into_iter().map(async |address| {
            match take_inventory(network, address, INVENTORY_WITHIN).await {
                Ok(it) if it.inventory.allegiance == Allegiance::None => Ok(it),
                Ok(_) => Err(format!("{address}: {}", Allegiance::NOT_NONE)),
                Err(why) => Err(format!("{address}: {why}")),
            }
        });
        let (mut answers, mut silent) = (Vec::<Answer>::new(), vec![]);
        for answer in join_all(asked).await {
            match answer {
                Ok(answer) => answers.push(answer),
                Err(why) => silent.push(why),
            }
        }
        ensure!(
            silent.is_empty(),
            "nothing was changed: {} nodes gave no inventory, such as {}",
            silent.len(),
            silent[0]
        );
        Nodes::of(answers, retired)
    }

    /// Leaves out those that don't answer in time.
    pub async fn ask(network: &Network, addresses: &[String], limit: Duration) -> Vec<Answer> {
        let asked = addresses.iter().map(|address| take_inventory(network, address, limit));
        join_all(asked).await.into_iter().flatten().collect()
    }

    pub fn of(mut answers: Vec<Answer>, retired: &[String]) -> Result<Nodes> {
        // An empty node may have joined the cluster that a coordinator made in the ledger's place.
        let is_unused = |it: &Inventory| {
            it.high_water_mark.is_none_or(|mark| mark.is_unused(!it.slices.is_empty()))
        };
        let used = answers.iter().find(|it| !is_unused(&it.inventory));
        if let Some(ours) = used.and_then(|it| it.inventory.high_water_mark) {
            for it in answers.iter_mut().filter(|it| is_unused(&it.inventory)) {
                it.inventory.high_water_mark.take_if(|mark| mark.cluster != ours.cluster);
            }
        }
        note_retired(&mut answers, retired)?;
        let marks = answers.iter().filter_map(|it| it.inventory.high_water_mark);
        let newest = marks.max_by_key(|high_water_mark| high_water_mark.commit_number);
        let high_water_mark = newest.context("none of these nodes has ever joined a cluster")?;
        let (all, empty, empty_with_secrets, successors, copies) = Default::default();
        let (keys, opened_keys, key_holders) = Default::default();
        let mut nodes = Nodes {
            high_water_mark,
            all,
            empty,
            empty_with_secrets,
            successors,
            copies,
            keys,
            opened_keys,
            key_holders,
        };
        for answer in members_first(answers)? {
            nodes.add(answer)?;
        }
        for copies in nodes.copies.values_mut() {
            copies.sort_by_key(|copy| Reverse(copy.primaries));
        }
        Ok(nodes)
    }

    /// Memos may be older than a `retire --undo`. A backup of a later epoch knows better, and the node
    /// may have taken slivers since.
    pub fn note_undone_retirements(&mut self, backup: &Fleet) {
        let staying = || backup.members.iter().filter(|it| !it.leaving);
        let serials = BTreeSet::from_iter(staying().filter_map(|it| it.serial));
        let disks = BTreeSet::from_iter(staying().filter_map(|it| it.disk));
        for node in self.all.iter_mut().filter(|it| it.memo.epoch < backup.epoch) {
            node.memo.ended.serials.retain(|it| !serials.contains(it));
            node.memo.has_retired &= node.disk.is_none_or(|it| !disks.contains(&it));
        }
        self.judge_retirements_again();
    }

    /// With no such backup the record of edits knows, since an undoing is stored on the nodes.
    pub fn note_recorded_undoings(&mut self, undone: &Undone) {
        let before = Vec::from_iter(self.all.iter().map(|it| it.has_retired));
        for Node { memo, disk, .. } in &mut self.all {
            let is_known = |commit: Option<&_>| commit.is_none_or(|&it| it <= memo.commit_number);
            memo.has_retired &= is_known(disk.and_then(|it| undone.disks.get(&it)));
            memo.ended.serials.retain(|it| is_known(undone.serials.get(it)));
        }
        self.judge_retirements_again();
        for (node, had_retired) in self.all.iter_mut().zip(before) {
            node.is_overruled = had_retired && !node.has_retired;
        }
    }

    /// The data keys that over a third of them have, so that no one node has made them up.
    pub fn common_keys(&self) -> Vec<KeyId> {
        self.key_holders
            .iter()
            .filter(|(_, count)| 3 * **count > self.all.len())
            .map(|it| *it.0)
            .collect()
    }

    fn judge_retirements_again(&mut self) {
        let ended = BTreeSet::from_iter(self.remembered(|memo| memo.ended.serials.clone()));
        for node in self.all.iter_mut().filter(|it| !it.is_extra && !it.is_named_as_retired) {
            node.has_retired &=
                node.memo.has_retired || node.serial.is_some_and(|it| ended.contains(&it));
        }
    }

    fn add(
        &mut self,
        Answer { inventory, serial, peer, has_retired, is_named_as_retired, address }: Answer,
    ) -> Result<()> {
        self.keys.merge(&inventory.keys);
        inventory
            .keys
            .ids()
            .into_iter()
            .for_each(|id| *self.key_holders.entry(id).or_default() += 1);
        let Inventory { term, allegiance, last_block, .. } = inventory;
        let Inventory { profile, high_water_mark, slices, memo, successors, .. } = inventory;
        let Inventory { is_salvaging, disk, disk_rate, last_edit, last_rebuild, .. } = inventory;
        let Some(high_water_mark @ HighWaterMark { cluster, epoch, .. }) = high_water_mark else {
            let name = &profile.name;
            ensure!(slices.is_empty(), "{name} can't say whose slivers it has; leave it out");
            self.empty.push(name.clone());
            self.empty_with_secrets.extend(serial.map(|serial| (profile, serial)));
            return Ok(());
        };
        let (name, others) = (&profile.name, self.high_water_mark.cluster);
        ensure!(cluster == others, "{name} is of cluster {cluster}, and others are of {others}");
        self.high_water_mark.epoch = self.high_water_mark.epoch.max(epoch);
        let volumes = successors.volumes.max(self.successors.volumes);
        if successors.epoch > self.successors.epoch {
            self.successors = successors;
        }
        self.successors.volumes = volumes;
        let (node, is_extra) = (NodeId(self.all.len() as u32), self.names().any(|it| it == name));
        for it in slices {
            let copy = SliceCopy { node, primaries: it.primaries, bytes: it.bytes };
            self.copies.entry(it.slice).or_default().push(copy);
        }
        self.all.push(Node {
            profile,
            high_water_mark,
            memo,
            serial,
            is_salvaging,
            disk,
            disk_rate,
            last_edit,
            last_rebuild,
            has_retired,
            is_named_as_retired,
            is_overruled: false,
            is_extra,
            address,
            term,
            allegiance,
            last_block,
            peer: peer.expecting(serial),
        });
        Ok(())
    }

    pub fn members(&self) -> &[Node] {
        &self.all[..self.all.partition_point(|node| !node.is_extra)]
    }

    pub fn extras(&self) -> &[Node] {
        &self.all[self.members().len()..]
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.all.iter().map(|node| &node.profile.name)
    }

    /// The last change that any of them knows to have finished.
    pub fn finished(&self) -> Epoch {
        self.all.iter().map(|node| node.memo.finished).max().unwrap_or_default()
    }

    /// The last switch that any of them has heard of.
    pub fn latest_epoch(&self) -> Epoch {
        let memos = self.all.iter().map(|it| it.memo.epoch);
        memos.fold(self.high_water_mark.epoch, Ord::max).max(self.successors.epoch)
    }

    /// The rebuild whose ledger they have last followed, if they know of no change that it has finished.
    /// Nothing that it scanned has been released since. Any other may have been only a rehearsal.
    pub fn fresh_rebuild(&self) -> Option<LastRebuild> {
        let followed = self.memos().last()?.rebuild_id?;
        let mut rebuilds = self.all.iter().filter_map(|it| it.last_rebuild);
        rebuilds.find(|it| it.id == Some(followed)).filter(|it| self.finished() < it.epoch)
    }

    /// The memos of those that are informed, the newest last.
    pub fn memos(&self) -> Vec<&Memo> {
        let finished = self.finished();
        let informed = self.all.iter().filter(|it| it.is_informed(finished));
        let mut memos = Vec::from_iter(informed.map(|it| &it.memo));
        memos.sort_by_key(|memo| (memo.epoch, memo.commit_number));
        memos
    }

    /// For each slice, the newest memo that says who has it, and those names.
    pub fn custodians(&self) -> BTreeMap<Slice, (&Memo, &[String])> {
        let mut custodians = BTreeMap::new();
        for memo in self.memos() {
            for (names, slices) in memo.slices.iter().filter(|(names, _)| !names.is_empty()) {
                custodians.extend(slices.iter().map(|&it| (it, (memo, &names[..]))));
            }
        }
        custodians
    }

    /// The names of those that have joined, but have no sliver and no memo. So it is with an empty
    /// mount point that has met a restored ledger.
    pub fn blank(&self) -> BTreeSet<&String> {
        let have_any = self.having_any();
        let is_blank =
            |(id, node): &(_, &Node)| !have_any.contains(id) && node.memo == Memo::default();
        let nodes = (0..).map(NodeId).zip(&self.all);
        nodes.filter(is_blank).map(|(_, node)| &node.profile.name).collect()
    }

    pub fn having_any(&self) -> BTreeSet<NodeId> {
        self.copies.values().flatten().map(|copy| copy.node).collect()
    }

    pub fn have_memos(&self) -> bool {
        self.all.iter().any(|node| node.memo != Memo::default())
    }

    /// See [`remembered`].
    pub fn remembered<T: Copy + Ord, I: IntoIterator<Item = T>>(
        &self,
        of: impl Fn(&Memo) -> I,
    ) -> Vec<T> {
        let (have_any, nodes) = (self.having_any(), (0..).map(NodeId).zip(&self.all));
        remembered(nodes.map(|(id, node)| (&node.memo, have_any.contains(&id))).collect(), of)
    }

    /// Those of which any node has anything.
    pub fn volumes(&self) -> BTreeSet<Volume> {
        self.copies.keys().map(|slice| slice.volume).collect()
    }

    pub fn copies_in(&self, volume: Volume) -> impl Iterator<Item = &SliceCopy> {
        let slice = |shard| Slice { volume, shard: Shard(shard) };
        self.copies.range(slice(0)..=slice(u16::MAX)).flat_map(|(_, copies)| copies)
    }

    /// Those that have anything of a volume.
    pub fn having(&self, volume: Volume) -> impl Iterator<Item = &Node> {
        let nodes = BTreeSet::from_iter(self.copies_in(volume).map(|copy| copy.node));
        nodes.into_iter().map(|node| &self.all[node.index()])
    }

    /// What one slice has, on average, in each volume of which there is any.
    pub fn slice_bytes(&self) -> BTreeMap<Volume, u64> {
        let mut sums = BTreeMap::<_, (u64, u64)>::new();
        for (slice, copies) in &self.copies {
            let (bytes, count) = sums.entry(slice.volume).or_default();
            (*bytes, *count) = (*bytes + copies[0].bytes, *count + 1);
        }
        sums.into_iter().map(|(volume, (bytes, count))| (volume, bytes / count)).collect()
    }

    /// About how many stripes they have between them.
    pub fn stripes(&self) -> u64 {
        self.volumes().into_iter().map(|volume| self.stripes_in(volume)).sum()
    }

    pub fn stripes_in(&self, volume: Volume) -> u64 {
        self.copies_in(volume).map(|copy| copy.primaries).max().unwrap_or(0)
    }

    /// A number for each node, which changes whenever the node joins a ledger or gets another disk.
    /// Otherwise only a rebuild stores or deletes there, so what a rebuild has learned of it stays true.
    /// One that is not salvaging has a second, since it may list more than it did then.
    pub fn fingerprints(&self) -> BTreeSet<u64> {
        let fingerprint = |Node {
                               profile,
                               high_water_mark: mark,
                               disk,
                               has_retired,
                               is_overruled,
                               ..
                           }: &Node| {
            let has_retired = has_retired | is_overruled;
            let HighWaterMark { cluster, commit_number, .. } = mark;
            let text = format!("{cluster} {commit_number} {} {disk:?} {has_retired}", profile.name);
            u64::from_le_bytes(
                *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
            )
        };
        let settled = self.all.iter().filter(|node| !node.is_salvaging);
        self.all.iter().map(fingerprint).chain(settled.map(|node| !fingerprint(node))).collect()
    }
}
