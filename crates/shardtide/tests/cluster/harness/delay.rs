//! A test's cluster deletes at once, since a delay would hide a wrong deletion from a test that looks
//! for one. But a real fleet keeps garbage and released copies for days, and that has shown other bugs.
//!
//! `SHARDTIDE_TEST_DELAY=1` gives every test that delay. Those that wait for space to come back fail.

use std::{cell::Cell, env};

thread_local!(static IS_REAL: Cell<bool> = const { Cell::new(false) });

/// Runs each of these tests again, as `real_delay::NAME`.
macro_rules! also_with_a_real_delay {
    ($($test:ident $(($ledger:ident))?),* $(,)?) => {
        mod real_delay {
            $(
                #[test]
                fn $test() {
                    crate::harness::choose_a_real_delay();
                    super::$test($(crate::harness::Ledger::$ledger)?);
                }
            )*
        }
    };
}

pub fn choose_a_real_delay() {
    IS_REAL.set(true);
}

/// The flag that sets it, for a cluster with these others.
pub fn flag_beside(flags: &str) -> &'static str {
    match IS_REAL.get() || env::var_os("SHARDTIDE_TEST_DELAY").is_some() {
        _ if flags.contains("--delete-after") => "",
        true => "--delete-after 3d",
        false => "--delete-after 0s",
    }
}
