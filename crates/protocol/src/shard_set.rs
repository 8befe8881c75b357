//! A set of shards, as a bitmap.

use serde::{Deserialize, Serialize};

use crate::Shard;

/// Bit `i % 8` of byte `i / 8` is shard `i`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardSet(#[serde(with = "serde_bytes")] Vec<u8>);

impl ShardSet {
    pub fn insert(&mut self, shard: Shard) {
        let byte = shard.index() / 8;
        if byte >= self.0.len() {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (shard.0 % 8);
    }

    pub fn contains(&self, shard: Shard) -> bool {
        self.0.get(shard.index() / 8).is_some_and(|byte| byte & (1 << (shard.0 % 8)) != 0)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = Shard> {
        (0..=u16::MAX).take(self.0.len() * 8).map(Shard).filter(|&shard| self.contains(shard))
    }
}

impl Extend<Shard> for ShardSet {
    fn extend<I: IntoIterator<Item = Shard>>(&mut self, shards: I) {
        shards.into_iter().for_each(|shard| self.insert(shard));
    }
}

impl FromIterator<Shard> for ShardSet {
    fn from_iter<I: IntoIterator<Item = Shard>>(shards: I) -> Self {
        let mut set = ShardSet::default();
        set.extend(shards);
        set
    }
}
