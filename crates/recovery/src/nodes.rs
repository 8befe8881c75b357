//! Asking the nodes who they are, and which slices they have.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use protocol::{
    Call, DiskId, Epoch, HighWaterMark, Memo, NodeId, Serial, Shard, Slice, Successors, Volume,
    edits::RowId,
    fleet::Profile,
    to_node::{Inventory, TakeInventory},
};
use tokio::time::timeout;
use wire::{Network, Peer};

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
    /// The newest that any of them has.
    pub successors: Successors,
    /// Those of them that have secrets of their own.
    pub empty_with_secrets: Vec<(Profile, Serial)>,
    /// The fullest copy of each slice first.
    pub copies: BTreeMap<Slice, Vec<SliceCopy>>,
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
    /// Another data directory of its name is earlier in the list, or has not retired. It is only read from,
    /// and is no member of the new fleet.
    pub is_extra: bool,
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

    pub fn mentions(&self, slice: Slice) -> bool {
        self.memo.slices.values().any(|slices| slices.contains(&slice))
    }

    /// Whether it has the data directory that is meant, as far as either side says.
    pub fn is_on(&self, disk: Option<DiskId>) -> bool {
        self.disk.zip(disk).is_none_or(|(own, meant)| own == meant)
    }

    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let Profile { name, address, .. } = &self.profile;
        call_within(&self.peer, call, ANSWER_WITHIN)
            .await
            .with_context(|| format!("{name} at {address} has failed; mend it, or leave it out"))
    }
}

/// Also gives the serial of the node's secret.
async fn take_inventory(peer: &Peer) -> Result<(Inventory, Option<Serial>)> {
    let answer = timeout(INVENTORY_WITHIN, peer.call_with_party(&TakeInventory {})).await;
    let (inventory, party) = answer.context("it gave no answer")??;
    ensure!(party.may_be_called(&inventory.profile.name), "its secret was made for another name");
    Ok((inventory, party.serial()))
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

impl Nodes {
    pub async fn at(network: &Network, addresses: &[String]) -> Result<Nodes> {
        let mut listed = BTreeSet::new();
        let answers = addresses.iter().filter(|&it| listed.insert(it)).map(async |address| {
            let peer = network.peer(address);
            (address, take_inventory(&peer).await, peer)
        });
        // By how many of that name have come before, and the name.
        let (mut inventories, mut silent) = (BTreeMap::<_, (Inventory, _, _)>::new(), vec![]);
        let mut answers = join_all(answers).await;
        // A retired node's name is free, so the other of that name is the one to stay.
        answers.sort_by_key(|(_, answer, _)| answer.as_ref().is_ok_and(|it| it.0.memo.has_retired));
        for (address, answer, peer) in answers {
            match answer {
                Ok((inventory, serial)) => {
                    let mut key = (0, inventory.profile.name.clone());
                    while let Some((other, ..)) = inventories.get(&key) {
                        let name = &key.1;
                        ensure!(
                            other.disk.zip(inventory.disk).is_some_and(|(one, other)| one != other),
                            "two of the addresses have the data directory of {name}, or copies of it"
                        );
                        key.0 += 1;
                    }
                    inventories.insert(key, (inventory, serial, peer));
                }
                Err(why) => silent.push(format!("{address}: {why}")),
            }
        }
        ensure!(
            silent.is_empty(),
            "nothing was changed: {} nodes gave no inventory, such as {}",
            silent.len(),
            silent[0]
        );

        // An empty node may have joined the cluster that a coordinator made in the ledger's place.
        let is_unused = |it: &Inventory| {
            it.high_water_mark.is_none_or(|mark| mark.is_unused(!it.slices.is_empty()))
        };
        let used = inventories.values().find(|(inventory, ..)| !is_unused(inventory));
        if let Some(ours) = used.and_then(|(inventory, ..)| inventory.high_water_mark) {
            for (inventory, ..) in inventories.values_mut().filter(|it| is_unused(&it.0)) {
                inventory.high_water_mark.take_if(|mark| mark.cluster != ours.cluster);
            }
        }
        let marks = inventories.values().filter_map(|(inventory, ..)| inventory.high_water_mark);
        let newest = marks.max_by_key(|high_water_mark| high_water_mark.commit_number);
        let high_water_mark = newest.context("none of these nodes has ever joined a cluster")?;
        let (all, empty, empty_with_secrets, successors, copies) = Default::default();
        let mut nodes =
            Nodes { high_water_mark, all, empty, empty_with_secrets, successors, copies };
        for (inventory, serial, peer) in inventories.into_values() {
            nodes.add(inventory, serial, peer.expecting(serial))?;
        }
        let joined = BTreeSet::from_iter(nodes.names());
        if let Some(name) = nodes.empty.iter().find(|name| joined.contains(name)) {
            bail!("nothing was changed: one of the nodes called {name} is empty; leave it out");
        }
        for copies in nodes.copies.values_mut() {
            copies.sort_by_key(|copy| std::cmp::Reverse(copy.primaries));
        }
        Ok(nodes)
    }

    fn add(&mut self, inventory: Inventory, serial: Option<Serial>, peer: Peer) -> Result<()> {
        let Inventory { profile, high_water_mark, slices, memo, successors, .. } = inventory;
        let Inventory { is_salvaging, disk, disk_rate, last_edit, .. } = inventory;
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
        if successors.epoch > self.successors.epoch {
            self.successors = successors;
        }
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
            is_extra,
            peer,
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
        let have_any = BTreeSet::from_iter(self.copies.values().flatten().map(|copy| copy.node));
        let is_blank =
            |(id, node): &(_, &Node)| !have_any.contains(id) && node.memo == Memo::default();
        let nodes = (0..).map(NodeId).zip(&self.all);
        nodes.filter(is_blank).map(|(_, node)| &node.profile.name).collect()
    }

    /// What is in the memos of over a third of the nodes that hold slivers, in the order found. So
    /// no one node can add to it, and many may be out of date.
    pub fn remembered<T: Copy + Ord, I: IntoIterator<Item = T>>(
        &self,
        of: impl Fn(&Memo) -> I,
    ) -> Vec<T> {
        let have_any = BTreeSet::from_iter(self.copies.values().flatten().map(|copy| copy.node));
        let nodes = (0..).map(NodeId).zip(&self.all);
        let holders = nodes.filter(|(node, _)| have_any.is_empty() || have_any.contains(node));
        let memos =
            Vec::from_iter(holders.map(|(_, it)| &it.memo).filter(|it| !it.keys.is_empty()));
        let (mut counts, mut found) = (BTreeMap::<T, usize>::new(), vec![]);
        for memo in &memos {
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
        let fingerprint = |Node { profile, high_water_mark: mark, disk, is_extra, .. }: &Node| {
            let HighWaterMark { cluster, commit_number, .. } = mark;
            let text = format!("{cluster} {commit_number} {} {disk:?} {is_extra}", profile.name);
            u64::from_le_bytes(
                *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
            )
        };
        let settled = self.all.iter().filter(|node| !node.is_salvaging);
        self.all.iter().map(fingerprint).chain(settled.map(|node| !fingerprint(node))).collect()
    }
}
