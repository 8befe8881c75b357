//! The ledger's side of the [record of edits](protocol::edits).

use std::{collections::BTreeSet, time::Duration};

use futures::FutureExt;
use protocol::{
    ClusterVersion, CommitNumber, ContentId,
    catalog::Shown,
    edits::{Enrolled, Outcome, PROMISED_FOR, Premise, Row, RowId},
    events::{Event, EventKind},
    fleet::Fleet,
};
use sqlx::{AssertSqlSafe, query, query_as, query_scalar};

use crate::{Prefetch, Reader, Result, Txn, decode, encode, sql::sql, switch_row::deflate_fleet};

const KEPT_FOR: Duration = PROMISED_FOR.saturating_add(Duration::from_secs(24 * 3600));

/// How many are deleted at a time. Once a heartbeat, that is more than the ledger can write.
const FORGOTTEN: i64 = 4096;

/// A row takes no more outcomes once it has this many bytes, so that pages stay small.
const ROW_BYTES: usize = 64 << 10;

/// A row, by its ID and in its bytes.
pub type StoredRow = (RowId, Vec<u8>);

/// Selects the rows of a table that follow an ID, up to about 512 KB.
macro_rules! page_of {
    ($table:literal) => {
        page_of!($table, "id, body", "$1")
    };
    ($table:literal, $columns:literal, $after:literal) => {
        concat!(
            concat!("SELECT ", $columns, " FROM ", $table, " WHERE id > ", $after),
            " AND id <= (
                 SELECT id FROM (
                     SELECT id, sum(bytes) OVER (ORDER BY id) - bytes AS earlier FROM (
                         SELECT id, length(body) AS bytes",
            concat!(" FROM ", $table, " WHERE id > ", $after),
            " ORDER BY id LIMIT 2048
                     ) AS sizes
                 ) AS sums WHERE earlier < 524288 ORDER BY id DESC LIMIT 1
             ) ORDER BY id"
        )
    };
}
pub(crate) use page_of;

pub(crate) fn stored(rows: Vec<(Vec<u8>, Vec<u8>)>) -> Result<Vec<StoredRow>> {
    rows.into_iter().map(|(id, body)| Ok((decode(&id)?, body))).collect()
}

/// Events are found by their rows' dates. Those never go back, so one that is too late would stay.
fn row_after(previous: RowId, date: std::time::SystemTime) -> Row {
    let id = previous.next(date);
    let (outcomes, retirements, tokens_from, attests, leavers, tokens) = Default::default();
    Row {
        id,
        previous,
        outcomes,
        retirements,
        tokens_from,
        attests,
        leavers,
        tokens,
        begins_anew: false,
        version: Default::default(),
        retired_in: None,
        events: vec![],
        rebuilt: None,
        commit_number: None,
        enrolled: vec![],
        follows_a_loss: false,
        found_late: vec![],
        fleet: None,
        finish: None,
        tips: vec![],
    }
}

/// Before any row, if there is none.
pub(crate) fn id_or_first(id: Option<Vec<u8>>) -> Result<RowId> {
    id.map_or(Ok(RowId::default()), |id| decode(&id))
}

impl Prefetch {
    pub(crate) fn newest_edit() -> Prefetch {
        Prefetch::broad("edits", sql!("SELECT id, 0 FROM edits ORDER BY id DESC LIMIT 1"))
    }

    pub fn saved_edit() -> Prefetch {
        let select = sql!("SELECT saved, 0 FROM edits_head WHERE saved IS NOT NULL");
        Prefetch::broad("edits_head", select)
    }

    /// What [`Txn::unsaved_edits`] reads. All the gateways that ask in one transaction share it.
    pub fn unsaved_edits() -> [Prefetch; 2] {
        [Prefetch::saved_edit(), Prefetch::unsaved_page()]
    }

    /// Each row's ID, followed by its bytes.
    fn unsaved_page() -> Prefetch {
        let select = page_of!(
            "edits",
            "CAST(id || body AS BYTEA), 0",
            "coalesce((SELECT saved FROM edits_head), $1)"
        );
        Prefetch::broad("edits", sql!(select, RowId::default().0))
    }
}

impl Txn {
    /// Adds this to the record when the transaction commits.
    pub(crate) fn record(&mut self, outcome: Outcome) {
        self.changes();
        self.outcomes.iter_mut().for_each(|outcomes| outcomes.push(outcome.clone()));
    }

    /// The name that has just been edited had to stand for this, by the edit's condition.
    pub fn record_premise(&mut self, blob: Option<ContentId>) {
        let commit_number = self.changes();
        if let Some(Outcome::Named { premise, .. } | Outcome::Unnamed { premise, .. }) =
            self.outcomes.as_mut().and_then(|it| it.last_mut())
        {
            *premise = Some(Premise { commit_number, blob });
        }
    }

    /// This blob has just been held, though no node has vouched for the ledger.
    pub fn record_as_unchecked(&mut self, id: ContentId, had_the_hold: bool) {
        if let Some(Outcome::Held { blob, was_held, .. }) =
            self.outcomes.as_mut().and_then(|it| it.last_mut())
            && *blob == id
        {
            was_held.get_or_insert(had_the_hold);
        }
    }

    /// Adds a row that [attests](Row::attests) all up to this commit, and gives the commit of that.
    pub fn record_attestation(&mut self, through: CommitNumber) -> CommitNumber {
        self.attested = self.attested.max(Some(through));
        self.changes()
    }

    /// Gives an empty record its first row, which tells a rebuild how far back the record reaches.
    pub(crate) async fn begin_record(&mut self) -> Result<()> {
        if self.head.restored || self.newest_edit().await?.is_some() {
            return Ok(());
        }
        let origin = self.origin().await?;
        self.add_row(origin, vec![]).await.map(drop)
    }

    async fn origin(&mut self) -> Result<RowId> {
        let began = self.db.first(sql!("SELECT began FROM edits_head")).await?;
        let (began,): (i64,) = began.ok_or(sqlx::Error::RowNotFound)?;
        Ok(RowId::origin(CommitNumber(began as u64)))
    }

    /// A rebuild's other transactions only replay, and leave no event.
    pub(crate) async fn record_rebuild(&mut self, command: String) -> Result<()> {
        let previous = match self.newest_edit().await? {
            Some(newest) => newest,
            None => self.origin().await?,
        };
        let events = vec![Event { command: Some(command), ..self.event(EventKind::Command) }];
        let (version, date) = (self.fleet().version, self.effect_date());
        self.insert_row(Row { events, version, ..row_after(previous, date) }).await.map(drop)
    }

    /// For a rebuild with no backup, which has only the rows that haven't expired.
    pub async fn record_all_secrets(&mut self) -> Result<()> {
        let ended = self.fleet().roll().ended;
        let working = self.fleet().enrolled().filter(|it| !ended.serials.contains(&it.serial));
        self.record_secrets(working.collect()).await
    }

    async fn record_secrets(&mut self, enrolled: Vec<Enrolled>) -> Result<()> {
        for enrolled in enrolled.chunks(256) {
            let previous = self.newest_edit().await?.unwrap_or_default();
            self.insert_row(Row {
                enrolled: enrolled.into(),
                ..row_after(previous, self.date_of_rows())
            })
            .await?;
        }
        Ok(())
    }

    pub(crate) async fn record_found_late(
        &mut self,
        rows: &[std::ops::Range<RowId>],
    ) -> Result<()> {
        for found_late in rows.chunks(256) {
            let row = row_after(self.newest_edit().await?.unwrap_or_default(), self.date_of_rows());
            self.insert_row(Row { found_late: found_late.into(), ..row }).await?;
        }
        Ok(())
    }

    pub(crate) async fn record_tips(&mut self, tips: &[RowId]) -> Result<()> {
        let row = row_after(self.newest_edit().await?.unwrap_or_default(), self.date_of_rows());
        self.insert_row(Row { tips: tips.into(), ..row }).await.map(drop)
    }

    /// A ledger that catches up goes on from the fleet of the last switch or detour. A scan's is made
    /// anew from the nodes, and no older ledger can go on from that.
    pub(crate) async fn record_switch(&mut self, new: &Fleet, old: &Fleet) -> Result<()> {
        let ends_a_catch_up = new.history.catch_up.is_some() && !self.head.restored;
        if new.committee_version() != old.committee_version()
            && new.version >= protocol::ClusterVersion::V13
            && (self.outcomes.is_some() || ends_a_catch_up)
        {
            let previous = self.newest_edit().await?.unwrap_or_default();
            let (fleet, version) = (Some(deflate_fleet(new)), new.version);
            self.insert_row(Row { fleet, version, ..row_after(previous, self.date_of_rows()) })
                .await?;
        }
        Ok(())
    }

    /// Without it a catch-up would wait for the old committee, which may be unplugged from now on.
    pub(crate) async fn record_finish(&mut self, new: &Fleet, old: &Fleet) -> Result<()> {
        if new.version >= ClusterVersion::V13
            && self.outcomes.is_some()
            && let finish @ Some(_) = new.finish_since(old)
        {
            let previous = self.newest_edit().await?.unwrap_or_default();
            self.insert_row(Row { finish, ..row_after(previous, self.date_of_rows()) }).await?;
        }
        Ok(())
    }

    pub(crate) async fn record_retirements(&mut self, new: &Fleet, old: &Fleet) -> Result<()> {
        if self.outcomes.is_some() {
            self.record_secrets(new.enrolled_since(old)).await?;
        }
        let (retirements, leavers) = (new.retirements_since(old), new.leavers_since(old));
        if retirements.is_empty() && leavers.is_empty() || self.outcomes.is_none() {
            return Ok(());
        }
        let previous = self.newest_edit().await?.unwrap_or_default();
        let retired_in = Some(self.changes());
        let row =
            Row { retirements, leavers, retired_in, ..row_after(previous, self.date_of_rows()) };
        self.insert_row(row).await.map(drop)
    }

    pub(crate) async fn record_tokens(
        &mut self,
        previous: RowId,
        follows_a_loss: bool,
    ) -> Result<()> {
        let tokens = Some(self.access().working());
        let begins_anew = self.newest_edit().await?.is_none();
        self.insert_row(Row {
            tokens,
            begins_anew,
            follows_a_loss,
            ..row_after(previous, self.date_of_rows())
        })
        .await
        .map(drop)
    }

    /// An earlier version's scan dropped tokens without a word in the record. This makes up for that,
    /// once the nodes have vouched for this run of the ledger.
    pub async fn note_tokens(&mut self, vouched: CommitNumber) -> Result<()> {
        let history = &self.fleet().history;
        if history.last_scan() > CommitNumber(0)
            && !history.has_noted_tokens
            && vouched >= history.last_skip()
        {
            self.fleet_mut().history.has_noted_tokens = true;
            let previous = self.newest_edit().await?.unwrap_or_default();
            self.record_tokens(previous, false).await?;
        }
        Ok(())
    }

    /// No earlier than any of this transaction's events.
    fn date_of_rows(&self) -> std::time::SystemTime {
        match self.events.iter().map(|(_, event)| event.at).max() {
            Some(last) => self.reported_date.soon_after(last.into()),
            None => self.reported_date.at_least(),
        }
    }

    pub(crate) async fn write_record(&mut self) -> Result<()> {
        if let Some(through) = self.saved {
            let raise = "UPDATE edits_head SET saved = $1 WHERE saved IS NULL OR saved < $1";
            self.db.write(sql!(raise, through.0));
        }
        if let Some(through) = self.attested.take() {
            // A rebuild has put rows of other histories before this one.
            let attests = Some(self.fleet().history.last_rebuild()..=through);
            let previous = self.newest_edit().await?.unwrap_or_default();
            self.insert_row(Row { attests, ..row_after(previous, std::time::UNIX_EPOCH) }).await?;
        }
        let date = self.date_of_rows();
        let mut outcomes = self.outcomes.take().unwrap_or_default().into_iter();
        let mut events = std::mem::take(&mut self.events).into_iter().peekable();
        let all = outcomes.len();
        if all + events.len() == 0 {
            return Ok(());
        }
        let mut previous = self.newest_edit().await?.unwrap_or_default();
        while outcomes.len() + events.len() > 0 {
            let mut row = Row { version: self.fleet().version, ..row_after(previous, date) };
            let mut bytes = 0;
            while bytes < ROW_BYTES && outcomes.len() + events.len() > 0 {
                row.outcomes.extend(outcomes.next().inspect(|it| bytes += encode(it).len()));
                while let Some((_, event)) = events.next_if(|it| it.0 <= all - outcomes.len()) {
                    bytes += encode(&event).len();
                    row.events.push(event);
                }
            }
            previous = self.insert_row(row).await?;
        }
        Ok(())
    }

    pub(crate) async fn add_row(
        &mut self,
        previous: RowId,
        outcomes: Vec<Outcome>,
    ) -> Result<RowId> {
        self.insert_row(Row { outcomes, ..row_after(previous, self.date_of_rows()) }).await
    }

    pub(crate) async fn insert_row(&mut self, mut row: Row) -> Result<RowId> {
        const INSERT: &str = "INSERT INTO edits VALUES ($1, $2, $3, $4)";
        let (commit_number, now) = (self.changes().0 as i64, self.ms_ago(Duration::ZERO));
        let is_hold = |it: &Outcome| {
            matches!(it, Outcome::Held { was_held: None, .. } | Outcome::Saved { .. })
        };
        let has_only_holds = !row.outcomes.is_empty() && row.outcomes.iter().all(is_hold);
        row.rebuilt = Some(self.fleet().history.last_rebuild());
        row.commit_number = (!has_only_holds).then_some(self.changes());
        self.insert_events(&row);
        self.tail.iter_mut().for_each(|(_, rows)| rows.push((row.id, encode(&row))));
        if has_a_token(&row) {
            self.db.known().forget(&Prefetch::unsaved_rows());
            let insert = query(INSERT).bind(row.id.0.to_vec()).bind(commit_number).bind(now);
            insert.bind(encode(&row)).execute(self.db.bypass(&Prefetch::newest_edit())).await?;
        } else {
            _ = self.db.write_row(sql!(INSERT, row.id.0, commit_number, now, encode(&row)));
        }
        Ok(row.id)
    }

    pub(crate) async fn newest_edit(&mut self) -> Result<Option<RowId>> {
        self.value(Prefetch::newest_edit()).await
    }

    /// The last row that a quorum of nodes is known to have.
    pub(crate) async fn saved_edit(&mut self) -> Result<RowId> {
        Ok(self.value(Prefetch::saved_edit()).await?.max(self.saved).unwrap_or_default())
    }

    /// The last row that a quorum of nodes is known to have, and the last of all.
    pub async fn saved_and_newest_edit(&mut self) -> Result<(RowId, RowId)> {
        let saved = self.saved_edit().await?;
        Ok((saved, self.newest_edit().await?.unwrap_or_default()))
    }

    /// The last row that a quorum of nodes is known to have, the next ones, and whether there are more.
    pub async fn unsaved_edits(&mut self) -> Result<(RowId, Vec<StoredRow>, bool)> {
        let (saved, newest) = self.saved_and_newest_edit().await?;
        if saved >= newest {
            return Ok((saved, vec![], false));
        }
        let page = self.db.read(Prefetch::unsaved_page()).await?.iter();
        let page = page.map(|(row, _)| row.split_at(saved.0.len()));
        // An earlier decision of this transaction may have noted that more are saved.
        let page = page.filter(|(id, _)| **id > saved.0[..]);
        let mut rows = stored(page.map(|(id, body)| (id.into(), body.into())).collect())?;
        if rows.is_empty() {
            rows = stored(self.db.query(sql!(page_of!("edits"), saved.0)).await?)?;
        }
        let has_more = rows.last().is_some_and(|(last, _)| *last < newest);
        Ok((saved, rows, has_more))
    }

    /// A quorum of nodes has every row of this ledger up to that one.
    pub fn note_saved(&mut self, through: RowId) {
        self.saved = self.saved.max(Some(through));
    }

    /// Notes which rows that commit covers, since a rebuild need look for no others. Forgets some of
    /// the oldest, but never the newest, by which a rebuild sees that its backup lacks any. Nor any that
    /// either snapshot needs, since the newer may prove unreadable.
    pub fn note_vouched(&mut self, vouched: CommitNumber) {
        self.vouched = Some(vouched);
    }

    /// It comes last, or all that has been read of the record would be read again.
    pub(crate) fn write_vouched(&mut self) {
        let Some(vouched) = self.vouched else { return };
        self.db.write(sql!(
            "UPDATE edits_head SET vouched = coalesce(
                 (SELECT id FROM edits WHERE commit_number <= $1 ORDER BY id DESC LIMIT 1), vouched)",
            vouched.0 as i64,
        ));
        self.db.write(sql!(
            "DELETE FROM edits WHERE id < (SELECT saved FROM edits_head)
               AND id < coalesce((SELECT from_row FROM snapshots ORDER BY from_row DESC LIMIT 1 OFFSET 1), $3)
               AND id IN (SELECT id FROM edits WHERE at_ms < $1 ORDER BY at_ms LIMIT $2)",
            self.ms_ago(KEPT_FOR),
            FORGOTTEN,
            if self.fleet().version >= ClusterVersion::V13 { RowId::default() } else { RowId::MAX }.0,
        ));
    }
}

/// Such a row goes as a parameter: a token's hash must not be in a statement, which the database
/// may log.
pub(crate) fn has_a_token(row: &Row) -> bool {
    let is_about_one =
        |it: &Outcome| matches!(it, Outcome::Granted { .. } | Outcome::Revoked { .. });
    row.tokens.is_some() || row.outcomes.iter().any(is_about_one)
}

/// A read looks at only so many, and takes it that any more are about its name.
pub(crate) const MOST_UNSAVED_ROWS: usize = 256;

pub(crate) fn shows_any(shown: &Shown, unsaved: &[impl AsRef<[u8]>]) -> Result<bool> {
    for body in unsaved {
        if decode::<Row>(body.as_ref())?.outcomes.iter().any(|it| shown.includes(it)) {
            return Ok(true);
        }
    }
    Ok(unsaved.len() == MOST_UNSAVED_ROWS)
}

impl Reader {
    /// Whether the nodes may lack an edit of this, up to that commit or later.
    pub async fn has_unsaved(&self, since: CommitNumber, shown: &Shown) -> Result<bool> {
        let select = query_scalar(
            "SELECT body FROM edits WHERE id > coalesce((SELECT saved FROM edits_head), $1)
             ORDER BY id LIMIT $2",
        );
        let select = select.bind(RowId::default().0.to_vec()).bind(MOST_UNSAVED_ROWS as i64);
        let rows: Vec<Vec<u8>> =
            self.read_since(since, |db| async { Ok(select.fetch_all(db).await?) }.boxed()).await?;
        shows_any(shown, &rows)
    }

    /// The last row that a quorum of nodes is known to have.
    pub async fn saved_edit(&self, since: CommitNumber) -> Result<RowId> {
        let select = query_scalar("SELECT saved FROM edits_head");
        id_or_first(
            self.read_since(since, |db| async { Ok(select.fetch_one(db).await?) }.boxed()).await?,
        )
    }

    /// Those of these rows that the record has, as of that commit or later.
    pub async fn edits_among(
        &self,
        since: CommitNumber,
        rows: Vec<RowId>,
    ) -> Result<BTreeSet<RowId>> {
        if rows.is_empty() {
            return Ok(BTreeSet::new());
        }
        let places = Vec::from_iter((1..=rows.len()).map(|it| format!("${it}"))).join(", ");
        let select =
            query_scalar(AssertSqlSafe(format!("SELECT id FROM edits WHERE id IN ({places})")));
        let select = rows.iter().fold(select.persistent(false), |all, it| all.bind(it.0.to_vec()));
        let _turn = self.turn_in_bulk().await?;
        let found: Vec<Vec<u8>> =
            self.read_since(since, |db| async { Ok(select.fetch_all(db).await?) }.boxed()).await?;
        found.iter().map(|id| decode(id)).collect()
    }

    /// An ID before which every row has expired, that of the newest row, and the rows that follow
    /// this one. They miss nothing up to that commit.
    ///
    /// The oldest row shows that only if it is about to expire itself. A rebuild may have gone on
    /// without earlier ones, which the nodes still have.
    pub async fn edits(
        &self,
        since: CommitNumber,
        after: RowId,
    ) -> Result<(RowId, RowId, Vec<StoredRow>)> {
        let _turn = self.turn_in_bulk().await?;
        self.read_since(since, move |db| {
            async move {
                let ends = query_as(
                    "SELECT (SELECT id FROM (SELECT id, at_ms FROM edits ORDER BY id LIMIT 1) AS first
                             WHERE at_ms < (SELECT clock_ms FROM head) - $1),
                            (SELECT id FROM edits ORDER BY id DESC LIMIT 1)",
                );
                let ends = ends.bind(PROMISED_FOR.as_millis() as i64);
                let (oldest, newest) = ends.fetch_one(&mut *db).await?;
                let (oldest, newest) = (id_or_first(oldest)?, id_or_first(newest)?);
                if after >= newest {
                    return Ok((oldest, newest, vec![]));
                }
                // With a parameter the rows come as they are, and not in hexadecimal.
                let select = query_as(page_of!("edits")).bind(after.0.to_vec());
                Ok((oldest, newest, stored(select.fetch_all(db).await?)?))
            }
            .boxed()
        })
        .await
    }
}
