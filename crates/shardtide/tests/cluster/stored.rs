//! Clusters that earlier releases wrote open whole. `tests/stored` has them, and the checks.

use std::process::Command;

use ledger::testing::Postgres;
use tempfile::TempDir;

use crate::harness::{Ran, isolated};

fn opens_whole(commit: &str, shape: &str) {
    // Its addresses were drawn when it was written.
    if !isolated() {
        return;
    }
    let postgres = shape.ends_with("postgres").then(Postgres::start);
    let folder = TempDir::with_prefix("shardtide-test-").unwrap();
    let mut check = Command::new("python3");
    check.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored"));
    check.args(["-B", "check.py", env!("CARGO_BIN_EXE_shardtide")]);
    check.arg(format!("{commit}-{}.tar.xz", shape.replace('_', "-"))).arg(folder.path());
    Ran::of(check.args(postgres.as_ref().map(Postgres::url))).ok();
}

macro_rules! written_by {
    ($($module:ident: $commit:literal),*) => {$(
        mod $module {
            written_by!(
                $commit: redstuff_flash_changing_killed, redstuff_hdd_killed, grid_hdd_changing,
                grid_flash_postgres
            );
        }
    )*};
    ($commit:literal: $($shape:ident),*) => {$(
        #[test]
        fn $shape() {
            super::opens_whole($commit, stringify!($shape));
        }
    )*};
}

written_by!(by_6b9345b: "6b9345b", by_d0dc5ecb: "d0dc5ecb", by_b7cba580: "b7cba580", by_0_2_0: "0.2.0");
written_by!(by_8a78b3d5: "8a78b3d5", by_5b7abb0a: "5b7abb0a");
