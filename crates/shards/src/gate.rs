//! Lets a test hold a write, a move or a split at a named step. It does nothing unless `SHARDLINE_GATES` names a directory.

use std::{env, fs, path::PathBuf, process, sync::LazyLock, time::Duration};

/// Tests can then force a race in the binary that users get; the gain was not measured. Off because a file in that
/// directory stalls the node's work. Set it only in tests (journal 102).
static GATES: LazyLock<Option<PathBuf>> = LazyLock::new(|| env::var_os("SHARDLINE_GATES").map(PathBuf::from));

const POLL: Duration = Duration::from_millis(20);

/// While the directory has a file of this name, waits, and says so in a file named `NAME.PID`.
pub(crate) async fn pass(name: &str) {
    let Some(gate) = GATES.as_ref().map(|dir| dir.join(name)).filter(|gate| gate.exists()) else { return };
    let waiting = gate.with_extension(process::id().to_string());
    let _ = fs::write(&waiting, "");
    while gate.exists() {
        tokio::time::sleep(POLL).await;
    }
    let _ = fs::remove_file(waiting);
}
