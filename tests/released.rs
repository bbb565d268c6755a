//! The program that is released. All other tests here run `shardline-test`, which adds their hooks to it.

use tokio::process::Command;

const RELEASED: &str = env!("CARGO_BIN_EXE_shardline");

#[test]
fn it_has_no_fuzzer_and_no_hooks_for_tests() {
    let [released, tested] = [RELEASED, env!("CARGO_BIN_EXE_shardline-test")]
        .map(|path| String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned());
    for mark in ["SHARDLINE_GATES", "SHARDLINE_TRACE_STEPS", "crates/fuzzer/src"] {
        assert!(tested.contains(mark), "{mark} would not be found");
        assert!(!released.contains(mark), "the released program has {mark}");
    }
}

#[tokio::test]
async fn its_demo_needs_no_checkout_and_no_other_program() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = Command::new(RELEASED);
    demo.args(["demo", "--nodes", "2", "--gb", "0.005"]).current_dir(&dir).env_clear().env("TMPDIR", dir.path());
    let output = demo.env("PATH", dir.path()).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(String::from_utf8_lossy(&output.stdout).matches("\nMoved ").count(), 3);
}
