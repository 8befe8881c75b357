//! Batching a transaction's statements into as few round trips as possible, since every coordinator
//! waits for each of them.
//!
//! Writes are buffered, and go ahead of the next read or of the commit. Reads that decisions have
//! declared in advance, as [`Prefetch`]s, go with the lock. So a group of uploads takes two round
//! trips, however many they are, and each still sees the ledger as the one before left it.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use sqlx::{AssertSqlSafe, Either, FromRow, Row, any::AnyRow, raw_sql};

use crate::{
    Error, Result,
    connection::SqlConnection,
    dialect::Dialect,
    sql::{Sql, Value},
    unsent::{RowKey, Unsent},
    warnings,
};

/// A read that a decision can declare in advance. To declare too few or too many costs only time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefetch {
    table: &'static str,
    /// It is about one key, so whoever writes that key can keep the result up to date.
    keyed: bool,
    /// Gives bytes and a number.
    select: Sql,
}

pub type Rows = Vec<(Vec<u8>, i64)>;

impl Prefetch {
    pub(crate) fn keyed(table: &'static str, select: Sql) -> Prefetch {
        Prefetch { table, keyed: true, select }
    }

    pub(crate) fn select(&self) -> &Sql {
        &self.select
    }

    /// Any write to the table may change it.
    pub(crate) fn broad(table: &'static str, select: Sql) -> Prefetch {
        Prefetch { table, keyed: false, select }
    }
}

pub struct StatementBatch {
    db: SqlConnection,
    dialect: &'static Dialect,
    unsent: Unsent,
    /// As they will be once the unsent writes have been made.
    known: BTreeMap<Prefetch, Rows>,
    /// What has been named, and not yet read.
    declared: BTreeSet<Prefetch>,
    round_trips: u64,
}

/// What is known, for a writer to bring up to date.
#[must_use]
pub struct Known<'a>(&'a mut BTreeMap<Prefetch, Rows>);

impl Known<'_> {
    pub fn amend(&mut self, prefetch: &Prefetch, change: impl FnOnce(&mut Rows)) {
        self.0.get_mut(prefetch).map(change);
    }

    pub fn forget(&mut self, prefetch: &Prefetch) {
        self.0.remove(prefetch);
    }

    /// Forgets the reads of a table whose first value is this one.
    pub fn forget_about(&mut self, table: &str, key: impl Into<Value>) {
        let key = Some(&key.into());
        self.0.retain(|it, _| it.table != table || it.select.values.first() != key);
    }
}

impl StatementBatch {
    pub fn new(db: SqlConnection) -> StatementBatch {
        let (unsent, known, declared) = Default::default();
        StatementBatch { dialect: Dialect::of(&db), db, unsent, known, declared, round_trips: 0 }
    }

    /// Has these fetched with whatever is next sent.
    pub fn declare(&mut self, prefetches: impl IntoIterator<Item = Prefetch>) {
        self.declared.extend(prefetches);
    }

    /// Takes a round trip only if any is unknown.
    pub async fn fetch_declared(&mut self) -> Result<()> {
        if self.declared.iter().any(|it| !self.known.contains_key(it)) {
            self.exchange(vec![]).await?;
        }
        Ok(())
    }

    pub fn round_trips(&self) -> u64 {
        self.round_trips
    }

    pub async fn read(&mut self, prefetch: Prefetch) -> Result<&Rows> {
        if !self.known.contains_key(&prefetch) {
            self.declared.insert(prefetch.clone());
            self.exchange(vec![]).await?;
        }
        self.declared.remove(&prefetch);
        Ok(&self.known[&prefetch])
    }

    /// Buffers a write, and invalidates the prefetched reads of its table.
    pub fn write(&mut self, sql: Sql) {
        self.forget(sql.target(), true);
        self.forget(sql.target(), false);
        self.push(&sql);
    }

    /// The same, but the caller updates the prefetched reads of the keys that it writes.
    pub fn write_keys(&mut self, sql: Sql) -> Known<'_> {
        self.push(&sql);
        self.keys_of(&sql)
    }

    /// The same for an `INSERT … VALUES (…)`, whose key no other row of this transaction has, or for
    /// a `DELETE … IN ($1)`. Such rows share a statement, which spares the database from planning each.
    pub fn write_row(&mut self, sql: Sql) -> Known<'_> {
        self.unsent.push_row(&sql, RowKey::Unique, self.dialect);
        self.keys_of(&sql)
    }

    /// The same for any statement with a `VALUES (…)`, whose row makes needless an earlier one with
    /// the same key. That is its first `key_len` values.
    pub fn overwrite_row(&mut self, key_len: usize, sql: Sql) -> Known<'_> {
        self.unsent.push_row(&sql, RowKey::Overwrites(key_len), self.dialect);
        self.keys_of(&sql)
    }

    /// The same for a row whose key the table lacks.
    pub fn write_new_row(&mut self, key_len: usize, sql: Sql) -> Known<'_> {
        self.unsent.push_row(&sql, RowKey::New(key_len), self.dialect);
        self.keys_of(&sql)
    }

    /// Deletes the rows that have these keys by never sending them, if all are
    /// [new](Self::write_new_row) and still here.
    pub fn withdraw_rows(
        &mut self,
        insert: &'static str,
        keys: &[Vec<Value>],
    ) -> Option<Known<'_>> {
        let insert = Sql { text: insert, values: vec![] };
        self.unsent.withdraw(&insert, keys).then(|| self.keys_of(&insert))
    }

    fn keys_of(&mut self, write: &Sql) -> Known<'_> {
        self.forget(write.target(), false);
        self.known()
    }

    pub fn known(&mut self) -> Known<'_> {
        Known(&mut self.known)
    }

    /// Invalidates a table's prefetched reads of one sort.
    fn forget(&mut self, table: Option<&'static str>, keyed: bool) {
        let Some(table) = table else { return };
        let bound = |text| Prefetch { table, keyed, select: Sql { text, values: vec![] } };
        self.known.extract_if(bound("")..bound("~"), |_, _| true).for_each(drop);
    }

    /// Runs a statement whose rows are needed, which takes a round trip.
    pub async fn query<R: for<'r> FromRow<'r, AnyRow>>(&mut self, sql: Sql) -> Result<Vec<R>> {
        parse(&self.exchange(vec![sql]).await?[0])
    }

    pub async fn first<R: for<'r> FromRow<'r, AnyRow>>(&mut self, sql: Sql) -> Result<Option<R>> {
        Ok(self.query(sql).await?.into_iter().next())
    }

    /// The database's encoding, if that lacks some characters.
    pub async fn narrow_encoding(&mut self) -> Result<Option<String>> {
        let Some(text) = self.dialect.narrow_encoding else { return Ok(None) };
        Ok(self.first(Sql { text, values: vec![] }).await?.map(|(name,)| name))
    }

    /// One round trip: the buffered writes, these statements, and the prefetches that have been
    /// declared. Gives the rows of each of these statements.
    pub async fn exchange(&mut self, statements: Vec<Sql>) -> Result<Vec<Vec<AnyRow>>> {
        let first = self.unsent.statements();
        statements.into_iter().for_each(|sql| self.write(sql));
        let last = self.unsent.statements();
        let unknown = self.declared.iter().filter(|prefetch| !self.known.contains_key(prefetch));
        let unknown: Vec<_> = unknown.cloned().collect();
        // Reads of one kind share a statement, as rows do.
        let can_share = self.dialect.joins_laterally;
        let kinds = unknown.chunk_by(|a, b| can_share && a.select.text == b.select.text);
        for kind in kinds.clone() {
            let spelled = match Vec::from_iter(kind.iter().map(|it| &it.select))[..] {
                [one] => one.spell(self.dialect),
                ref many => Sql::spell_together(many, self.dialect),
            };
            self.unsent.push(kind[0].select.text, spelled);
        }

        let mut answers = self.send().await?;
        for (kind, rows) in kinds.zip(&answers[last..]) {
            let mut found = vec![Rows::new(); kind.len()];
            for row in rows {
                let whose: i64 = if kind.len() > 1 { row.try_get(2)? } else { 0 };
                found[whose as usize].push(FromRow::from_row(row)?);
            }
            self.known.extend(kind.iter().cloned().zip(found));
        }
        Ok(answers.drain(first..last).collect())
    }

    pub fn truncate(&mut self, tables: &[&'static str]) {
        for table in tables {
            self.unsent.push(table, format!("{} {table}", self.dialect.truncate));
        }
        self.known.clear();
    }

    /// For a transaction that writes without end.
    pub async fn send_if_long(&mut self) -> Result<()> {
        if self.unsent.bytes() > 1 << 16 {
            self.send().await?;
        }
        Ok(())
    }

    /// The connection itself, for a write that affects only this prefetched read, to a row that
    /// no buffered statement touches.
    pub fn bypass(&mut self, prefetch: &Prefetch) -> &mut SqlConnection {
        self.known.remove(prefetch);
        self.round_trips += 1;
        &mut self.db
    }

    pub async fn commit(mut self) -> Result<SqlConnection> {
        // Both databases stop at the first statement that fails.
        self.push(&Sql { text: "COMMIT", values: vec![] });
        let (sent, warned) = warnings::during(self.send()).await;
        sent?;
        if warned {
            let why =
                "it warned as it committed, as it does if the wait for a standby is cancelled";
            return Err(Error::Unreachable(why.into()));
        }
        Ok(self.db)
    }

    fn push(&mut self, sql: &Sql) {
        self.unsent.push(sql.text, sql.spell(self.dialect));
    }

    async fn send(&mut self) -> Result<Vec<Vec<AnyRow>>> {
        self.round_trips += 1;
        let message = std::mem::take(&mut self.unsent).into_message(self.dialect);
        let message = raw_sql(AssertSqlSafe(message));
        let mut replies = message.fetch_many(&mut self.db);
        let (mut answers, mut rows) = (vec![], vec![]);
        while let Some(reply) = replies.try_next().await? {
            match reply {
                Either::Right(row) => rows.push(row),
                Either::Left(_done) => answers.push(std::mem::take(&mut rows)),
            }
        }
        Ok(answers)
    }
}

pub fn parse<R: for<'r> FromRow<'r, AnyRow>>(rows: &[AnyRow]) -> Result<Vec<R>> {
    Ok(rows.iter().map(R::from_row).collect::<Result<_, _>>()?)
}
