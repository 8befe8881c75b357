//! Listing hidden versions, each with the [spells](Spell) for which its key showed it.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use protocol::{
    CommitNumber, VersionId,
    catalog::{
        Attributes, Bucket, BucketSetting, CurrentVersion, HiddenPage, HiddenVersion, ListHidden,
        Object, PAGE, Reason, Removal, Spell, Versioning,
    },
    encoding::decode_each,
    events,
};
use sqlx::{AssertSqlSafe, query_as};

use crate::{
    Reader, Result,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    events::age_of_last_before,
    retention::{Forgotten, Keeping},
    versions::{MOST_REMOVAL_BYTES, is_same, key_state, row_id},
    walk::{beyond, path},
};

/// A page of long keys or long histories ends early, so that a gateway can hold it for a slow reader.
const MOST_BYTES: usize = 128 << 10;

impl Reader {
    /// It misses nothing up to `since`, when the ledger's time was `now`. `None` if the bucket neither
    /// exists nor has been deleted within the grace period.
    pub async fn hidden(
        &self,
        since: CommitNumber,
        now: Duration,
        list: ListHidden,
    ) -> Result<Option<HiddenPage>> {
        let _turn = self.turn_to_list().await?;
        self.read_since(since, move |db| hidden(db, now, list).boxed()).await
    }
}

type Bytes = Vec<u8>;

/// A version's ID, body, attributes and removals, and whether it can be brought back. Then its key's
/// value, newest kept version and newest hidden one.
type Row = (Bytes, Bytes, Bytes, Bytes, i64, Option<Bytes>, Option<Bytes>, Option<Bytes>);

/// A page costs the same however many versions have expired in it: it only has fewer.
const PAGE_OF_VERSIONS: &str = "
    SELECT id, body, attributes, removal,
           (SELECT count(*) FROM blobs WHERE blobs.id = it.blob AND hidden_ms >= $4),
           (SELECT CAST(objects.body || objects.attributes AS BYTEA) FROM objects
            WHERE path = it.key_path),
           (SELECT kept_versions.body FROM kept_versions
            WHERE path > it.key_path AND path < CAST(it.key_path || $5 AS BYTEA) ORDER BY path LIMIT 1),
           (SELECT other.id FROM versions AS other
            WHERE other.id > it.key_path AND other.id < CAST(it.key_path || $5 AS BYTEA)
            ORDER BY other.id DESC LIMIT 1)
    FROM (SELECT *, substr(id, 1, length(id) - 17) AS key_path FROM versions
          WHERE id > $1 AND id < $2 ORDER BY id LIMIT $3) AS it ORDER BY it.id";

async fn hidden(
    db: &mut SqlConnection,
    now: Duration,
    list: ListHidden,
) -> Result<Option<HiddenPage>> {
    let ListHidden { bucket, prefix, after, now: date } = list;
    let date = date.map_or_else(host::now, Into::into);
    let grace = Keeping::read(db).await?.grace(now);
    let oldest_ms = now.saturating_sub(grace).as_millis() as i64;
    let select = query_as(
        "SELECT (SELECT body FROM buckets WHERE name = $1),
                (SELECT removal FROM deleted_buckets WHERE name = $1 AND hidden_ms >= $2),
                (SELECT body FROM bucket_settings WHERE bucket = $1 AND setting = $3)",
    );
    let select = select.bind(bucket.as_bytes().to_vec()).bind(oldest_ms);
    let (body, removal, versioning): (Option<Bytes>, Option<Bytes>, Option<Bytes>) =
        select.bind(BucketSetting::VERSIONING).fetch_one(&mut *db).await?;
    let versioning = versioning.as_deref().map(decode).transpose()?.unwrap_or_default();
    let (created, bucket_deleted, bucket_deleted_after) = match (body, removal) {
        (Some(body), _) => (decode::<Bucket>(&body)?.created, None, None),
        (None, Some(removal)) => {
            decode(&removal).map(|it: Removal| (it.bucket, Some(it.action), it.follows))?
        }
        (None, None) => return Ok(None),
    };
    // Of a bucket that is older than the events, nothing tells what was done before those.
    let on_record = grace.max(events::KEPT_FOR);
    let is_older = date.duration_since(created).is_ok_and(|age| age > on_record);
    let forgotten = Forgotten::read(db).await?;
    let kept_for = grace.min(now.saturating_sub(forgotten.before));
    let kept_from_ms = now.saturating_sub(kept_for).as_millis() as i64;
    let last_expired = age_of_last_before(db, &bucket, kept_from_ms, kept_for, date).await?;
    let replayed = forgotten.through.map(Into::into).filter(|&it| it >= created);
    let replayed = replayed.map(|it| date.duration_since(it).unwrap_or_default());
    let reach = last_expired.or(is_older.then_some(on_record)).into_iter().chain(replayed).min();
    let (versions, has_more_for_admins, next) = Default::default();
    let now = date.into();
    let mut page = HiddenPage {
        now,
        bucket_deleted,
        versions,
        has_more_for_admins,
        is_unconfirmed: false,
        next,
        bucket_deleted_after,
        reach_seconds: reach.map(|it| it.as_secs()),
    };
    if prefix.contains('\0') {
        return Ok(Some(page));
    }
    let prefix = path(&bucket, &prefix);
    let after = after.map_or(vec![], |(key, version)| row_id(&bucket, &key, version));
    let select = query_as(AssertSqlSafe(Dialect::of(db).translate(PAGE_OF_VERSIONS)));
    let select = select.bind(after.max(prefix.clone())).bind(beyond(&prefix)).bind(PAGE as i64);
    let rows: Vec<Row> = select.bind(oldest_ms).bind(vec![1u8]).fetch_all(db).await?;
    let mut bytes = 0;
    for (nth, row) in (1..).zip(rows) {
        let (id, body, attributes, removals, is_kept, current, kept, last_hidden) = row;
        let key =
            String::from_utf8_lossy(&id[bucket.len() + 1..id.len() - 1 - size_of::<VersionId>()]);
        let (object, attributes): (Object, _) = (decode(&body)?, decode(&attributes)?);
        let last: Removal = decode(&removals)?;
        let current: Option<(Object, Attributes)> = current.as_deref().map(decode).transpose()?;
        let kept = kept.as_deref().map(decode).transpose()?.map(|it| (it, Attributes::default()));
        let newest = current.clone().map(|(it, attributes)| (it.into(), attributes)).or(kept);
        let past = Past {
            object: &object,
            versioning: if newest.is_some() { versioning } else { Versioning::Off },
            has_versioning: versioning != Versioning::Off,
        };
        let spells = past.spells(&removals, oldest_ms);
        // A rebuild replays the hiding of versions whose blobs have expired since the backup.
        if let Some(ended) = spells.iter().map(|it| it.ended.at).max().filter(|_| is_kept == 0) {
            let age = now.0.saturating_sub(ended.0) / 1000;
            page.reach_seconds = Some(page.reach_seconds.map_or(age, |it| it.min(age)));
        }
        page.versions.extend((is_kept > 0).then(|| HiddenVersion {
            key: key.to_string(),
            version: object.version(),
            id: object.blob,
            size: object.size,
            written: object.written(),
            was_pruned: past.was_current(&last) == Some(false),
            hidden: last.action,
            reason: last.reason,
            is_of_earlier_bucket: last.bucket != created,
            lost: false,
            current: current.as_ref().map(|it| CurrentVersion {
                version: it.0.version(),
                written: it.0.written(),
                is_same: it.0.version() == object.version() || is_same(it, &object, &attributes),
                came_back: it.0.comeback().map(|it| it.action.clone()),
                undoing: it.0.undoing(),
            }),
            spells: Some(spells),
            key_state: Some(key_state(newest.as_ref(), last_hidden.as_deref())),
        }));
        bytes += key.len() + removals.len();
        if nth == PAGE || bytes > MOST_BYTES {
            page.next = Some((key.into(), object.version()));
            break;
        }
    }
    Ok(Some(page))
}

/// A hidden version, with what helps to judge a removal that has no `effect`.
struct Past<'a> {
    object: &'a Object,
    /// `Off` also if the key has no version left, so that there is nothing to displace.
    versioning: Versioning,
    has_versioning: bool,
}

impl Past<'_> {
    /// Those that have ended within the grace period. A replay may have stored a removal twice.
    fn spells(&self, stored: &[u8], oldest_ms: i64) -> Vec<Spell> {
        let spell = |removal: Removal| {
            let was_current = self.was_current(&removal);
            if was_current == Some(false) || removal.hidden_ms.is_some_and(|it| it < oldest_ms) {
                return None;
            }
            let is_by_id = self.has_versioning
                && match &removal.effect {
                    Some(effect) => effect.begins.is_some(),
                    None => removal.reason == Reason::Deleted && removal.covered.is_none(),
                };
            let (place, began) = match removal.effect.and_then(|it| it.ends) {
                Some(comeback) => (comeback.place, comeback.action),
                None => (self.object.version(), self.object.written()),
            };
            let (ended, reason, is_doubtful) =
                (removal.action, removal.reason, was_current.is_none());
            let spell = Spell { place, began, ended, reason, is_doubtful, is_by_id };
            Some(((place, spell.ended.at), spell))
        };
        let mut spells = BTreeMap::from_iter(decode_each(stored).filter_map(spell));
        // The first stands for any that have been cut off, so that nobody can hide their work so.
        if let Some(first) = spells.values_mut().next()
            && stored.len() >= MOST_REMOVAL_BYTES
        {
            first.began = self.object.written();
        }
        spells.into_values().collect()
    }

    /// `None` if that can't be told.
    fn was_current(&self, removal: &Removal) -> Option<bool> {
        let version = self.object.version();
        if let Some(effect) = &removal.effect {
            return Some(effect.pruned != Some(version));
        }
        let is_by_a_rule = removal.action.by.is_none();
        match (removal.covered, self.versioning, removal.reason) {
            (Some(covered), ..) => Some(covered == version),
            (_, Versioning::Off, _) => Some(true),
            // Even if it was noncurrent, since release 0.2.0 then forgot who had covered it.
            (.., Reason::Deleted) => is_by_a_rule.then_some(false),
            // The null version may have lain under a delete marker.
            (_, Versioning::Suspended, _) => None,
            _ => Some(true),
        }
    }
}
