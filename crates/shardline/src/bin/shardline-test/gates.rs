//! Lets a test hold a write, a move or a split at a named step, through files in the directory that `SHARDLINE_GATES` names.

use std::{env, fs, path::PathBuf, process, time::Duration};

use futures::FutureExt;

const POLL: Duration = Duration::from_millis(20);

pub fn install() {
    let Some(dir) = env::var_os("SHARDLINE_GATES").map(PathBuf::from) else { return };
    server::hold_steps(move |step| Some(dir.join(step)).filter(|gate| gate.exists()).map(|gate| wait(gate).boxed()));
}

/// While the directory has a file with the step's name, waits, and says so in a file named `NAME.PID`.
async fn wait(gate: PathBuf) {
    let waiting = gate.with_extension(process::id().to_string());
    let _ = fs::write(&waiting, "");
    while gate.exists() {
        tokio::time::sleep(POLL).await;
    }
    let _ = fs::remove_file(waiting);
}
