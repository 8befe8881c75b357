//! A node of a roster. A pass may list a thousand and call two, so it makes no link until it calls.

use protocol::{
    NodeId, Shard,
    to_coordinator::{Addresses, Roster},
};
use wire::Peer;

use crate::Node;

#[derive(Clone)]
pub struct Contact {
    node: NodeId,
    addresses: Addresses,
}

impl Contact {
    pub fn new(roster: &Roster, node: NodeId) -> Contact {
        Contact { node, addresses: roster.addresses.clone() }
    }

    /// Its calls fail if the roster has no address for it.
    pub fn peer(&self, me: &Node) -> Peer {
        me.peer(self.node, self.addresses.get(self.node).unwrap_or_default())
    }

    pub fn is_down(&self, me: &Node) -> bool {
        self.addresses.get(self.node).is_none_or(|address| me.network.is_down(address))
    }
}

/// Another node, and the shard by which it knows the volume's stripes.
#[derive(Clone)]
pub struct Describer {
    pub node: NodeId,
    pub shard: Shard,
    pub contact: Contact,
}
