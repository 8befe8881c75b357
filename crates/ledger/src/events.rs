//! The ledger's side of the [record of events](protocol::events).

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::FutureExt;
use protocol::{
    CommitNumber, ContentId, EventCursor,
    catalog::{Name, Object, PAGE, Reason, Version, VersionName, Versioning},
    edits::{Outcome, Row, RowId},
    events::{Event, EventKind, FoundEvents, KEPT_FOR, ListEvents},
};
use sqlx::{AssertSqlSafe, query_as, query_scalar, raw_sql};

use crate::{
    Reader, Result, Txn,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    encode, event_folders,
    sql::sql,
    statement_batch::{StatementBatch, parse},
    walk::{beyond, path},
};

/// A page looks at no more than this many, however few of them match.
const SEARCHED: i64 = 20_000;

/// A page of long keys ends early, so that a gateway can hold it for a slow reader.
const PAGE_BYTES: usize = 256 << 10;

/// How many expire in one transaction.
const FORGOTTEN: i64 = 1024;

fn cursor_ago(now: SystemTime, time: Duration) -> EventCursor {
    EventCursor::end_of(RowId::before(now.checked_sub(time).unwrap_or(UNIX_EPOCH)))
}

/// Events before this have expired by the wall clock, which may be fast. The ledger's must say so too.
pub(crate) fn end_of_expired() -> EventCursor {
    cursor_ago(host::now(), KEPT_FOR)
}

impl Txn {
    pub(crate) fn event(&self, what: EventKind) -> Event {
        Event {
            at: self.effect_date().into(),
            by: self.actor_name(),
            what,
            bucket: None,
            key: None,
            id: None,
            size: None,
            version: None,
            replaced: None,
            command: None,
            request: self.request.map(|it| it.id),
            address: self.request.and_then(|it| it.address),
            bucket_created: None,
            holder: None,
            is_copy: false,
            mirror: self.mirror_edit(),
            displaced: None,
        }
    }

    fn event_of_object(&self, what: EventKind, name: &Name, object: &Object) -> Event {
        Event {
            bucket: Some(name.bucket.clone()),
            key: Some(name.key.clone()),
            id: Some(object.blob),
            size: Some(object.size),
            version: Some(object.version()),
            ..self.event(what)
        }
    }

    fn event_of_version(&self, what: EventKind, name: &Name, version: &Version) -> Event {
        match version {
            Version::Object(object) => self.event_of_object(what, name, object),
            Version::Marker(marker) => Event {
                bucket: Some(name.bucket.clone()),
                key: Some(name.key.clone()),
                version: Some(marker.id),
                ..self.event(what)
            },
        }
    }

    /// For an outcome that is about to be applied, unless by a replay.
    pub(crate) async fn events_of(&mut self, outcome: &Outcome) -> Result<Vec<Event>> {
        if self.outcomes.is_none() {
            return Ok(vec![]);
        }
        let mut events = Vec::from_iter(self.event_of_null_version(outcome).await?);
        events.extend(self.event_of(outcome).await?);
        for event in &mut events {
            let bucket = match (outcome, &event.bucket) {
                (Outcome::BucketMade { bucket }, _) => Some(bucket.clone()),
                (_, Some(name)) => self.bucket(name).await?,
                (_, None) => None,
            };
            event.displaced = self.displaced_by(outcome, event).await?;
            event.bucket_created = bucket.map(|it| it.created.into());
        }
        Ok(events)
    }

    /// A new null version removes the last. The edit's own event names that only if it was the key's value.
    async fn event_of_null_version(&mut self, outcome: &Outcome) -> Result<Option<Event>> {
        let name = match outcome {
            Outcome::Named { name, object, .. } if object.version_name() == VersionName::Null => {
                name
            }
            Outcome::Unnamed { name, marker: Some(it), .. } if Version::Marker(*it).is_null() => {
                name
            }
            _ => return Ok(None),
        };
        let current = self.object(name).await?.map(|(it, _)| it.version());
        let null = self.version(name, Some(VersionName::Null)).await?.map(|(it, _)| it);
        let removed = null.filter(|it| Some(it.id()) != current);
        Ok(removed.map(|it| self.event_of_version(EventKind::DeleteVersion, name, &it)))
    }

    async fn event_of(&mut self, outcome: &Outcome) -> Result<Option<Event>> {
        Ok(match outcome {
            Outcome::BucketMade { bucket } => {
                let bucket = Some(bucket.name.clone());
                Some(Event { bucket, ..self.event(EventKind::CreateBucket) })
            }
            Outcome::BucketDeleted { name, .. } => {
                Some(Event { bucket: Some(name.clone()), ..self.event(EventKind::DeleteBucket) })
            }
            Outcome::Named { name, object, attributes, removal, .. } => {
                let is_undelete = removal.as_ref().is_some_and(|it| it.reason == Reason::Displaced);
                let (what, replaced) = match self.object(name).await?.map(|(last, _)| last) {
                    Some(later) if later.version() > object.version() => {
                        (EventKind::EarlierPut, None)
                    }
                    last if is_undelete => (EventKind::Undelete, last.map(|it| it.blob)),
                    last => (EventKind::Put, last.map(|it| it.blob)),
                };
                let command = attributes.lock.is_set().then(|| attributes.lock.to_string());
                Some(Event { replaced, command, ..self.event_of_object(what, name, object) })
            }
            Outcome::Passed { name, object, .. } => {
                Some(self.event_of_object(EventKind::EarlierPut, name, object))
            }
            Outcome::Unnamed { name, marker, .. } => match self.object(name).await? {
                Some((last, _)) => Some(self.event_of_object(EventKind::Delete, name, &last)),
                None => marker
                    .map(|it| self.event_of_version(EventKind::Delete, name, &Version::Marker(it))),
            },
            Outcome::VersionRemoved { name, version, .. } => {
                // A reader of the event can't tell what versioning the bucket had then.
                let what = match self.versioning(&name.bucket).await? {
                    Versioning::Off => EventKind::Delete,
                    _ => EventKind::DeleteVersion,
                };
                let found = self.version_by_id(name, *version).await?;
                found.map(|(it, _)| self.event_of_version(what, name, &it))
            }
            Outcome::Tagged { name, version, .. } => {
                let found = self.version_by_id(name, *version).await?;
                found.map(|(it, _)| self.event_of_version(EventKind::Tag, name, &it))
            }
            Outcome::Locked { name, object, attributes, .. } => {
                let command = Some(attributes.lock.to_string());
                Some(Event { command, ..self.event_of_object(EventKind::Lock, name, object) })
            }
            Outcome::BucketConfigured { bucket, setting, .. } => {
                let (bucket, command) = (Some(bucket.name.clone()), Some(setting.to_string()));
                Some(Event { bucket, command, ..self.event(EventKind::ConfigureBucket) })
            }
            Outcome::Held { blob, .. } => {
                Some(Event { id: Some(*blob), ..self.event(EventKind::Hold) })
            }
            // See `record_drops`.
            Outcome::Dropped { .. } => None,
            // Nobody has asked for these.
            Outcome::Purged { .. }
            | Outcome::VersionForgotten { .. }
            | Outcome::HoldForgotten { .. }
            | Outcome::Saved { .. }
            | Outcome::PieceSaved { .. }
            | Outcome::SnapshotTaken { .. } => None,
            Outcome::Unchanged { .. } | Outcome::Renewed { .. } | Outcome::Called { .. } => None,
            // Their commands are the events.
            Outcome::Granted { .. }
            | Outcome::GroupSet { .. }
            | Outcome::IssuerSet { .. }
            | Outcome::QuotaSet { .. }
            | Outcome::Revoked { .. }
            | Outcome::Retention { .. }
            | Outcome::Maintenance { .. }
            | Outcome::Setting { .. } => None,
        })
    }

    /// For the holds that have just been dropped, when `asked` or else everybody was to lose theirs.
    pub(crate) fn record_drops(
        &mut self,
        blob: ContentId,
        asked: Option<&str>,
        holders: Vec<String>,
    ) {
        let command = match asked {
            Some(holder) => format!("rm --holder {holder:.200} {blob}"),
            None => format!("rm --all {blob}"),
        };
        // It begins the grace of a blob that a rebuild has left with no reference.
        if asked.is_none() && holders.is_empty() {
            return self.record_command(Some((EventKind::Command, command)));
        }
        for holder in holders.into_iter().map(Some) {
            // Rows are cut between outcomes, and a blob may have more holds than a row can tell of.
            if asked.is_none() {
                self.record(Outcome::Dropped { blob, holder: holder.clone() });
            }
            let (id, command) = (Some(blob), Some(command.clone()));
            self.record_event(Event { id, holder, command, ..self.event(EventKind::DropHold) });
        }
    }

    /// For the put that has just been applied.
    pub fn record_as_copy(&mut self) {
        if self.fleet().version >= protocol::ClusterVersion::V13
            && let Some((_, put)) = self.events.last_mut()
        {
            put.is_copy = true;
        }
    }

    /// For a [command](protocol::events::Audited) that has just been carried out.
    pub fn record_command(&mut self, command: Option<(EventKind, String)>) {
        if let Some((what, text)) = command {
            self.record_event(Event { command: Some(text), ..self.event(what) });
        }
    }

    /// It goes into the row of the last outcome. A replay makes none, since its rows have theirs.
    pub(crate) fn record_event(&mut self, event: Event) {
        if let Some(outcomes) = &self.outcomes {
            self.events.push((outcomes.len(), event));
            self.changes();
        }
    }

    pub(crate) fn insert_events(&mut self, row: &Row) {
        let now_ms = self.ms_ago(Duration::ZERO);
        insert_events(&mut self.db, row, now_ms);
    }

    /// In the ledger's time. It searches only the latest events, and any before those may be one.
    pub(crate) async fn last_possible_change_of_grace(&mut self) -> Result<Duration> {
        let latest = sql!("SELECT at_ms, body FROM events ORDER BY id DESC LIMIT $1", SEARCHED);
        for (nth, (ms, body)) in (1..).zip(self.db.query::<(i64, Vec<u8>)>(latest).await?) {
            let Event { what, command, .. } = decode(&body)?;
            let is_one =
                what == EventKind::Command && command.is_some_and(|it| it.contains("grace"));
            if is_one || nth == SEARCHED {
                return Ok(Duration::from_millis(ms as u64));
            }
        }
        Ok(Duration::ZERO)
    }

    /// Forgets some that have expired. None is before `oldest`, which spares the search all the dead
    /// entries at the head of the index.
    pub fn forget_events(&mut self, oldest: EventCursor) {
        self.db.write(sql!(
            "DELETE FROM events WHERE at_ms < $3 AND id IN
                (SELECT id FROM events WHERE id >= $1 AND id < $2 ORDER BY id LIMIT $4)",
            oldest.0,
            end_of_expired().0,
            self.ms_ago(KEPT_FOR),
            FORGOTTEN,
        ));
    }
}

/// A replay may find them there.
pub(crate) fn insert_events(db: &mut StatementBatch, row: &Row, now_ms: i64) {
    for (index, event) in (0..).zip(&row.events) {
        let key = event.key.as_deref().unwrap_or_default();
        _ = db.write_row(sql!(
            "INSERT INTO events VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING",
            EventCursor::new(row.id, index).0,
            event.by.as_deref().map(str::as_bytes),
            event.bucket.as_deref().map(str::as_bytes),
            event.bucket.as_deref().map(|bucket| path(bucket, key)),
            now_ms,
            encode(event),
        ));
    }
}

impl Reader {
    /// Searches up to the row `newest`, which the commit `since` had.
    pub async fn events(
        &self,
        since: CommitNumber,
        newest: RowId,
        list: ListEvents,
    ) -> Result<FoundEvents> {
        let _turn = self.turn_to_list().await?;
        self.read_since(since, move |db| search(db, EventCursor::end_of(newest), list).boxed())
            .await
    }
}

/// By the date, of the bucket's last event before a time of the ledger's that is `at_least` so long ago. It may
/// be far longer, since that clock stands still in an outage. Only dates have an index, so it bisects those.
pub(crate) async fn age_of_last_before(
    db: &mut SqlConnection,
    bucket: &str,
    ms: i64,
    at_least: Duration,
    now: SystemTime,
) -> Result<Option<Duration>> {
    // A row's date may be far too late, since none is before that of an earlier row.
    let select =
        query_scalar("SELECT at_ms FROM events WHERE bucket = $1 AND id > $2 ORDER BY id LIMIT 1");
    let select = select.bind(bucket.as_bytes().to_vec()).bind(cursor_ago(now, at_least).0.to_vec());
    if select.fetch_optional(&mut *db).await?.is_some_and(|at_ms: i64| at_ms < ms) {
        return Ok(Some(at_least));
    }
    let (mut ages, mut age, mut found) = (at_least..KEPT_FOR, at_least, None);
    loop {
        let select = query_as(
            "SELECT id, at_ms FROM events WHERE bucket = $1 AND id <= $2 ORDER BY id DESC LIMIT 1",
        );
        let select = select.bind(bucket.as_bytes().to_vec()).bind(cursor_ago(now, age).0.to_vec());
        let last: Option<(Vec<u8>, i64)> = select.fetch_optional(&mut *db).await?;
        match last {
            Some((_, at_ms)) if at_ms >= ms => ages.start = age,
            _ => (ages.end, found) = (age, last),
        }
        if ages.end.saturating_sub(ages.start) < Duration::from_millis(1) {
            let cursor = found.map(|(id, _)| decode::<EventCursor>(&id)).transpose()?;
            return Ok(cursor.map(|it| RowId::before(now).since(it.row())));
        }
        age = (ages.start + ages.end) / 2;
    }
}

async fn search(db: &mut SqlConnection, end: EventCursor, list: ListEvents) -> Result<FoundEvents> {
    let ListEvents { after, within, by, under, now } = list;
    let now = now.map_or_else(host::now, Into::into);
    let after = after.max(within.map(|it| cursor_ago(now, it))).unwrap_or(EventCursor([0; 20]));
    // Once a fast clock has dated a row, the later ones' dates say nothing of their events'.
    let is_too_old = |cursor: EventCursor, event: &Event| {
        let age = now.duration_since(event.at.into()).unwrap_or_default();
        cursor > cursor_ago(now, Duration::ZERO) && within.is_some_and(|it| age > it)
    };
    let indexed = match (&by, &under) {
        (Some(_), _) => "actor = $3 AND",
        (None, Some(_)) => "bucket = $4 AND",
        (None, None) => "",
    };
    let matches =
        if under.is_some() { "bucket = $4 AND path >= $5 AND path < $6" } else { "1 = 1" };
    // The last one that was looked at comes too, without its body unless it matches.
    let select = format!(
        "SELECT id, CASE WHEN {matches} THEN body END, nth FROM (
             SELECT id, bucket, path, body, row_number() OVER (ORDER BY id) AS nth FROM events
             WHERE {indexed} id > $1 AND id <= $2 ORDER BY id LIMIT $7
         ) AS searched WHERE ({matches}) OR nth = $7 ORDER BY id LIMIT $8"
    );
    let is_sparse = under.as_ref().is_some_and(|(_, prefix)| by.is_some() || !prefix.is_empty());
    let searched = if is_sparse { SEARCHED } else { PAGE as i64 };
    let (bucket, prefix) = under.unwrap_or_default();
    let (by, prefix) = (by.map(String::into_bytes), path(&bucket, &prefix));
    let after = event_folders::skip(db, &prefix, after).await?;
    let (bucket, limit) = (bucket.into_bytes(), PAGE as i64);
    let values =
        sql!("", after.0, end.0, by, bucket, &prefix[..], beyond(&prefix), searched, limit);
    let select = raw_sql(AssertSqlSafe(values.spell_part(&select, Dialect::of(db))));
    let rows: Vec<(Vec<u8>, Option<Vec<u8>>, i64)> = parse(&select.fetch_all(db).await?)?;
    let (mut events, mut next, mut bytes) = (vec![], end, 0);
    for (id, body, nth) in rows {
        let cursor = decode(&id)?;
        if let Some(body) = body {
            bytes += body.len();
            events.extend(Some((cursor, decode(&body)?)).filter(|(at, it)| !is_too_old(*at, it)));
        }
        if nth == searched || events.len() == PAGE || bytes > PAGE_BYTES {
            next = cursor;
            break;
        }
    }
    Ok(FoundEvents { events, next, has_more: next < end, unsaved: None })
}
