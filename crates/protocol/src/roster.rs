//! A volume's nodes, as a node that heals is told of them.
//!
//! A change asks for thousands of rosters within a second, and each names a thousand nodes, of which
//! a copy needs two. So a roster travels as a few arrays, and is read with no allocation for each node.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, fleet::Assignment};

/// Who has each shard of a volume, and the addresses of those that are alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    pub epoch: Epoch,
    #[serde(with = "crate::fleet::packed::volume")]
    pub assignments: Vec<Assignment>,
    /// How many of them have a holder that is alive and can write, and so will be healed.
    pub healable: usize,
    pub addresses: Addresses,
    /// The nodes that ought to answer: those that are not known to be unreadable.
    #[serde(with = "packed_nodes")]
    pub readable: BTreeSet<NodeId>,
    /// [`Fleet::returns`].
    pub returns: u32,
    /// The nodes that have failed during this epoch's change, even if they are well again.
    pub troubled: BTreeSet<NodeId>,
}

/// A map from nodes to their addresses. Its clones share it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Addresses(Arc<Table>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Table {
    /// For each node in order, four bytes of its number and four of where its address begins.
    #[serde(with = "serde_bytes")]
    index: Vec<u8>,
    text: String,
}

fn entry(bytes: &[u8; 8]) -> (NodeId, usize) {
    let both = u64::from_le_bytes(*bytes);
    (NodeId(both as u32), (both >> 32) as usize)
}

impl Addresses {
    pub fn get(&self, node: NodeId) -> Option<&str> {
        let (index, text) = (self.0.index.as_chunks().0, &self.0.text);
        let at = index.binary_search_by_key(&node, |it| entry(it).0).ok()?;
        text.get(entry(&index[at]).1..index.get(at + 1).map_or(text.len(), |it| entry(it).1))
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.get(node).is_some()
    }

    /// In order.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.0.index.as_chunks().0.iter().map(|it| entry(it).0)
    }

    /// Makes the whole table anew.
    pub fn insert(&mut self, node: NodeId, address: &str) {
        let others = self.nodes().filter_map(|it| Some((it, self.get(it)?)));
        *self = others.filter(|it| it.0 != node).chain([(node, address)]).collect();
    }
}

impl<A: AsRef<str>> FromIterator<(NodeId, A)> for Addresses {
    fn from_iter<I: IntoIterator<Item = (NodeId, A)>>(addresses: I) -> Addresses {
        let (mut addresses, mut table) = (Vec::from_iter(addresses), Table::default());
        addresses.sort_unstable_by_key(|it| it.0);
        addresses.dedup_by_key(|it| it.0);
        for (node, address) in addresses {
            table.index.extend((u64::from(node.0) | (table.text.len() as u64) << 32).to_le_bytes());
            table.text.push_str(address.as_ref());
        }
        Addresses(Arc::new(table))
    }
}

/// Each node as its distance from the one before.
mod packed_nodes {
    use serde::{Deserializer, Serializer, de::Error};

    use super::*;
    use crate::varint;

    pub fn serialize<S: Serializer>(nodes: &BTreeSet<NodeId>, to: S) -> Result<S::Ok, S::Error> {
        let (mut bytes, mut last) = (Vec::with_capacity(nodes.len()), 0);
        for node in nodes {
            varint::push(&mut bytes, (node.0 - std::mem::replace(&mut last, node.0)).into());
        }
        to.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeSet<NodeId>, D::Error> {
        let packed = serde_bytes::ByteBuf::deserialize(from)?;
        let (mut bytes, mut nodes, mut last) = (&packed[..], vec![], 0_u32);
        while !bytes.is_empty() {
            let next = varint::pop(&mut bytes).and_then(|it| last.checked_add(it.try_into().ok()?));
            last = next.ok_or_else(|| D::Error::custom("not the encoding of a set of nodes"))?;
            nodes.push(NodeId(last));
        }
        Ok(nodes.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::encoding;

    proptest! {
        #[test]
        fn a_roster_comes_back_with_what_a_plain_map_has(plain: BTreeMap<u32, String>, other: u32) {
            let twice = plain.iter().rev().chain(&plain);
            let roster = Roster {
                epoch: Epoch(1),
                assignments: vec![],
                healable: 0,
                addresses: twice.map(|(&node, address)| (NodeId(node), address)).collect(),
                readable: plain.keys().copied().map(NodeId).collect(),
                returns: 0,
                troubled: [].into(),
            };
            let read: Roster = encoding::decode(&encoding::encode(&roster)).unwrap();
            prop_assert_eq!(&read.readable, &roster.readable);
            prop_assert!(read.addresses.nodes().eq(roster.readable));
            for node in plain.keys().chain([&other]) {
                prop_assert_eq!(read.addresses.get(NodeId(*node)), plain.get(node).map(|it| &it[..]));
            }
        }
    }
}
