//! Tests of bugs that are still open. docs/known-issues.md lists them.
//!
//! Such a test runs like any other, and its setup must succeed. Only its last check, whether the promise held, is expected to fail.

use std::io::{Write, stderr};

/// For a bug that shows in every run. The test fails once the promise holds, so that it is turned into an ordinary one.
#[track_caller]
pub fn shows(promise: &str, held: bool) {
    assert!(!held, "a known bug is gone: {promise}. Assert that instead, and take it off docs/known-issues.md");
    report("expected failure", promise);
}

/// For a bug that shows only in some runs. Either outcome is reported, and neither fails the test.
pub fn may_show(promise: &str, held: bool) {
    report(if held { "a known bug did not show this time" } else { "expected failure" }, promise);
}

/// Unlike `eprintln`, this is not captured, so it is seen although the test passes.
fn report(outcome: &str, promise: &str) {
    stderr().write_all(format!("{outcome}: {promise}\n").as_bytes()).unwrap();
}
