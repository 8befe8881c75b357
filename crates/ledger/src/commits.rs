//! Which commit numbers are this ledger's own (rule 6).
//!
//! A ledger can go back without any sign, and then goes on committing. So each commit number is a
//! random step above the last, and the ledger lists the recent ones. A number then names a history
//! and not only a place in one: a ledger that lists it has all that was committed up to it.

use std::{sync::Arc, time::SystemTime};

use protocol::{CommitNumber, History};
use sqlx::query_scalar;

use crate::{
    Result, Txn,
    connection::SqlConnection,
    sql::{Sql, sql},
};

/// Another history has a given number once in 8 million times. At 1,000 commits a second the
/// numbers last for 35 years.
const LONGEST_STEP: u64 = 1 << 24;

/// How many are listed from before the one that the nodes have vouched for: 2 MB in a coordinator,
/// and minutes of the busiest ledger. An upload whose commit is forgotten can't be attested.
const KEPT: usize = 1 << 18;

/// They are forgotten, and moved to the part that clones share, this many at a time.
const BATCH: usize = 1 << 10;

/// The listed numbers, in order. Every transaction takes a clone.
#[derive(Clone, Default)]
pub struct Commits {
    shared: Arc<[CommitNumber]>,
    recent: Vec<CommitNumber>,
}

/// Draws the number of the commit that follows this one.
pub fn after(last: CommitNumber) -> CommitNumber {
    step(last, rand::random(), host::now())
}

/// A machine that goes back with its memory draws the same random numbers again, but hardly in the
/// same nanosecond.
fn step(last: CommitNumber, random: u64, now: SystemTime) -> CommitNumber {
    let nanos = now.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |it| it.subsec_nanos());
    CommitNumber(last.0 + 1 + random.wrapping_add(nanos.into()) % LONGEST_STEP)
}

const FROM: &str = "SELECT number FROM commits WHERE number >= $1
                    UNION SELECT min(number) FROM commits ORDER BY 1";

/// Reads what [`Commits::extend`] takes.
pub fn from(known: CommitNumber) -> Sql {
    sql!(FROM, known.0 as i64)
}

/// The same without the lock.
pub async fn read_from(db: &mut SqlConnection, known: CommitNumber) -> Result<Vec<CommitNumber>> {
    let numbers: Vec<i64> = query_scalar(FROM).bind(known.0 as i64).fetch_all(db).await?;
    Ok(numbers.into_iter().map(|number| CommitNumber(number as u64)).collect())
}

impl Commits {
    pub fn newest(&self) -> CommitNumber {
        self.recent.last().or(self.shared.last()).copied().unwrap_or_default()
    }

    /// Whether it is too old to tell if this ledger had it.
    pub fn has_forgotten(&self, seen: CommitNumber) -> bool {
        self.get(0).is_none_or(|oldest| seen < oldest)
    }

    /// Whether this ledger surely never had it.
    pub fn lacks(&self, history: &History, seen: CommitNumber) -> bool {
        history.lacks(seen, self.newest())
            || !self.has_forgotten(seen) && self.get(self.place(seen)) != Some(seen)
    }

    /// This commit, or a later one if this may soon be forgotten.
    pub fn lasting(&self, commit_number: CommitNumber) -> CommitNumber {
        let listed = self.shared.len() + self.recent.len();
        commit_number.max(self.get(listed.saturating_sub(KEPT / 2)).unwrap_or_default())
    }

    /// Newest first.
    pub fn latest(&self) -> impl Iterator<Item = CommitNumber> {
        self.shared.iter().chain(&self.recent).rev().copied()
    }

    /// Takes in the ledger's oldest number, and all from this list's newest on. Says whether the
    /// ledger continues this list, or has forgotten all of it.
    #[must_use]
    pub(crate) fn extend(&mut self, listed: &[CommitNumber]) -> bool {
        let (Some(&oldest), known) = (listed.first(), self.newest()) else { return true };
        let continues = known < oldest || listed.contains(&known);
        let is_first = self.get(0).is_none();
        self.recent.extend(listed.iter().filter(|&&it| is_first || it > known));
        self.forget_before(oldest);
        continues
    }

    pub(crate) fn push(&mut self, commit_number: CommitNumber) {
        self.recent.push(commit_number);
    }

    fn forget_before(&mut self, oldest: CommitNumber) {
        if self.place(oldest) > 0 || self.recent.len() > BATCH {
            let all = self.shared.iter().chain(&self.recent).copied();
            self.shared = all.filter(|&it| it >= oldest).collect();
            self.recent.clear();
        }
    }

    /// Which is to be the oldest, if a batch is far enough before this one.
    fn oldest_to_keep(&self, vouched: CommitNumber) -> Option<CommitNumber> {
        self.get(BATCH).filter(|_| self.place(vouched) >= BATCH + KEPT)
    }

    /// How many are before it.
    fn place(&self, number: CommitNumber) -> usize {
        let before = |part: &[CommitNumber]| part.partition_point(|&it| it < number);
        before(&self.shared) + before(&self.recent)
    }

    fn get(&self, place: usize) -> Option<CommitNumber> {
        self.shared.get(place).or_else(|| self.recent.get(place - self.shared.len())).copied()
    }
}

/// For one who knows of no commit but this.
impl From<CommitNumber> for Commits {
    fn from(known: CommitNumber) -> Commits {
        Commits { shared: Arc::default(), recent: vec![known] }
    }
}

impl Txn {
    /// Forgets some of the commits from long before this one, for which the nodes have vouched.
    /// Had any of their marks been from another history, they would have shown it by then.
    pub fn forget_old_commits(&mut self, vouched: CommitNumber) {
        if let Some(oldest) = self.commits.oldest_to_keep(vouched) {
            self.db.write(sql!("DELETE FROM commits WHERE number < $1", oldest.0 as i64));
            self.commits.forget_before(oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn numbers(numbers: impl IntoIterator<Item = u64>) -> Vec<CommitNumber> {
        numbers.into_iter().map(CommitNumber).collect()
    }

    #[test]
    fn a_machine_that_repeats_its_random_numbers_repeats_no_commit_number() {
        let at = |nanos| SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos);
        assert_ne!(step(CommitNumber(5), 7, at(1000)), step(CommitNumber(5), 7, at(1001)));
    }

    #[test]
    fn a_list_is_continued_only_by_a_ledger_that_has_its_newest() {
        let mut commits = Commits::default();
        assert!(commits.extend(&numbers([0])) && commits.extend(&numbers([0, 10, 20])));
        assert!(!commits.clone().extend(&numbers([0, 21, 30])));
        assert!(!commits.clone().extend(&numbers([0])));
        assert!(commits.extend(&numbers([10, 20, 30])));
        let lacked = (0..32).filter(|&it| !commits.lacks(&History::default(), CommitNumber(it)));
        assert_eq!(numbers(lacked), numbers((0..=10).chain([20, 30])));
        assert!(commits.extend(&numbers([40, 50])));
        assert_eq!(Vec::from_iter(commits.latest()), numbers([50, 40]));
    }

    #[test]
    fn nothing_is_forgotten_until_the_nodes_have_vouched_for_a_far_later_commit() {
        let (mut commits, kept, batch) = (Commits::default(), KEPT as u64, BATCH as u64);
        assert!(commits.extend(&numbers(0..3 * kept)));
        assert_eq!(commits.oldest_to_keep(CommitNumber(kept)), None);
        assert_eq!(commits.oldest_to_keep(CommitNumber(2 * kept)), Some(CommitNumber(batch)));
        assert_eq!(commits.lasting(CommitNumber(7)), CommitNumber(3 * kept - kept / 2));
    }
}
