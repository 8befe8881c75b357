//! Chooses among the designs of repair that are being compared.

use std::{env, sync::LazyLock};

/// `STORM_CONTROL=off`: helpers keep no symbols, and scan for each request.
pub static SCAN_FOR_EACH: LazyLock<bool> =
    LazyLock::new(|| env::var("STORM_CONTROL").is_ok_and(|value| value == "off"));

/// `STORM_GATHERERS=N`: so many nodes share a volume's stripes, and rebuild for everyone.
pub static GATHERERS: LazyLock<Option<u32>> =
    LazyLock::new(|| env::var("STORM_GATHERERS").ok()?.parse().ok().filter(|&n| n > 0));
