//! Which stretches of the record of events have anything in each folder, so that a search skips the rest.
//!
//! It is made in the background, a stretch at a time, so an upload pays nothing for it. What follows
//! the last stretch is searched whole, and so losing it only costs time. A rebuild may bring back older
//! events, and empties it.

use std::collections::BTreeMap;

use futures::FutureExt;
use protocol::{CommitNumber, EventCursor};
use sqlx::{query_as, query_scalar};

use crate::{Reader, Result, Txn, connection::SqlConnection, decode, sql::sql};

/// A stretch ends with so many events, or with so many folders. Editors wait while its rows are written.
const EVENTS: usize = 4096;
const FOLDERS: usize = 1000;

/// The rows of expired stretches that go with each new one. So they go faster than they come.
const FORGOTTEN: i64 = 2 * FOLDERS as i64;

/// Below the bucket. A deeper folder is searched for in its ancestor's stretches.
const DEPTH: usize = 6;

/// Each stretch has a row for this.
const ANYWHERE: i64 = 0;

const START: EventCursor = EventCursor([0; 20]);

const LAST_END: &str = "SELECT until FROM event_folders ORDER BY until DESC LIMIT 1";

/// The events that follow one cursor, up to and including another.
pub struct Stretch {
    after: EventCursor,
    until: EventCursor,
    /// Each with the cursor just before its first event.
    folders: BTreeMap<i64, EventCursor>,
    /// The oldest event that the ledger still has.
    oldest: EventCursor,
}

/// Those that a path is in, from the outermost. Two with the same hash only share their stretches.
fn folders_of(path: &[u8]) -> impl Iterator<Item = i64> {
    let ends = (0..path.len()).filter(|&at| path[at] == b'/').skip(1).take(DEPTH);
    ends.map(|end| {
        i64::from_le_bytes(*blake3::hash(&path[..end]).as_bytes().first_chunk().expect("32 bytes"))
    })
}

async fn last_end(db: &mut SqlConnection) -> Result<EventCursor> {
    let end: Option<Vec<u8>> = query_scalar(LAST_END).fetch_optional(db).await?;
    end.map_or(Ok(START), |it| decode(&it))
}

/// No event whose path begins with `prefix` lies between `after` and the cursor that this gives.
pub(crate) async fn skip(
    db: &mut SqlConnection,
    prefix: &[u8],
    after: EventCursor,
) -> Result<EventCursor> {
    let Some(folder) = folders_of(prefix).last() else { return Ok(after) };
    let select = format!(
        "SELECT coalesce(
             (SELECT since FROM event_folders WHERE folder = $1 AND until > $2 ORDER BY until LIMIT 1),
             ({LAST_END}), $2)"
    );
    let select = query_scalar(sqlx::AssertSqlSafe(select)).bind(folder).bind(after.0.to_vec());
    let next: Vec<u8> = select.fetch_one(db).await?;
    Ok(after.max(decode(&next)?))
}

async fn next_stretch(db: &mut SqlConnection) -> Result<Option<Stretch>> {
    let after = last_end(db).await?;
    let select = query_as("SELECT id, path FROM events WHERE id > $1 ORDER BY id LIMIT $2");
    let events: Vec<(Vec<u8>, Option<Vec<u8>>)> =
        select.bind(after.0.to_vec()).bind(EVENTS as i64).fetch_all(&mut *db).await?;
    let (mut until, mut folders) = (after, BTreeMap::from([(ANYWHERE, after)]));
    for (count, (id, path)) in (1..).zip(events) {
        folders_of(&path.unwrap_or_default()).for_each(|it| _ = folders.entry(it).or_insert(until));
        until = decode(&id)?;
        if count == EVENTS || folders.len() >= FOLDERS {
            let select = query_scalar("SELECT id FROM events ORDER BY id LIMIT 1");
            let oldest: Vec<u8> = select.fetch_one(db).await?;
            return Ok(Some(Stretch { after, until, folders, oldest: decode(&oldest)? }));
        }
    }
    Ok(None)
}

impl Reader {
    /// The next that has no rows, if it is whole. The ledger must have had the commit `since`.
    pub async fn next_stretch(&self, since: CommitNumber) -> Result<Option<Stretch>> {
        let _turn = self.turn_in_bulk().await?;
        self.read_since(since, |db| next_stretch(db).boxed()).await
    }
}

impl Txn {
    /// Does nothing if another coordinator has been quicker, or the ledger has been rebuilt `since`.
    pub async fn add_stretch(&mut self, stretch: Stretch, since: CommitNumber) -> Result<()> {
        let Stretch { after, until, folders, oldest } = stretch;
        let end = self.db.first::<(Vec<u8>,)>(sql!(LAST_END)).await?;
        if end.map_or(Ok(START), |(it,)| decode(&it))? != after
            || self.fleet().history.was_recovered_after(since)
        {
            return Ok(());
        }
        for (folder, after) in folders {
            let insert = "INSERT INTO event_folders VALUES ($1, $2, $3)";
            _ = self.db.write_row(sql!(insert, folder, until.0, after.0));
        }
        self.db.write(sql!(
            "DELETE FROM event_folders WHERE (folder, until) IN
                (SELECT folder, until FROM event_folders WHERE until < $1 ORDER BY until LIMIT $2)",
            oldest.0,
            FORGOTTEN,
        ));
        Ok(())
    }
}
