//! The record of who has fetched what. All of it is from version 13.
//!
//! A gateway writes each read to its own disk, and has the ledger store them in batches. Those are in no
//! record of edits. Instead the gateway keeps them, and sends again whatever a ledger has lost.

use std::{collections::BTreeSet, net::IpAddr, time::SystemTime};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BatchId, ContentId, LinkId, VersionId, call::calls, fixity::Date};

calls! {
    363: SaveReads => bool, Control;
    364: HasReads => bool, Control;
    365: FindReads => FoundReads, Control;
}

/// A search finds a batch by each of a name's first folders, up to so many.
const INDEXED_FOLDERS: usize = 4;

/// Requests of one token, from one address, for one blob.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Read {
    /// When the first of them began to be answered.
    pub at: Date,
    /// The token's name. For a link, that of its maker.
    pub by: String,
    #[schema(value_type = Option<String>)]
    pub address: Option<IpAddr>,
    pub link: Option<LinkId>,
    /// It was copied within the cluster, and not sent.
    pub is_copy: bool,
    pub id: ContentId,
    /// It was asked for by its content ID.
    pub is_by_id: bool,
    /// As `BUCKET/KEY`. For a read by ID, up to 10 that the blob had when the read was saved.
    pub names: Vec<String>,
    pub version: Option<VersionId>,
    pub requests: u64,
    /// Those that were asked for. The client may have left before it had them all.
    pub bytes: u64,
}

impl Read {
    pub const MOST_NAMES: usize = 10;

    /// The same for all that are counted together.
    pub fn without_counts(&self) -> Read {
        Read { at: Date(0), requests: 0, bytes: 0, ..self.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadBatch {
    pub gateway: String,
    pub reads: Vec<Read>,
    /// So many others could not be recorded.
    pub missed: u64,
    /// One or more whole batches are lost, before this one or in its place.
    pub follows_a_loss: bool,
}

impl ReadBatch {
    /// Uploads wait for the transaction that stores them.
    pub const MOST: usize = 500;

    /// All that a search may find it by.
    pub fn terms(&self) -> BTreeSet<Term> {
        let mut terms = BTreeSet::from([Term::any()]);
        terms.extend(self.has_gap().then(Term::gap));
        for Read { by, id, names, .. } in &self.reads {
            terms.extend([Term::of("by", by.as_bytes()), Term::of("id", &id.0)]);
            terms.extend(names.iter().flat_map(|name| folders(name)));
        }
        terms
    }

    fn has_gap(&self) -> bool {
        self.missed > 0 || self.follows_a_loss
    }
}

/// A hash of something that a search can ask for. A collision only has a batch read in vain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(pub i64);

impl Term {
    fn of(kind: &str, value: &[u8]) -> Term {
        let hash = blake3::hash(&[kind.as_bytes(), b":", value].concat());
        Term(i64::from_be_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")) >> 1)
    }

    fn any() -> Term {
        Term::of("any", &[])
    }

    pub fn gap() -> Term {
        Term::of("gap", &[])
    }
}

/// Its bucket first.
fn folders(name: &str) -> impl Iterator<Item = Term> {
    let ends = name.match_indices('/').take(1 + INDEXED_FOLDERS);
    ends.map(|(end, _)| Term::of("in", &name.as_bytes()[..end]))
}

impl BatchId {
    /// Batches sort by the date of their latest read.
    pub fn draw(latest: Date) -> BatchId {
        BatchId((u128::from(latest.0) << 64 | u128::from(rand::random::<u64>())).to_be_bytes())
    }

    pub fn before(date: impl Into<Date>) -> BatchId {
        BatchId((u128::from(date.into().0) << 64).to_be_bytes())
    }

    pub fn date(self) -> Date {
        Date((u128::from_be_bytes(self.0) >> 64) as u64)
    }

    /// Earlier ones have expired by this clock. The ledger's must say so too.
    pub fn end_of_expired(now: SystemTime) -> BatchId {
        BatchId::before(now.checked_sub(crate::events::KEPT_FOR).unwrap_or(SystemTime::UNIX_EPOCH))
    }
}

/// Says whether the ledger has the batch now. It is refused only for lack of `after`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SaveReads {
    pub id: BatchId,
    pub batch: ReadBatch,
    /// The gateway's batch before it. So whatever ledger has one of a gateway's has the earlier ones too.
    pub after: Option<BatchId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HasReads {
    pub id: BatchId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FindReads {
    pub after: Option<BatchId>,
    pub since: Option<Date>,
    pub until: Option<Date>,
    pub by: Option<String>,
    /// `BUCKET/PREFIX`.
    pub under: Option<String>,
    pub id: Option<ContentId>,
}

impl FindReads {
    /// One that every batch with a match has.
    pub fn term(&self) -> Term {
        let id = self.id.map(|id| Term::of("id", &id.0));
        let by = self.by.as_ref().map(|by| Term::of("by", by.as_bytes()));
        id.or(by).or(self.under.as_deref().and_then(|it| folders(it).last())).unwrap_or(Term::any())
    }

    pub fn start(&self) -> BatchId {
        let since = BatchId::before(self.since.unwrap_or(Date(0)));
        self.after.map_or(since, |after| after.max(since))
    }

    /// With only the names that were asked about, since a scoped token may see no others.
    fn shown(&self, mut read: Read) -> Option<Read> {
        if let Some(prefix) = &self.under {
            read.names.retain(|name| name.starts_with(prefix));
            read.names.first()?;
        }
        let is_match = self.since.is_none_or(|it| read.at >= it)
            && self.until.is_none_or(|it| read.at <= it)
            && self.by.as_ref().is_none_or(|it| read.by == *it)
            && self.id.is_none_or(|it| read.id == it);
        is_match.then_some(read)
    }
}

/// Reads that are missing from the record. Nobody can say what they were of, so every search shows them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReadGap {
    pub gateway: String,
    pub before: Date,
    /// Null if that is not known.
    pub reads: Option<u64>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct FoundReads {
    pub reads: Vec<Read>,
    pub gaps: Vec<ReadGap>,
    /// The `after` of the next page. Null once the search has reached the present.
    pub next: Option<BatchId>,
}

impl FoundReads {
    pub fn add(&mut self, search: &FindReads, id: BatchId, batch: ReadBatch) {
        if batch.has_gap() {
            let reads = Some(batch.missed).filter(|_| !batch.follows_a_loss);
            self.gaps.push(ReadGap { gateway: batch.gateway, before: id.date(), reads });
        }
        self.reads.extend(batch.reads.into_iter().filter_map(|it| search.shown(it)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_for_any_beginning_of_a_name_finds_its_batch_and_shows_no_other_name() {
        let name = "reels/a/b//é/d/e/master";
        let read = Read {
            at: Date(5),
            by: "ada".into(),
            address: None,
            link: None,
            is_copy: false,
            id: ContentId([1; 32]),
            is_by_id: true,
            names: vec!["reels-2/a/master".into(), name.into()],
            version: None,
            requests: 1,
            bytes: 1,
        };
        let batch =
            ReadBatch { gateway: "g".into(), reads: vec![read], missed: 0, follows_a_loss: false };
        for end in ("reels/".len()..=name.len()).filter(|&it| name.is_char_boundary(it)) {
            let search = FindReads { under: Some(name[..end].into()), ..Default::default() };
            let mut found = FoundReads::default();
            found.add(&search, BatchId::draw(Date(5)), batch.clone());
            assert!(batch.terms().contains(&search.term()), "{end}");
            assert_eq!(found.reads[0].names, [name]);
        }
        let other = FindReads { under: Some("reels/b/".into()), ..Default::default() };
        assert!(!batch.terms().contains(&other.term()));
    }
}
