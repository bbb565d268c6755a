use std::{io::Write, os::unix::fs::MetadataExt};

use futures::future::try_join_all;
use model::Error;

use super::*;
use crate::{Disk, NewFile};

fn contents(number: usize) -> Vec<u8> {
    Vec::from_iter((0..1000 + number * 3001).map(|at| (at * 7 + number) as u8))
}

fn new_file(disk: &Disk, number: usize) -> (NewFile, PathBuf) {
    let mut file = disk.create().unwrap();
    file.write_all(&contents(number)).unwrap();
    (file, disk.path("7", &number.to_string()))
}

async fn store(disk: &Disk, numbers: impl IntoIterator<Item = usize>) {
    let persist = |(file, path): (NewFile, _)| file.persist_in_pack(path);
    try_join_all(numbers.into_iter().map(|number| persist(new_file(disk, number)))).await.unwrap();
}

/// Those below `count` that do not read back as they were written.
fn unsound(disk: &Disk, count: usize) -> Vec<usize> {
    let is_sound = |number: &usize| {
        let (file, path) = new_file(disk, *number);
        disk.open_segment(&path).and_then(|it| it.fingerprint()) == Ok(file.fingerprint())
    };
    (0..count).filter(|number| !is_sound(number)).collect()
}

fn packs_in(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir.join(PACKS_FOLDER)).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn small_segments_share_a_file_and_give_their_room_back() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().into()).unwrap();
    store(&disk, (0..60).chain([400, 3])).await;
    let [pack] = &packs_in(dir.path())[..] else { panic!("there is not one pack") };
    let own = Vec::from_iter((0..500).filter(|it| disk.path("7", &it.to_string()).exists()));
    assert_eq!(own, [3, 400], "only a second copy and a large segment have files");

    let (disk, blocks) = (Disk::open(dir.path().into()).unwrap(), pack.metadata().unwrap().blocks());
    assert_eq!((unsound(&disk, 60), disk.files().unwrap().count()), (vec![], 61));
    (30..60).for_each(|number| disk.remove("7", &number.to_string()).unwrap());
    assert!(pack.metadata().unwrap().blocks() < blocks / 3);

    let disk = Disk::open(dir.path().into()).unwrap();
    assert_eq!(unsound(&disk, 60), Vec::from_iter(30..60));
    (0..30).for_each(|number| disk.remove("7", &number.to_string()).unwrap());
    assert!(packs_in(dir.path()).is_empty());
}

#[tokio::test]
async fn damage_anywhere_loses_only_what_it_touches_and_a_new_copy_takes_its_place() {
    for (damaged, offset) in [(0, 0), (2, 9), (2, 20), (3, 4096), (5, 200)] {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path().into()).unwrap();
        store(&disk, 0..6).await;
        let record = Packs::open(dir.path()).record(&disk.path("7", &damaged.to_string())).unwrap();
        File::options().write(true).open(&record.pack).unwrap().write_all_at(b"???", record.start + offset).unwrap();

        let disk = Disk::open(dir.path().into()).unwrap();
        assert_eq!(unsound(&disk, 6), [damaged]);
        store(&disk, [damaged]).await;
        assert!(unsound(&disk, 6).is_empty() && unsound(&Disk::open(dir.path().into()).unwrap(), 6).is_empty());
    }
}

#[tokio::test]
async fn a_loss_of_power_at_any_block_of_an_append_keeps_what_was_durable() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().into()).unwrap();
    store(&disk, 0..3).await;
    let pack = packs_in(dir.path()).remove(0);
    let durable_bytes = pack.metadata().unwrap().len() as usize;
    store(&disk, 3..6).await;
    let whole = fs::read(&pack).unwrap();
    for torn in (durable_bytes..whole.len()).step_by(2048) {
        let mut with_gap = whole.clone();
        with_gap[torn..whole.len().min(torn + 4096)].fill(0);
        for left in [&whole[..torn], &with_gap] {
            let copy = tempfile::tempdir().unwrap();
            fs::create_dir(copy.path().join(PACKS_FOLDER)).unwrap();
            fs::write(copy.path().join(pack.strip_prefix(dir.path()).unwrap()), left).unwrap();
            let disk = Disk::open(copy.path().into()).unwrap();
            assert!(unsound(&disk, 3).is_empty());
            store(&disk, unsound(&disk, 6)).await;
            assert!(unsound(&Disk::open(copy.path().into()).unwrap(), 6).is_empty());
        }
    }
}

#[tokio::test]
async fn a_barrier_that_fails_voids_all_that_it_covered_and_ends_the_pack() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().into()).unwrap();
    fs::create_dir(dir.path().join(PACKS_FOLDER)).unwrap();
    let packs = Packs::open(dir.path());
    let append = |numbers: [usize; 2], barrier: Result<()>| {
        let segment = |(file, path): (NewFile, _)| Ok((path, file.reader()?, file.fingerprint().bytes));
        packs.append(numbers.into_iter().map(|number| segment(new_file(&disk, number))), |_| barrier)
    };
    append([0, 1], Ok(())).unwrap();
    append([2, 3], Err(Error::internal("the disk has failed"))).unwrap_err();
    assert_eq!(packs.names().len(), 2);
    append([3, 4], Ok(())).unwrap();
    assert_eq!((packs_in(dir.path()).len(), unsound(&Disk::open(dir.path().into()).unwrap(), 5)), (2, vec![2]));
}

#[tokio::test]
async fn a_pack_that_is_cut_or_deleted_under_a_running_node_is_missed_and_not_appended_to() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().into()).unwrap();
    store(&disk, 0..2).await;
    let pack = packs_in(dir.path()).remove(0);
    File::options().write(true).open(&pack).unwrap().set_len(BLOCK_BYTES).unwrap();
    store(&disk, [2]).await;
    let stored = || ["0", "1", "2"].map(|name| disk.stored_bytes(&disk.path("7", name)).is_some());
    assert_eq!(stored(), [true, false, true]);
    fs::remove_file(pack).unwrap();
    assert_eq!(stored(), [false, false, true]);
}

#[tokio::test]
async fn a_pack_that_stays_open_for_scans_hides_neither_its_loss_nor_its_damage_and_is_closed_with_its_last_segment() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(dir.path().into()).unwrap();
    store(&disk, 0..3).await;
    let (pack, aside) = (&packs_in(dir.path())[0], dir.path().join("aside"));
    let open = |number: usize| disk.packs.open_for_scan(&disk.path("7", &number.to_string()));
    let reads_back = |number: usize| {
        let mut bytes = vec![0; contents(number).len()];
        open(number).unwrap().read_exact_at(&mut bytes, 0).unwrap();
        bytes == contents(number)
    };
    let open_packs = || disk.packs.state.read().scanned.len();
    assert!((0..3).all(reads_back) && open_packs() == 1);

    let stamp = open(0).unwrap().stamp().unwrap();
    File::options().write(true).open(pack).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(open(0).unwrap().stamp().unwrap() != stamp);

    fs::copy(pack, &aside).unwrap();
    fs::remove_file(pack).unwrap();
    assert_eq!((open(1).err().map(|error| error.state), open_packs()), (Some(model::SqlState::DATA_CORRUPTED), 0));
    fs::rename(&aside, pack).unwrap();
    assert!((0..3).all(reads_back) && open_packs() == 1);

    (0..3).for_each(|number| disk.remove("7", &number.to_string()).unwrap());
    assert_eq!((packs_in(dir.path()).len(), open_packs()), (0, 0));
}

#[tokio::test]
async fn a_pack_that_is_put_back_is_found_without_a_restart_even_while_it_is_copied() {
    let dir = tempfile::tempdir().unwrap();
    store(&Disk::open(dir.path().into()).unwrap(), 0..6).await;
    let packs = Vec::from_iter(packs_in(dir.path()).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    packs.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    let disk = Disk::open(dir.path().into()).unwrap();
    store(&disk, [2, 6]).await;
    for sixths in [0, 3, 6] {
        packs.iter().for_each(|(bytes, path)| fs::write(path, &bytes[..bytes.len() * sixths / 6]).unwrap());
        disk.look_for_packs();
        assert_eq!(unsound(&disk, 7).is_empty(), sixths == 6);
    }
    assert_eq!(disk.files().unwrap().count(), 7);
}
