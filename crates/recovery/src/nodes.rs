//! Asking the nodes who they are, and which slices they have.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use protocol::{
    Call, HighWaterMark, Memo, NodeId, Shard, Slice, Successors, Volume,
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
    /// Those that have ever joined, numbered afresh.
    pub all: Vec<Node>,
    /// The names of the others. Their disks may only be unmounted.
    pub empty: Vec<String>,
    /// The newest that any of them has.
    pub successors: Successors,
    /// The fullest copy of each slice first.
    pub copies: BTreeMap<Slice, Vec<SliceCopy>>,
}

pub struct Node {
    pub profile: Profile,
    pub high_water_mark: HighWaterMark,
    pub memo: Memo,
    peer: Peer,
}

impl Node {
    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let Profile { name, address, .. } = &self.profile;
        call_within(&self.peer, call, ANSWER_WITHIN)
            .await
            .with_context(|| format!("{name} at {address} has failed; mend it, or leave it out"))
    }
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
        let addresses: BTreeSet<_> = addresses.iter().collect();
        let answers = addresses.into_iter().map(async |address| {
            let peer = network.peer(address);
            (address, call_within(&peer, &TakeInventory {}, INVENTORY_WITHIN).await, peer)
        });
        let (mut inventories, mut silent) = (BTreeMap::new(), vec![]);
        for (address, answer, peer) in join_all(answers).await {
            match answer {
                Ok(inventory) => {
                    let name = inventory.profile.name.clone();
                    let duplicate = inventories.insert(name.clone(), (inventory, peer));
                    ensure!(duplicate.is_none(), "two of the addresses have a node called {name}");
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

        let marks = inventories.values().filter_map(|(inventory, _)| inventory.high_water_mark);
        let newest = marks.max_by_key(|high_water_mark| high_water_mark.commit_number);
        let high_water_mark = newest.context("none of these nodes has ever joined a cluster")?;
        let (all, empty, successors, copies) = Default::default();
        let mut nodes = Nodes { high_water_mark, all, empty, successors, copies };
        for (inventory, peer) in inventories.into_values() {
            nodes.add(inventory, peer)?;
        }
        for copies in nodes.copies.values_mut() {
            copies.sort_by_key(|copy| std::cmp::Reverse(copy.primaries));
        }
        Ok(nodes)
    }

    fn add(
        &mut self,
        Inventory { profile, high_water_mark, slices, memo, successors }: Inventory,
        peer: Peer,
    ) -> Result<()> {
        let Some(high_water_mark @ HighWaterMark { cluster, epoch, .. }) = high_water_mark else {
            self.empty.push(profile.name);
            return Ok(());
        };
        let (name, others) = (&profile.name, self.high_water_mark.cluster);
        ensure!(cluster == others, "{name} is of cluster {cluster}, and others are of {others}");
        self.high_water_mark.epoch = self.high_water_mark.epoch.max(epoch);
        if successors.epoch > self.successors.epoch {
            self.successors = successors;
        }
        let node = NodeId(self.all.len() as u32);
        for it in slices {
            let copy = SliceCopy { node, primaries: it.primaries, bytes: it.bytes };
            self.copies.entry(it.slice).or_default().push(copy);
        }
        self.all.push(Node { profile, high_water_mark, memo, peer });
        Ok(())
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.all.iter().map(|node| &node.profile.name)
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
        let most = |volume| self.copies_in(volume).map(|copy| copy.primaries).max();
        self.volumes().into_iter().filter_map(most).sum()
    }

    /// A number for each node, which changes whenever the node joins a ledger or gets another disk.
    /// Otherwise only a rebuild stores or deletes there, so what a rebuild has learned of it stays true.
    pub fn fingerprints(&self) -> BTreeSet<u64> {
        let fingerprint = |Node { profile, high_water_mark: mark, .. }: &Node| {
            let text = format!("{} {} {}", mark.cluster, mark.commit_number, profile.name);
            u64::from_le_bytes(
                *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
            )
        };
        self.all.iter().map(fingerprint).collect()
    }
}
