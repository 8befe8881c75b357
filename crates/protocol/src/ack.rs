//! A node's statement that slivers are durably on its disk.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, NodeId, Secret, Secrets, Shard, Stripe, fleet::Fleet};

/// "I held both slivers of these shards of the stripe, after this epoch had begun."
///
/// It counts only in that epoch, for the shards that the node holds in it, and until the node has
/// joined again. A start may set the slivers aside, and a full disk keeps only what is certified by then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub node: NodeId,
    pub shards: Vec<Shard>,
    #[serde(with = "serde_bytes")]
    mac: [u8; 16],
    #[serde(default)]
    pub incarnation: Option<Incarnation>,
    /// For the gateway, which takes it out.
    #[serde(default)]
    pub timing: Option<PutTiming>,
    /// So is this.
    #[serde(default)]
    pub report: Option<Box<PutReport>>,
}

/// The answer to a [`PutQuery`](crate::to_node::PutQuery).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PutReport {
    /// Whether an audit would find those stripes' primaries, for every shard that is acknowledged.
    pub has_earlier: bool,
    /// It keeps the place of a field of release 0.2.0.
    pub unused_1: Option<crate::Marks>,
}

/// Where a put has spent its time in a node, in milliseconds. It only names a bottleneck.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PutTiming {
    pub disk: u16,
    pub processor: u16,
}

impl Ack {
    /// Whether it was made with the secret of the node that it names, or with one of these join
    /// secrets.
    pub fn is_genuine(&self, join: &Secrets, fleet: &Fleet, epoch: Epoch, stripe: &Stripe) -> bool {
        self.key_among(join, fleet, epoch, stripe).is_some()
    }

    fn key_among(
        &self,
        join: &Secrets,
        fleet: &Fleet,
        epoch: Epoch,
        stripe: &Stripe,
    ) -> Option<AckKey> {
        let node = fleet.members.get(self.node.index()).and_then(|member| member.identity());
        let key = |it: &Secret| Some(AckKey::new(it)).filter(|it| it.made(self, epoch, stripe));
        let own = |join: &Secret| key(&join.of_node(node.as_ref()?));
        join.accepted().iter().find_map(|it| own(it).or_else(|| key(it)))
    }
}

/// Checks many stripes' acknowledgements, and derives each node's key once.
pub struct AckKeys<'a> {
    join: &'a Secrets,
    fleet: &'a Fleet,
    found: BTreeMap<NodeId, AckKey>,
}

impl<'a> AckKeys<'a> {
    pub fn new(join: &'a Secrets, fleet: &'a Fleet) -> AckKeys<'a> {
        AckKeys { join, fleet, found: BTreeMap::new() }
    }

    /// As [`Ack::is_genuine`].
    pub fn is_genuine(&mut self, ack: &Ack, epoch: Epoch, stripe: &Stripe) -> bool {
        if self.found.get(&ack.node).is_some_and(|key| key.made(ack, epoch, stripe)) {
            return true;
        }
        let key = ack.key_among(self.join, self.fleet, epoch, stripe);
        key.map(|key| self.found.insert(ack.node, key)).is_some()
    }
}

/// Makes and checks acknowledgements.
pub struct AckKey([u8; 32]);

impl AckKey {
    pub fn new(secret: &Secret) -> AckKey {
        AckKey(secret.derive("shardtide 1 acknowledgement"))
    }

    pub fn vouch(&self, node: NodeId, epoch: Epoch, stripe: &Stripe, shards: Vec<Shard>) -> Ack {
        Ack {
            node,
            mac: self.mac(node, epoch, stripe, &shards),
            shards,
            incarnation: None,
            timing: None,
            report: None,
        }
    }

    pub fn made(&self, ack: &Ack, epoch: Epoch, stripe: &Stripe) -> bool {
        let expected = self.mac(ack.node, epoch, stripe, &ack.shards);
        subtle::ConstantTimeEq::ct_eq(&expected[..], &ack.mac[..]).into()
    }

    fn mac(&self, node: NodeId, epoch: Epoch, stripe: &Stripe, shards: &[Shard]) -> [u8; 16] {
        let mut mac = blake3::Hasher::new_keyed(&self.0);
        mac.update(&node.0.to_le_bytes()).update(&epoch.0.to_le_bytes());
        mac.update(&stripe.canonical());
        for shard in shards {
            mac.update(&shard.0.to_le_bytes());
        }
        *mac.finalize().as_bytes().first_chunk().expect("32 bytes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Root, Sealed, StripeId, StripeNumber, Volume};

    #[test]
    fn an_ack_holds_for_nothing_but_what_it_names() {
        let key = AckKey::new(&Secret([1; 32]));
        let stripe = Sealed::new(vec![1], None)
            .named(StripeId { volume: Volume(0), number: StripeNumber(3) });
        let ack = key.vouch(NodeId(2), Epoch(5), &stripe, vec![Shard(9)]);
        assert!(key.made(&ack, Epoch(5), &stripe));

        assert!(!key.made(&ack, Epoch(6), &stripe));
        assert!(!key.made(&ack, Epoch(5), &Stripe { root: Root([0; 32]), ..stripe }));
        assert!(!key.made(&Ack { node: NodeId(3), ..ack.clone() }, Epoch(5), &stripe));
        assert!(!key.made(&Ack { shards: vec![Shard(8)], ..ack.clone() }, Epoch(5), &stripe));
        assert!(!AckKey::new(&Secret([2; 32])).made(&ack, Epoch(5), &stripe));
    }
}
