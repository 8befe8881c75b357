//! Which code a test's cluster has: the grid, as a user's has, unless the test is run again on Red Stuff.
//!
//! `SHARDTIDE_TEST_CODE=redstuff` puts every test on Red Stuff, to look for what those few miss.

use std::{cell::Cell, env};

use protocol::Code;

thread_local!(static ON_RED_STUFF: Cell<bool> = const { Cell::new(false) });

/// Runs each of these tests again, as `red_stuff::NAME`. The codes differ mostly in how they repair.
macro_rules! also_on_red_stuff {
    ($($test:ident $(($ledger:ident))?),* $(,)?) => {
        mod red_stuff {
            $(
                #[test]
                fn $test() {
                    crate::harness::choose_red_stuff();
                    super::$test($(crate::harness::Ledger::$ledger)?);
                }
            )*
        }
    };
}

pub fn choose_red_stuff() {
    ON_RED_STUFF.set(true);
}

pub fn is_on_the_grid() -> bool {
    !(ON_RED_STUFF.get() || env::var("SHARDTIDE_TEST_CODE").is_ok_and(|code| code == "redstuff"))
}

/// Four nodes, of which no one can give a blob back. On a grid of four shards each can, since a column of
/// two is a mirror.
pub fn small_and_losable() -> &'static str {
    if is_on_the_grid() { "--nodes 4 --shards 8 --tolerate 2" } else { super::SMALL }
}

/// The code of a cluster of this shape. Few shards may need a lower column, and some make no grid.
pub fn code_for(shards: usize, tolerate: usize) -> Code {
    let grid = [5, 4, 2].into_iter().find_map(|column| Code::grid(shards, tolerate, column).ok());
    grid.filter(|_| is_on_the_grid()).unwrap_or_else(|| Code::red_stuff(shards, tolerate).unwrap())
}

/// The flags that choose the code for a cluster with these others.
pub fn flags_beside(flags: &str) -> String {
    if flags.contains("--code") || flags.contains("--profile") {
        return String::new();
    }
    let number = |flag, default| {
        let value = flags.split_whitespace().skip_while(|&word| word != flag).nth(1);
        value.map_or(default, |value| value.parse().unwrap())
    };
    match code_for(number("--shards", 1000), number("--tolerate", 100)).scheme().column() {
        Some(column) => format!("--code grid --grid-column {column}"),
        None => "--code redstuff".into(),
    }
}
