//! A new voter replays the entries that an earlier build logged. Unless it comes to the very same state as that build
//! did, the voters disagree. So this fails if a command has changed its meaning.

use std::{collections::BTreeMap, fs, ops::Bound};

use futures::stream;
use openraft::storage::RaftStateMachine;
use redb::ReadableTable;

use crate::{
    disk::Disk,
    log::Log,
    machine::{Machine, progress},
};

const VOTER: &str = "n1/catalog";

fn all_rows(disk: &Disk) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let rows = disk.rows().unwrap();
    rows.0.iter().unwrap().map(Result::unwrap).map(|(key, value)| (key.value().into(), value.value().into())).collect()
}

#[tokio::test]
async fn the_log_of_each_release_leads_to_the_state_that_it_saved() {
    let releases = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../compatibility/releases")).unwrap();
    let archives = releases.map(|release| release.unwrap().path().join("killed.tar.xz"));
    let archives: Vec<_> = archives.filter(|archive| archive.exists()).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let dir = tempfile::tempdir().unwrap();
        testing::unpack(&archive, dir.path());
        let [saved, fresh] = [VOTER, "."].map(|folder| Disk::open(&dir.path().join(folder)).unwrap());
        Machine::open(saved.clone(), catalog_state::Limits::REAL).unwrap();
        let applied = progress(&saved.rows().unwrap()).unwrap().last_log_id.unwrap().index;
        let entries = Log(saved.clone()).entries((Bound::Unbounded, Bound::Included(applied)), usize::MAX).unwrap();
        assert_eq!(entries.len() as u64, applied + 1, "the log is whole");
        let entries = stream::iter(entries.into_iter().map(|entry| Ok((entry, None))));
        Machine::open(fresh.clone(), catalog_state::Limits::REAL).unwrap().apply(entries).await.unwrap();

        let (saved, replayed) = (all_rows(&saved), all_rows(&fresh));
        for key in saved.keys().chain(replayed.keys()) {
            let (space, archive) = (key[0], archive.display());
            assert_eq!(replayed.get(key), saved.get(key), "row {key:?} of `Space` {space}, in {archive}");
        }
    }
}
