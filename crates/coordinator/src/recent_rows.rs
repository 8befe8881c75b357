//! The newest rows of the record of edits, kept in memory.
//!
//! After a switch a thousand nodes each fetch the rows of the last minute or two. To select and decode
//! those again for each took the coordinators' processors, just when uploads needed them.

use std::collections::VecDeque;

use ledger::StoredRow;
use parking_lot::Mutex;
use protocol::{edits::RowId, encoding, ledger_row::LedgerRow};
use serde::{Deserialize, Serialize};

/// Minutes of the busiest archive's rows. A holder fetches at least once in 100 s.
const MOST_BYTES: usize = 16 << 20;

/// As in the ledger's own pages.
const PAGE_ROWS: usize = 2048;
const PAGE_BYTES: usize = 512 << 10;

/// An ID before which all rows have expired, the newest row's, and a page of rows.
pub type Page<Row> = (RowId, RowId, Vec<Row>);

/// `K` changes whenever rows may have been put between others.
pub struct RecentRows<K>(Mutex<Option<Span<K>>>);

/// All the ledger's rows after one, up to what has been its newest. It is never empty.
struct Span<K> {
    key: K,
    after: RowId,
    rows: VecDeque<LedgerRow>,
    bytes: usize,
}

impl<K> Span<K> {
    fn last(&self) -> RowId {
        self.rows[self.rows.len() - 1].id
    }

    fn before_last(&self) -> RowId {
        self.rows.len().checked_sub(2).map_or(self.after, |at| self.rows[at].id)
    }
}

impl<K: Copy + PartialEq> RecentRows<K> {
    pub fn new() -> Self {
        RecentRows(Mutex::new(None))
    }

    /// Gives what `select(after)` would. The ledger is asked every time, and must still have the last
    /// row that is kept. One that has gone back would lack it.
    pub async fn page<E, F: Future<Output = Result<Page<StoredRow>, E>>>(
        &self,
        key: K,
        after: RowId,
        select: impl Fn(RowId) -> F,
    ) -> Result<Page<LedgerRow>, E> {
        let select = async |after| {
            let (oldest, newest, rows) = select(after).await?;
            Ok((oldest, newest, Vec::from_iter(rows.into_iter().map(LedgerRow::from))))
        };
        if let Some((mut rows, from, last)) = self.known(key, after) {
            let (oldest, newest, mut more) = select(last.id).await?;
            // The last row itself isn't selected again: it may be a switch's, which is long.
            let goes_on_from = more.first().map_or(Some(newest), previous_of);
            if goes_on_from == Some(last.id) && oldest <= rows[0].id {
                let ends_with_last = rows[rows.len() - 1].id == last.id;
                more.insert(0, last);
                self.note(key, from, newest, &more);
                if ends_with_last {
                    rows = first_page(rows.into_iter().chain(more.into_iter().skip(1)));
                }
                return Ok((oldest, newest, rows));
            }
            *self.0.lock() = None;
        }
        let (oldest, newest, rows) = select(after).await?;
        self.note(key, after, newest, &rows);
        Ok((oldest, newest, rows))
    }

    /// A page of the rows after this one, if it has any. And the last that it keeps, with the ID before.
    fn known(&self, key: K, after: RowId) -> Option<(Vec<LedgerRow>, RowId, LedgerRow)> {
        let span = self.0.lock();
        let span =
            span.as_ref().filter(|it| it.key == key && (it.after..it.last()).contains(&after))?;
        let rows = span.rows.range(span.rows.partition_point(|it| it.id <= after)..);
        Some((first_page(rows.cloned()), span.before_last(), span.rows.back()?.clone()))
    }

    /// Joins rows to those that it keeps, if they have one in common. Or they take their place, if they
    /// are the newest.
    fn note(&self, key: K, after: RowId, newest: RowId, rows: &[LedgerRow]) {
        let Some(last) = rows.last().map(|it| it.id) else { return };
        let size = |rows: &[LedgerRow]| rows.iter().map(|it| it.bytes().len()).sum::<usize>();
        let place = |id| rows.binary_search_by_key(&id, |it| it.id).ok();
        let mut kept = self.0.lock();
        match kept.as_mut().filter(|it| it.key == key) {
            Some(span) if span.rows.binary_search_by_key(&last, |it| it.id).is_ok() => {
                if let Some(at) = place(span.rows[0].id).filter(|_| after < span.after) {
                    rows[..at].iter().rev().for_each(|it| span.rows.push_front(it.clone()));
                    (span.after, span.bytes) = (after, span.bytes + size(&rows[..at]));
                }
            }
            Some(span) if place(span.last()).is_some() => {
                let new = &rows[rows.partition_point(|it| it.id <= span.last())..];
                span.rows.extend(new.iter().cloned());
                span.bytes += size(new);
            }
            _ if last == newest => {
                *kept = Some(Span { key, after, rows: rows.to_vec().into(), bytes: size(rows) });
            }
            _ => {}
        }
        while let Some(span) = kept.as_mut().filter(|it| it.bytes > MOST_BYTES && it.rows.len() > 1)
        {
            let row = span.rows.pop_front().expect("it has some");
            (span.after, span.bytes) = (row.id, span.bytes - row.bytes().len());
        }
    }
}

/// The first fields of a [`Row`](protocol::edits::Row).
#[derive(Serialize, Deserialize)]
struct RowHead {
    id: RowId,
    previous: RowId,
}

fn previous_of(row: &LedgerRow) -> Option<RowId> {
    encoding::decode::<RowHead>(row.bytes()).ok().map(|it| it.previous)
}

fn first_page(rows: impl Iterator<Item = LedgerRow>) -> Vec<LedgerRow> {
    let mut bytes = 0;
    let fits = |it: &LedgerRow| {
        bytes += it.bytes().len();
        bytes - it.bytes().len() < PAGE_BYTES
    };
    rows.take(PAGE_ROWS).take_while(fits).collect()
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready};

    use futures::FutureExt;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn id(number: u128) -> RowId {
        RowId(number.to_be_bytes())
    }

    fn push(table: &mut Vec<StoredRow>, number: u128, padding: usize) {
        let head = RowHead { id: id(number), previous: table.last().map_or(id(0), |it| it.0) };
        table.push((head.id, [encoding::encode(&head), vec![3; padding]].concat()));
    }

    fn table_of(rows: u128) -> Vec<StoredRow> {
        let mut table = vec![];
        (1..=rows).for_each(|it| push(&mut table, it, 0));
        table
    }

    fn stored((oldest, newest, rows): Page<LedgerRow>) -> Page<StoredRow> {
        (oldest, newest, rows.iter().map(|it| (it.id, it.bytes().to_vec())).collect())
    }

    /// Checks a page against the table's own, and gives how many rows were selected for it.
    fn fetch(recent: &RecentRows<u32>, key: u32, table: &[StoredRow], after: RowId) -> usize {
        let page = |after| {
            let rows = &table[table.partition_point(|it| it.0 <= after)..];
            let rows = first_page(rows.iter().cloned().map(LedgerRow::from));
            stored((id(0), table.last().map_or(id(0), |it| it.0), rows))
        };
        let selected = Cell::new(0);
        let select = |after| {
            let page = page(after);
            selected.set(selected.get() + page.2.len());
            ready(Ok::<_, ()>(page))
        };
        assert!(
            recent.page(key, after, select).now_or_never().unwrap().map(stored) == Ok(page(after))
        );
        selected.get()
    }

    #[test]
    fn a_thousand_holders_have_few_rows_selected_for_them() {
        let (recent, mut random) = (RecentRows::new(), StdRng::seed_from_u64(1));
        let (mut table, mut selected) = (table_of(2999), 0);
        for new in 3000..4000 {
            push(&mut table, new, 0);
            let after = random.random_range(0..3000);
            for after in (after..new).step_by(PAGE_ROWS) {
                selected += fetch(&recent, 0, &table, id(after));
            }
        }
        assert!(selected < 100_000, "{selected} of the two million that they got");
    }

    #[test]
    fn no_row_is_selected_twice() {
        let (recent, mut table) = (RecentRows::new(), table_of(9));
        assert_eq!([0, 4].map(|after| fetch(&recent, 0, &table, id(after))), [9, 0]);
        push(&mut table, 10, 0);
        assert_eq!([0, 4].map(|after| fetch(&recent, 0, &table, id(after))), [1, 0]);
    }

    #[test]
    fn holders_share_each_row_and_so_what_has_been_decoded_of_it() {
        let recent = RecentRows::new();
        let table = table_of(9);
        let select = |after| {
            let rows = table.iter().filter(|it| it.0 > after).cloned().collect();
            ready(Ok::<_, ()>((id(0), id(9), rows)))
        };
        let pages =
            [0, 4].map(|it| recent.page(0, id(it), select).now_or_never().unwrap().unwrap().2);
        let places = |rows: &[LedgerRow]| Vec::from_iter(rows.iter().map(|it| it.bytes().as_ptr()));
        assert_eq!(places(&pages[0][4..]), places(&pages[1]));
    }

    #[test]
    fn pages_are_the_ledgers_own_though_it_goes_back_or_is_rebuilt() {
        let (recent, mut random) = (RecentRows::new(), StdRng::seed_from_u64(1));
        let (mut table, mut key, mut next) = (Vec::<StoredRow>::new(), 0, 0);
        for _ in 0..3000 {
            match random.random_range(0..40) {
                0 => table.truncate(table.len().saturating_sub(random.random_range(0..8))),
                1 if !table.is_empty() => {
                    let at = random.random_range(0..table.len());
                    table.insert(at + 1, (table[at].0.just_after(), vec![2]));
                    table.dedup_by_key(|it| it.0);
                    key += 1;
                }
                2..20 => {
                    next += 1000;
                    push(&mut table, next, random.random_range(1..60_000));
                }
                _ => {
                    _ = fetch(
                        &recent,
                        key,
                        &table,
                        id(next.saturating_sub(random.random_range(0..60_000))),
                    )
                }
            }
        }
    }
}
