//! Tests that are expected to fail, because they show a bug that is still open.

use std::panic::{self, AssertUnwindSafe};

/// Runs `test`, which asserts the right behaviour, and passes only if it fails with a message that
/// contains `symptom`. So a fix is noticed, and so is a test that has come to fail for another reason.
///
/// `id` is the bug's name in `journal/bugs`.
#[track_caller]
pub fn expect_failure(id: &str, symptom: &str, test: impl FnOnce()) {
    let Err(failure) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!("{id} no longer shows: make this an ordinary test, and update the known issues");
    };
    let owned = failure.downcast_ref::<String>().map(String::as_str);
    let message = owned.or(failure.downcast_ref::<&str>().copied()).unwrap_or_default();
    assert!(message.contains(symptom), "the test of {id} failed for another reason: {message}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_while_the_bug_shows() {
        expect_failure("bug", "got 404", || panic!("the blob got {}", 404));
    }

    #[test]
    #[should_panic = "no longer shows"]
    fn fails_once_the_bug_is_gone() {
        expect_failure("bug", "got 404", || {});
    }

    #[test]
    #[should_panic = "another reason"]
    fn fails_if_something_else_is_wrong() {
        expect_failure("bug", "got 404", || panic!("no cluster"));
    }
}
