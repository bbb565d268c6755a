//! What a node does about a file of its own that is missing or damaged, whoever has come across it.
//!
//! The catalog counts on the file until it hears otherwise, and may be out of reach for longer than this process lives.
//! So the node first leaves a note on its disk: an empty file, named after the bad one. The note stays until that file is
//! sound again or no longer needed, and `check_names` reads every file that has one.

use std::{
    collections::HashSet,
    fs::{self, File},
    sync::Arc,
};

use catalog::{Segment, Step};
use memory::{TheNode, file_call};
use model::{Error, Replica, Result, SqlState};
use storage::Disk;
use tokio::time::sleep;

use crate::{
    Shards,
    place::{FileId, fingerprint},
    repair::RETRY_AFTER,
};

impl Shards {
    /// Reads the whole file. It fails only for a reason that says nothing about the file.
    pub(crate) async fn is_sound(&self, file: FileId, segment: &Segment) -> Result<bool> {
        let (disk, expected) = (self.0.disk.clone(), fingerprint(segment));
        let read = move || {
            let found = file.read_fingerprint(&disk);
            disk.check_in_place()?;
            match found {
                Err(error) if error.state == SqlState::INSUFFICIENT_RESOURCES => return Err(error),
                Ok(found) if found == expected => forget(&disk, file),
                _ => return Ok(false),
            }
            Ok(true)
        };
        let is_sound = memory::spawn_blocking(TheNode, read).await.map_err(Error::internal)??;
        // The caller's listing may be so old that the sweep has taken the file since. The sweep decides before it
        // deletes, so asking after the read tells that from a loss.
        if !is_sound && self.loss(file, segment).is_some() && self.is_needed(file) {
            tracing::warn!(path = %file.path(&self.0.disk).display(), "a segment is missing or damaged");
            if let Err(error) = self.leave_note(file).await {
                tracing::warn!(%error, "the disk takes no note of the damage");
            }
        }
        Ok(is_sound)
    }

    /// If not, the sweep has deleted the file, or will.
    pub(crate) fn is_needed(&self, file: FileId) -> bool {
        file.is_among(&self.0.catalog.needed_as_far_as_known())
    }

    async fn leave_note(&self, file: FileId) -> Result<()> {
        let note = file.damage_note(&self.0.disk);
        file_call(|| File::create(&note))?;
        self.0.disk.sync_name(note).await
    }

    /// Reads the file, and tells the catalog if it is bad, so that nobody counts on it while repair fetches it again.
    pub(crate) async fn check(&self, file: FileId, segment: &Segment) -> Result<bool> {
        let is_sound = self.is_sound(file, segment).await?;
        if let Some(lose) = self.loss(file, segment).filter(|_| !is_sound) {
            self.0.catalog.take_steps(vec![lose]).await?;
        }
        Ok(is_sound)
    }

    /// None unless the catalog counts on this file of ours.
    fn loss(&self, file: FileId, segment: &Segment) -> Option<Step> {
        let is_ours = |replica: &&Replica| replica.node == self.0.me && FileId::in_replica(segment, **replica) == file;
        let (replica, shard) =
            (*segment.holders.iter().find(is_ours)?, self.0.catalog.latest().shard_at(segment.hashes.0).id);
        Some(Step::Lose { shard, replica, segments: self.sharers_of(segment) })
    }

    /// Does `check` in the background until it succeeds. What put the other holders out of reach may hide the catalog too.
    pub(crate) fn check_soon(&self, file: FileId, segment: &Segment) {
        let mut in_doubt = self.0.in_doubt.lock();
        if self.loss(file, segment).is_none() || in_doubt.contains(&file) {
            return;
        }
        in_doubt.push(file);
        let (node, segment) = (Arc::downgrade(&self.0), segment.clone());
        memory::spawn(TheNode, async move {
            while let Some(shards) = node.upgrade().map(Self) {
                let is_kept = || {
                    let latest = shards.0.catalog.latest();
                    let mut replicas = latest.all_replicas(latest.shard_at(segment.hashes.0));
                    replicas.any(|replica| replica.node == shards.0.me && segment.holders.contains(replica))
                };
                if shards.check(file, &segment).await.is_ok() || !is_kept() {
                    return shards.0.in_doubt.lock().retain(|&other| other != file);
                }
                drop(shards);
                sleep(RETRY_AFTER).await;
            }
        });
    }

    /// For a scan that could neither read a file nor fetch it. The catalog hears now what the scrub might find only
    /// tomorrow. If the data is lost, the client hears of which table.
    pub(crate) fn unreadable(&self, file: FileId, segment: &Segment, error: Error) -> Error {
        self.check_soon(file, segment);
        if error.state != SqlState::DATA_CORRUPTED {
            return error;
        }
        let latest = self.0.catalog.latest();
        if self.0.catalog.is_of_past_state(segment) {
            return Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the past state of the table is no longer kept")
                .with_detail("Its files were given up for their room, or are lost.");
        }
        let name = latest.table_by_id(segment.table).map(|table| format!("\"{}.{}\"", table.schema, table.name));
        let (name, shard) = (name.unwrap_or_else(|| segment.table.to_string()), segment.shard);
        Error::new(
            error.state,
            format!("table {name} has lost data: no node has a sound file for a part of shard {shard}"),
        )
        .with_detail(error.detail.clone().unwrap_or_else(|| error.message.clone()))
        .with_hint(
            "If a new transaction can read the table, only an older snapshot has lost files. Otherwise see \
             shardline.replication, and put the files back or restore the table from a backup.",
        )
    }
}

/// The files that have a note, as far as the disk tells. One that cannot list them must still have its losses reported.
pub(crate) fn noted(disk: &Disk) -> HashSet<FileId> {
    let parse = |entry: fs::DirEntry| FileId::parse_damage_note(entry.file_name().to_str()?);
    let list = || Ok(fs::read_dir(disk.note_path(""))?.map_while(Result::ok).filter_map(parse).collect());
    file_call(list).unwrap_or_default()
}

/// Removes the file's note, if it has one. A note that stays costs only another read of the file.
pub(crate) fn forget(disk: &Disk, file: FileId) {
    let _ = file_call(|| fs::remove_file(file.damage_note(disk)));
}
