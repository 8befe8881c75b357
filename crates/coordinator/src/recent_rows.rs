//! The newest rows of the record of edits, kept in memory.
//!
//! After a switch a thousand nodes each fetch the rows of the last minute or two. To select and decode
//! those again for each took the coordinators' processors, just when uploads needed them.

use std::collections::VecDeque;

use ledger::StoredRow;
use parking_lot::Mutex;
use protocol::{edits::RowId, ledger_row::LedgerRow};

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
            let (oldest, newest, more) = select(from).await?;
            if more.first().is_some_and(|it| it.id == last) && oldest <= rows[0].id {
                self.note(key, from, newest, &more);
                if rows[rows.len() - 1].id == last {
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

    /// A page of the rows after this one, if it has any, and the IDs of the last two that it keeps.
    fn known(&self, key: K, after: RowId) -> Option<(Vec<LedgerRow>, RowId, RowId)> {
        let span = self.0.lock();
        let span =
            span.as_ref().filter(|it| it.key == key && (it.after..it.last()).contains(&after))?;
        let rows = span.rows.range(span.rows.partition_point(|it| it.id <= after)..);
        Some((first_page(rows.cloned()), span.before_last(), span.last()))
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
        let (mut table, mut selected) = (Vec::from_iter((1..3000).map(|it| (id(it), vec![1]))), 0);
        for new in 3000..4000 {
            table.push((id(new), vec![1]));
            let after = random.random_range(0..3000);
            for after in (after..new).step_by(PAGE_ROWS) {
                selected += fetch(&recent, 0, &table, id(after));
            }
        }
        assert!(selected < 100_000, "{selected} of the two million that they got");
    }

    #[test]
    fn holders_share_each_row_and_so_what_has_been_decoded_of_it() {
        let recent = RecentRows::new();
        let table = Vec::from_iter((1..10).map(|it| (id(it), vec![1])));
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
                    table.push((id(next), vec![3; random.random_range(1..60_000)]));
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
