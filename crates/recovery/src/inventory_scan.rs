//! Asking the nodes what they hold, and which stripes that adds up to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use protocol::{
    CertifiedStripe, HighWaterMark, NodeId, Shard, ShardSet, Slice, Stripe, StripeId, StripeSet,
    Volume,
    fleet::Profile,
    to_node::{Identify, Inventory, TakeInventory},
};
use wire::{Network, Peer};

/// Stripes that a node is asked about at a time.
const PAGE: usize = 2048;

pub struct InventoryScan {
    /// The newest that any of them has seen.
    pub high_water_mark: HighWaterMark,
    /// Those that have ever joined, numbered afresh.
    pub nodes: Vec<(Profile, Peer)>,
    /// The fullest copy of each slice first.
    pub copies: BTreeMap<Slice, Vec<SliceCopy>>,
}

/// What one node has of one slice.
pub struct SliceCopy {
    pub node: NodeId,
    primaries: StripeSet,
    secondaries: StripeSet,
}

impl InventoryScan {
    pub async fn of(network: &Network, addresses: &[String]) -> Result<InventoryScan> {
        let addresses: BTreeSet<_> = addresses.iter().collect();
        let answers = addresses.into_iter().map(async |address| {
            let peer = network.peer(address);
            (address, peer.call(&TakeInventory).await, peer)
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
        let mut scan = InventoryScan { high_water_mark, nodes: vec![], copies: BTreeMap::new() };
        for (inventory, peer) in inventories.into_values() {
            scan.add(inventory, peer)?;
        }
        for copies in scan.copies.values_mut() {
            copies.sort_by_key(|copy| std::cmp::Reverse(copy.primaries.len()));
        }
        Ok(scan)
    }

    fn add(
        &mut self,
        Inventory { profile, high_water_mark, slices }: Inventory,
        peer: Peer,
    ) -> Result<()> {
        let Some(HighWaterMark { cluster, epoch, .. }) = high_water_mark else { return Ok(()) };
        let (name, others) = (&profile.name, self.high_water_mark.cluster);
        ensure!(cluster == others, "{name} is of cluster {cluster}, and others are of {others}");
        self.high_water_mark.epoch = self.high_water_mark.epoch.max(epoch);
        let node = NodeId(self.nodes.len() as u32);
        for (slice, [primaries, secondaries]) in slices {
            self.copies.entry(slice).or_default().push(SliceCopy { node, primaries, secondaries });
        }
        self.nodes.push((profile, peer));
        Ok(())
    }

    pub fn volumes(&self) -> usize {
        self.copies.last_key_value().map_or(0, |(slice, _)| slice.volume.index() + 1)
    }

    /// The stripes that can be read, each with the shards that have it, and the fragments: those
    /// of which there is something, but too little.
    pub async fn stripes(&self) -> Result<(Vec<CertifiedStripe>, Vec<StripeId>)> {
        let (mut readable, mut fragments) = (vec![], vec![]);
        for volume in (0..self.volumes() as u16).map(Volume) {
            let (stripes, nameless) = self.identify(volume).await?;
            fragments.extend(nameless.iter().map(|number| StripeId { volume, number }));
            for stripe in stripes {
                match self.weigh(stripe) {
                    Some(certified) => readable.push(certified),
                    None => fragments.push(stripe.id),
                }
            }
        }
        Ok((readable, fragments))
    }

    fn copies_in(&self, volume: Volume) -> impl Iterator<Item = (Slice, &SliceCopy)> {
        let slice = |shard| Slice { volume, shard: Shard(shard) };
        let slices = self.copies.range(slice(0)..=slice(u16::MAX));
        slices.flat_map(|(&slice, copies)| copies.iter().map(move |copy| (slice, copy)))
    }

    /// Asks one holder about each stripe. Also gives those that no holder could describe.
    async fn identify(&self, volume: Volume) -> Result<(Vec<Stripe>, StripeSet)> {
        let (mut stripes, mut known, mut held) = (vec![], StripeSet::new(), StripeSet::new());
        for (slice, SliceCopy { node, primaries, secondaries }) in self.copies_in(volume) {
            let (profile, peer) = &self.nodes[node.index()];
            let unknown = (primaries | secondaries) - &known;
            for page in unknown.iter().collect::<Vec<_>>().chunks(PAGE) {
                let found = peer.call(&Identify(slice, page.iter().copied().collect())).await;
                let found = found.with_context(|| format!("{} went away", profile.name))?;
                known.extend(found.iter().map(|stripe| stripe.id.number));
                stripes.extend(found);
            }
            held |= unknown;
        }
        Ok((stripes, held - known))
    }

    fn weigh(&self, stripe: Stripe) -> Option<CertifiedStripe> {
        let HighWaterMark { code, epoch, .. } = self.high_water_mark;
        let having = |(slice, copy): (Slice, &SliceCopy)| {
            copy.primaries.contains(stripe.id.number).then_some(slice.shard)
        };
        let shards: ShardSet = self.copies_in(stripe.id.volume).filter_map(having).collect();
        let readable =
            stripe.layout(code).can_decode(shards.iter().map(|it| stripe.sliver_on(code, it)));
        readable.then_some(CertifiedStripe { stripe, epoch, shards: shards.len() as u16 })
    }
}
