//! The committee as bytes. Field by field, the archive's 64,000 assignments would take tens of
//! milliseconds to encode, under the ledger's lock.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Assignment, Contents, Reading};
use crate::{Epoch, NodeId, Shard, ShardSet, varint};

/// In the order of their numbers.
const CONTENTS: [Contents; 5] = {
    use Contents::*;
    [Unconfirmed, Complete, Lacking, Arriving, AllButLost]
};

/// What a later version adds to an assignment goes in a field of its own.
#[derive(Serialize, Deserialize)]
struct PackedVolume {
    /// For each shard: its holder, since when, its contents, how many previous holders, and those.
    #[serde(with = "serde_bytes")]
    assignments: Vec<u8>,
    /// The shards whose [`Reading`] is not done.
    #[serde(default)]
    due: ShardSet,
    #[serde(default)]
    overdue: ShardSet,
}

pub fn serialize<S: Serializer>(committee: &[Vec<Assignment>], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(committee.iter().map(|assignments| pack(assignments)))
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Vec<Assignment>>, D::Error> {
    let committee: Option<_> = Vec::deserialize(from)?.iter().map(unpack).collect();
    committee.ok_or_else(|| D::Error::custom("not the encoding of a committee"))
}

/// The same for one volume.
pub mod volume {
    use super::*;

    pub fn serialize<S: Serializer>(volume: &[Assignment], to: S) -> Result<S::Ok, S::Error> {
        pack(volume).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Assignment>, D::Error> {
        let volume = unpack(&PackedVolume::deserialize(from)?);
        volume.ok_or_else(|| D::Error::custom("not the encoding of a volume"))
    }
}

fn pack(volume: &[Assignment]) -> PackedVolume {
    let (mut assignments, mut due, mut overdue) =
        (vec![], ShardSet::default(), ShardSet::default());
    for (shard, assignment) in (0..).map(Shard).zip(volume) {
        let Assignment { holder, since, contents, previous_holders, reading } = assignment;
        match reading {
            Reading::Done => {}
            Reading::Due => due.insert(shard),
            Reading::Overdue => overdue.insert(shard),
        }
        let fixed = [holder.0, since.0, *contents as u32, previous_holders.len() as u32];
        for number in fixed.into_iter().chain(previous_holders.iter().map(|node| node.0)) {
            varint::push(&mut assignments, number.into());
        }
    }
    PackedVolume { assignments, due, overdue }
}

fn unpack(packed: &PackedVolume) -> Option<Vec<Assignment>> {
    let (mut bytes, mut volume) = (&packed.assignments[..], vec![]);
    while !bytes.is_empty() {
        let mut pop = || u32::try_from(varint::pop(&mut bytes)?).ok();
        let (holder, since) = (NodeId(pop()?), Epoch(pop()?));
        let contents = *CONTENTS.get(pop()? as usize)?;
        let previous_holders = (0..pop()?).map(|_| pop().map(NodeId)).collect::<Option<_>>()?;
        let reading = match Shard(volume.len() as u16) {
            shard if packed.overdue.contains(shard) => Reading::Overdue,
            shard if packed.due.contains(shard) => Reading::Due,
            _ => Reading::Done,
        };
        volume.push(Assignment { holder, since, contents, previous_holders, reading });
    }
    Some(volume)
}

/// The same for what has changed in each volume.
pub mod deltas {
    use super::*;

    type Delta = crate::delta::ListDelta<Assignment>;

    pub fn serialize<S: Serializer>(deltas: &[Delta], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(deltas.iter().map(|delta| {
            let mut shards = ShardSet::default();
            shards.extend(delta.places.iter().map(|&at| Shard(at as u16)));
            (delta.len, shards, pack(&delta.items))
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Delta>, D::Error> {
        let delta = |(len, shards, items): (usize, ShardSet, PackedVolume)| {
            let places = shards.iter().map(Shard::index).collect();
            let items =
                unpack(&items).ok_or_else(|| D::Error::custom("not the encoding of a delta"))?;
            Ok(Delta { len, places, items })
        };
        Vec::deserialize(from)?.into_iter().map(delta).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_assignment_comes_back_and_one_that_is_cut_short_is_refused() {
        let volume = Vec::from_iter((0..).zip(CONTENTS).map(|(nth, contents)| Assignment {
            holder: NodeId(u32::MAX >> (7 * nth)),
            since: Epoch(100 * nth),
            contents,
            previous_holders: (0..nth).map(|it| NodeId(4000 + it)).collect(),
            reading: [Reading::Done, Reading::Due, Reading::Overdue][nth as usize % 3],
        }));
        let mut packed = pack(&volume);
        assert_eq!(unpack(&packed), Some(volume));
        packed.assignments.pop();
        assert_eq!(unpack(&packed), None);
    }
}
