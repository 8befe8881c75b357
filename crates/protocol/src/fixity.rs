//! Fixity: when all of a blob was last read from the disks and verified.
//!
//! Nothing is written for each blob. The ledger has a [`ScrubRecord`] for each slice, and a blob
//! has been checked once every slice of its volumes has had a pass that began after the blob was
//! certified. Commit numbers decide that. Dates are only shown, so a wrong clock can't make a blob
//! seem checked. The changes' reading back has [its own dates](crate::fleet::ReadBack::checked).

use std::{
    fmt,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    CommitNumber, ContentId, Extent, NodeId, Slice, StripeSet,
    call::calls,
    catalog::{Answer, Page, Walk},
};

calls! {
    100: SyncScrubs => SyncedScrubs, Control;
    101: GetFixity => Answer<Fixity>, Control;
    102: ListFixity => Answer<Page<Fixity>>, Control;
}

/// The routine scrub uses one part in this many of the repair rate. If that rate can move a node in
/// a day or two, every byte is read about once a month.
pub const SCRUB_SHARE: u32 = 20;

/// Nor does it take more than this part of the disk's time, which may be the scarcer.
pub const SCRUB_DISK_SHARE: u32 = 10;

/// Between its rounds over a disk that has long been sound.
pub const SCRUB_LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// Milliseconds since 1970, by a coordinator's clock. People and JSON see it as in RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, format = DateTime)]
pub struct Date(pub u64);

impl From<SystemTime> for Date {
    fn from(time: SystemTime) -> Date {
        Date(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }
}

/// No later date can be written.
impl From<Date> for SystemTime {
    fn from(Date(ms): Date) -> SystemTime {
        const END_OF_9999: u64 = 253_402_300_799_999;
        UNIX_EPOCH + Duration::from_millis(ms.min(END_OF_9999))
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        humantime::format_rfc3339_millis((*self).into()).fmt(f)
    }
}

impl Serialize for Date {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Date {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return u64::deserialize(from).map(Date);
        }
        let time = humantime::parse_rfc3339(&String::deserialize(from)?);
        time.map(Date::from).map_err(serde::de::Error::custom)
    }
}

/// A point in the ledger's history, and a date that is no later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub commit_number: CommitNumber,
    pub date: Date,
}

/// How far the scrub of one slice has got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScrubRecord {
    /// Since this point, every sliver that was live at it has been read and found sound. That stays
    /// true when the slice moves, so its next holder goes on from it.
    pub checked: Stamp,
    /// The node whose copy the other fields are about.
    pub node: NodeId,
    /// When its last whole pass began, whatever that found.
    pub scrubbed: CommitNumber,
    pub pass: Option<ScrubPass>,
    /// The live stripes that its last whole pass could not verify, or `None` if that may be any.
    #[serde(default)]
    pub unverified: Option<StripeSet>,
    /// That node's, when it saved this.
    #[serde(default)]
    pub directory: Directory,
}

/// Enough of a data directory to tell it from a copy, or from an older snapshot of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub fingerprint: u64,
    pub high_water: CommitNumber,
}

impl Directory {
    pub fn continues(self, earlier: Directory) -> bool {
        self.fingerprint == earlier.fingerprint && self.high_water >= earlier.high_water
    }
}

/// A pass over a slice that has not ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScrubPass {
    pub began: Stamp,
    /// The extents below this one have been read.
    pub next: Extent,
    /// The stripes among them that were missing or unsound, or `None` if too many were to list.
    pub unverified: Option<StripeSet>,
}

/// Saves the records of some of a node's slices, and asks for those of others.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncScrubs {
    pub save: Vec<(Slice, ScrubRecord)>,
    pub load: Vec<Slice>,
}

impl SyncScrubs {
    /// In either list. The saves take one transaction, for whose lock uploads wait.
    pub const MOST_SLICES: usize = 128;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SyncedScrubs {
    pub now: Date,
    /// Slices that have no record are left out.
    pub loaded: Vec<(Slice, ScrubRecord)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFixity {
    pub id: ContentId,
}

/// A page of a bucket's keys, each with its blob's fixity. A key whose blob has just been deleted
/// has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFixity {
    pub walk: Walk,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Fixity {
    pub id: ContentId,
    pub size: u64,
    pub certified: Date,
    /// Every sliver has been read from a disk and verified since then. Null until that has happened.
    pub last_checked: Option<Date>,
    /// Whether too few nodes have its bytes now, whenever it was checked. Null if they don't say.
    #[serde(default)]
    pub lost: Option<bool>,
}

/// When a blob was last checked, from the oldest `checked` among the slices of each of its volumes,
/// and from the last `fsck` that named it and found it whole.
pub fn last_checked(
    certified: Stamp,
    volumes: impl IntoIterator<Item = Stamp>,
    by_fsck: Option<Date>,
) -> Option<Date> {
    let covers =
        |volume: Stamp| (volume.commit_number >= certified.commit_number).then_some(volume.date);
    let by_scrub = volumes.into_iter().map(covers).min().flatten();
    // A pass takes its date a little before it begins.
    by_scrub.max(by_fsck).map(|date| date.max(certified.date))
}

/// A page of a bucket's report, in the HTTP API.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct FixityPage {
    pub objects: Vec<ObjectFixity>,
    /// What to ask for the next page `after`. The last page has none.
    pub next: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ObjectFixity {
    pub key: String,
    #[serde(flatten)]
    pub fixity: Fixity,
}

impl From<Page<Fixity>> for FixityPage {
    fn from(page: Page<Fixity>) -> FixityPage {
        let next = page.entries.last().filter(|_| page.truncated).map(|(key, _)| key.clone());
        let object = |(key, fixity): (_, Option<_>)| Some(ObjectFixity { key, fixity: fixity? });
        FixityPage { objects: page.entries.into_iter().filter_map(object).collect(), next }
    }
}

impl ObjectFixity {
    pub const COLUMNS: &str = "key,id,size,certified,last_checked";

    /// In CSV. Only a key can need quotes (RFC 4180), so it always has them. A blob that is lost has
    /// a word in the place of its date, which nothing can then take for comfort.
    pub fn row(&self) -> String {
        let Fixity { id, size, certified, last_checked, lost } = self.fixity;
        let date = last_checked.map(|date| date.to_string()).unwrap_or_default();
        let last_checked = if lost == Some(true) { "LOST" } else { &date };
        // A spreadsheet would run it. A key's own apostrophe gets one too, so the first is never the key's.
        let is_formula =
            self.key.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        let guard =
            if is_formula || self.key.starts_with(['\'', '\t', '\r', '\n']) { "'" } else { "" };
        let key = self.key.replace('"', "\"\"");
        format!("\"{guard}{key}\",{id},{size},{certified},{last_checked}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_is_a_formula_and_each_can_be_recovered() {
        for (key, cell) in [
            ("=1+1", "'=1+1"),
            ("+a", "'+a"),
            ("-a", "'-a"),
            (" @a", "' @a"),
            ("\t=a", "'\t=a"),
            ("'=1+1", "''=1+1"),
            ("a=b's", "a=b's"),
        ] {
            let (id, certified) = (ContentId([0; 32]), Date(0));
            let fixity = Fixity { id, size: 0, certified, last_checked: None, lost: None };
            let row = ObjectFixity { key: key.into(), fixity }.row();
            assert_eq!(row.split('"').nth(1), Some(cell));
            assert_eq!(cell.strip_prefix('\'').unwrap_or(cell), key);
        }
    }

    #[test]
    fn a_blob_is_as_old_as_its_oldest_volume_whatever_the_clocks_say() {
        let stamp =
            |(commit, date)| Stamp { commit_number: CommitNumber(commit), date: Date(date) };
        let certified = stamp((10, 100));
        for (volumes, by_fsck, expected) in [
            (vec![(10, 150), (30, 300)], None, Some(150)),
            (vec![(9, 150), (30, 300)], None, None),
            (vec![(0, 0)], None, None),
            (vec![(11, 90)], None, Some(100)),
            (vec![(9, 150)], Some(120), Some(120)),
            (vec![(20, 200)], Some(120), Some(200)),
            (vec![(20, 200)], Some(250), Some(250)),
        ] {
            let found =
                last_checked(certified, volumes.iter().copied().map(stamp), by_fsck.map(Date));
            assert_eq!(found, expected.map(Date), "{volumes:?} {by_fsck:?}");
        }
    }
}
