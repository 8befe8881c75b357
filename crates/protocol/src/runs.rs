//! Rising numbers, in few bytes.

use serde::{Deserialize, Serialize};

/// For each run of consecutive numbers, how many are skipped before it, and its length.
///
/// A rebuilder sends each of a thousand helpers a short list of shards. A bitmap would weigh as
/// much as the symbols that it asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs(Vec<(u32, u32)>);

impl Runs {
    pub fn count(&self) -> u64 {
        self.0.iter().map(|&(_, len)| u64::from(len)).sum()
    }

    /// They rise, whoever sent them.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let runs = self.0.iter().scan(0, |end, &(skip, len)| {
            let start = *end + u64::from(skip);
            *end = start + u64::from(len);
            Some(start..*end)
        });
        runs.flatten().map_while(|number| number.try_into().ok())
    }
}

impl FromIterator<u32> for Runs {
    /// # Panics
    /// Unless the numbers rise.
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Runs {
        let (mut runs, mut end) = (vec![], 0);
        for number in numbers.into_iter().map(u64::from) {
            match (number.checked_sub(end).expect("the numbers rise"), runs.last_mut()) {
                (0, Some((_, len))) => *len += 1,
                (skip, _) => runs.push((skip as u32, 1)),
            }
            end = number + 1;
        }
        Runs(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding;

    #[test]
    fn numbers_come_back_from_two_or_three_bytes_a_run() {
        let numbers: Vec<u32> = (0..40).chain(1024..1100).chain([1101]).collect();
        let bytes = encoding::encode(&Runs::from_iter(numbers.clone()));
        let runs: Runs = encoding::decode(&bytes).unwrap();
        assert_eq!((runs.count(), bytes.len()), (117, 8));
        assert!(runs.iter().eq(numbers));
    }

    #[test]
    fn a_run_past_the_last_number_does_not_wrap_round() {
        assert!(Runs(vec![(u32::MAX, 2), (0, 5)]).iter().eq([u32::MAX]));
    }
}
