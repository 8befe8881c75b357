//! A test's random draws. They all follow from one seed, which `SHARDTIDE_TEST_SEED` sets.
//!
//! The test's own thread gets the same draws again with the same seed. The threads that it starts
//! share another series, in whichever order they come. Addresses are drawn with `rand`, since they
//! must differ between two runs of one seed.

use std::{collections::BTreeMap, env, sync::LazyLock, thread};

use drill::Dice;
use parking_lot::Mutex;
use rand::{
    RngExt,
    distr::{
        Distribution, StandardUniform,
        uniform::{SampleRange, SampleUniform},
    },
};

static SEED: LazyLock<u64> = LazyLock::new(|| match env::var("SHARDTIDE_TEST_SEED") {
    Ok(seed) => seed.parse().expect("SHARDTIDE_TEST_SEED is a number"),
    Err(_) => rand::random(),
});

/// How many dice the threads of each name have had.
static DEALT: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

pub fn dice() -> Dice {
    let series = thread::current().name().unwrap_or_default().to_owned();
    let number = *DEALT.lock().entry(series.clone()).and_modify(|it| *it += 1).or_default();
    if number == 0 {
        eprintln!("SHARDTIDE_TEST_SEED={}", *SEED);
    }
    drill::dice(*SEED, &series, number)
}

pub fn any<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    dice().random()
}

pub fn among<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    dice().random_range(range)
}
