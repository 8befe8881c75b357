//! The tests of the rebuild again, with the other code.

include!("rebuild/main.rs");
