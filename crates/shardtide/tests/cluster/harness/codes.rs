//! Which code a test's cluster has: Red Stuff, unless the test is run again on the grid.
//!
//! `SHARDTIDE_TEST_CODE=grid` puts every test on the grid, to look for what those few miss.

use std::{cell::Cell, env};

use protocol::Code;

thread_local!(static ON_THE_GRID: Cell<bool> = const { Cell::new(false) });

/// Runs each of these tests again, as `grid::NAME`.
macro_rules! also_on_the_grid {
    ($($test:ident $(($ledger:ident))?),* $(,)?) => {
        mod grid {
            $(
                #[test]
                fn $test() {
                    crate::harness::choose_the_grid();
                    super::$test($(crate::harness::Ledger::$ledger)?);
                }
            )*
        }
    };
}

pub fn choose_the_grid() {
    ON_THE_GRID.set(true);
}

pub fn is_on_the_grid() -> bool {
    ON_THE_GRID.get() || env::var("SHARDTIDE_TEST_CODE").is_ok_and(|code| code == "grid")
}

/// The flags that choose the code for a cluster with these others.
pub fn flags_beside(flags: &str) -> String {
    let number = |flag, default| {
        let value = flags.split_whitespace().skip_while(|&word| word != flag).nth(1);
        value.map_or(default, |value| value.parse().unwrap())
    };
    let suits = |&column: &u16| {
        Code::grid(number("--shards", 1000), number("--tolerate", 100), column).is_ok()
    };
    match [5, 4, 2].into_iter().find(suits).filter(|_| is_on_the_grid()) {
        _ if flags.contains("--code") || flags.contains("--profile") => String::new(),
        Some(column) => format!("--code grid --grid-column {column}"),
        None => "--code redstuff".into(),
    }
}
