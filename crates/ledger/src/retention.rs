//! How long things are kept, and the time that doesn't count towards that.
//!
//! A grace is there so that somebody can undo a mistake, and an unfinished upload is kept so that it
//! can be finished. So neither is spent while the cluster might refuse that.

use std::{ops::Range, time::Duration};

use protocol::{catalog::Retention, edits::Outcome, fixity::Date};
use serde::{Deserialize, Serialize};

use crate::{Prefetch, Result, Txn, connection::SqlConnection, sql::sql, txn};

const DOCUMENT: &str = "retention";

/// Many transactions read them. Older ones are joined, which can only lengthen a grace.
const MOST_PAUSES: usize = 32;

/// It begins like a [`Retention`], which is all that older programs stored.
#[derive(Serialize, Deserialize)]
pub(crate) struct Keeping {
    grace_seconds: u64,
    abandon_seconds: u64,
    /// In the ledger's time, in order and apart.
    #[serde(default)]
    pauses: Vec<Range<Duration>>,
    /// The same for uploads, which also stand still while holds can be made, but no part saved.
    #[serde(default)]
    upload_pauses: Vec<Range<Duration>>,
}

/// A rebuild, a pause and a longer grace all make a grace reach further back, and bring nothing back.
/// It is not part of [`Keeping`], from which older programs would erase it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Forgotten {
    /// What was hidden before this time of the ledger's may be gone.
    pub before: Duration,
    /// So may what was removed up to this date. A replay hides all anew, and then forgets only some.
    #[serde(default)]
    pub through: Option<Date>,
}

impl Forgotten {
    const DOCUMENT: &str = "forgotten";

    pub async fn read(db: &mut SqlConnection) -> Result<Forgotten> {
        Ok(txn::document(db, Forgotten::DOCUMENT).await?.unwrap_or_default())
    }
}

impl Default for Keeping {
    fn default() -> Keeping {
        let Retention { grace_seconds, abandon_seconds } = Retention::default();
        Keeping { grace_seconds, abandon_seconds, pauses: vec![], upload_pauses: vec![] }
    }
}

impl Keeping {
    pub async fn read(db: &mut SqlConnection) -> Result<Keeping> {
        Ok(txn::document(db, DOCUMENT).await?.unwrap_or_default())
    }

    fn retention(&self) -> Retention {
        Retention { grace_seconds: self.grace_seconds, abandon_seconds: self.abandon_seconds }
    }

    /// How long ago a grace began that ends now.
    pub fn grace(&self, now: Duration) -> Duration {
        with_pauses(&self.pauses, self.retention().grace(), now)
    }

    /// How long ago an upload had its last part that expires now.
    pub fn abandon_after(&self, now: Duration) -> Duration {
        let length = |pauses| with_pauses(pauses, self.retention().abandon_after(), now);
        // Earlier versions have added only to the first.
        length(&self.pauses).max(length(&self.upload_pauses))
    }

    pub fn grace_left(&self, since: Duration, now: Duration) -> Duration {
        let paused = self.pauses.iter().map(|it| it.end.saturating_sub(it.start.max(since)));
        let spent = now.saturating_sub(since).saturating_sub(paused.sum());
        self.retention().grace().saturating_sub(spent)
    }

    fn pause(&mut self, pause: Range<Duration>) {
        add_pause(&mut self.upload_pauses, pause.clone());
        add_pause(&mut self.pauses, pause);
    }
}

fn with_pauses(pauses: &[Range<Duration>], mut length: Duration, now: Duration) -> Duration {
    for pause in pauses.iter().rev() {
        if pause.end > now.saturating_sub(length) {
            length = length.saturating_add(pause.end - pause.start);
        }
    }
    length
}

fn add_pause(pauses: &mut Vec<Range<Duration>>, mut pause: Range<Duration>) {
    while let Some(last) = pauses.pop_if(|last| last.end >= pause.start) {
        pause = last.start.min(pause.start)..last.end.max(pause.end);
    }
    pauses.push(pause);
    if pauses.len() > MOST_PAUSES {
        let oldest = pauses.remove(0);
        pauses[0].start -= oldest.end - oldest.start;
    }
}

impl Prefetch {
    pub fn retention() -> Prefetch {
        Prefetch::document(DOCUMENT)
    }
}

impl Txn {
    pub(crate) async fn keeping(&mut self) -> Result<Keeping> {
        Ok(self.document(DOCUMENT).await?.unwrap_or_default())
    }

    /// Records that whatever was past its grace at that time may be gone.
    pub(crate) async fn note_forgotten(&mut self, at: Duration) -> Result<()> {
        let before = at.saturating_sub(self.keeping().await?.grace(at));
        self.note_forgotten_before(before).await
    }

    /// The same for a ledger that has kept no such record, and may have had a shorter grace. Versions
    /// are forgotten in order, so none has been since the oldest that is left.
    pub(crate) async fn note_forgotten_unrecorded(&mut self, at: Duration) -> Result<()> {
        let before = at.saturating_sub(self.keeping().await?.grace(at));
        let changed = self.last_possible_change_of_grace().await?;
        let oldest = sql!("SELECT hidden_ms FROM versions ORDER BY hidden_ms LIMIT 1");
        let oldest = self.db.first(oldest).await?;
        let oldest = oldest.map_or(at, |(ms,): (i64,)| Duration::from_millis(ms as u64));
        self.note_forgotten_before(before.max(changed.min(oldest))).await
    }

    async fn note_forgotten_before(&mut self, before: Duration) -> Result<()> {
        let known: Forgotten = self.document(Forgotten::DOCUMENT).await?.unwrap_or_default();
        if before > known.before {
            self.set_short_document(Forgotten::DOCUMENT, &Forgotten { before, ..known });
        }
        Ok(())
    }

    pub(crate) async fn note_forgotten_through(&mut self, removed: Date) -> Result<()> {
        let known: Forgotten = self.document(Forgotten::DOCUMENT).await?.unwrap_or_default();
        if Some(removed) > known.through {
            self.set_short_document(
                Forgotten::DOCUMENT,
                &Forgotten { through: Some(removed), ..known },
            );
        }
        Ok(())
    }

    pub(crate) async fn has_noted_forgotten(&mut self) -> Result<bool> {
        Ok(self.document::<Forgotten>(Forgotten::DOCUMENT).await?.is_some())
    }

    pub async fn retention(&mut self) -> Result<Retention> {
        Ok(self.keeping().await?.retention())
    }

    pub async fn set_retention(&mut self, retention: Retention) -> Result<()> {
        self.apply(Outcome::Retention { retention }).await
    }

    /// Whatever gives the fleet a least grace calls this.
    pub async fn raise_grace_to_least(&mut self) -> Result<()> {
        let grace_seconds = self.fleet().settings.least_grace.as_secs_f64().ceil() as u64;
        match self.retention().await? {
            old if old.grace_seconds < grace_seconds => {
                self.set_retention(Retention { grace_seconds, ..old }).await
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn store_retention(&mut self, retention: Retention) -> Result<()> {
        let Retention { grace_seconds, abandon_seconds } = retention;
        let keeping = Keeping { grace_seconds, abandon_seconds, ..self.keeping().await? };
        self.set_document(DOCUMENT, &keeping).await
    }

    /// Has the time from `since` until now count towards no grace, and no upload's expiry.
    pub async fn pause_retention(&mut self, since: Duration) -> Result<()> {
        if since >= self.now() {
            return Ok(());
        }
        let mut keeping = self.keeping().await?;
        keeping.pause(since..self.now());
        self.set_document(DOCUMENT, &keeping).await
    }

    /// The same for uploads alone.
    pub async fn pause_uploads(&mut self, since: Duration) -> Result<()> {
        let mut keeping = self.keeping().await?;
        add_pause(&mut keeping.upload_pauses, since.min(self.now())..self.now());
        self.set_document(DOCUMENT, &keeping).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    const SECOND: Duration = Duration::from_secs(1);

    fn paused(grace_seconds: u64, pauses: impl IntoIterator<Item = (u32, u32)>) -> Keeping {
        let mut keeping = Keeping { grace_seconds, ..Keeping::default() };
        pauses.into_iter().for_each(|(from, to)| keeping.pause(from * SECOND..to * SECOND));
        keeping
    }

    #[test]
    fn a_grace_is_over_exactly_when_none_of_it_is_left() {
        let now = 100 * SECOND;
        for (grace, began) in [(0, 100), (5, 95), (15, 55), (25, 45), (35, 15), (200, 0)] {
            let keeping = paused(grace, [(20, 40), (60, 70), (70, 90)]);
            assert_eq!(now.saturating_sub(keeping.grace(now)), began * SECOND, "{grace}");
            let left = |since: u32| keeping.grace_left(since * SECOND, now);
            assert!(began == 0 || left(began).is_zero());
            assert!(grace == 0 || !left(began + 1).is_zero());
        }
    }

    #[test]
    fn a_pause_takes_in_those_that_it_covers() {
        let keeping = paused(50, [(5, 10), (20, 40), (60, 70), (15, 90)]);
        assert_eq!(keeping.pauses, [5 * SECOND..10 * SECOND, 15 * SECOND..90 * SECOND]);
    }

    #[test]
    fn many_pauses_take_little_room_and_shorten_no_grace() {
        let keeping = paused(1000, (0..100).map(|nth| (10 * nth, 10 * nth + 4)));
        assert_eq!(keeping.pauses.len(), MOST_PAUSES);
        let left = |since: u32| keeping.grace_left(since * SECOND, 1000 * SECOND);
        assert_eq!(left(0), 400 * SECOND);
        assert!((0..100).all(|nth| left(10 * nth) >= (400 + 6 * nth) * SECOND));
    }

    #[test]
    fn it_is_read_as_a_retention_and_from_one() {
        let keeping = paused(9, [(1, 2)]);
        let retention: Retention = decode(&encode(&keeping)).unwrap();
        assert_eq!(retention, keeping.retention());
        assert_eq!(decode::<Keeping>(&encode(&retention)).unwrap().retention(), retention);
    }
}
