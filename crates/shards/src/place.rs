use std::path::PathBuf;

use catalog::{IntentId, Needed, Segment, SegmentId, Snapshot};
use model::{NodeId, Replica};
use serde::{Deserialize, Serialize};
use storage::{Disk, Fingerprint};

const CACHE_FOLDER: &str = "cache";

const DAMAGE_NOTE_SUFFIX: &str = ".damaged";

/// Names a segment's file on some node's disk, such as `903/52-4-9f3c.parquet`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub place: Place,
    pub segment: SegmentId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Place {
    /// Each generation has its own folder, so a late delete cannot hit a shard that came back. The shard is not in
    /// the name, so a split touches no file.
    Replica { generation: u64 },
    /// Segments that the node reads but does not keep, as those of replicated tables. They can be fetched again.
    Cache,
}

impl FileId {
    pub fn in_replica(segment: &Segment, replica: Replica) -> Self {
        Self { place: Place::Replica { generation: replica.generation }, segment: segment.id }
    }

    /// Where `node` has the segment, or should put it.
    pub fn on(node: NodeId, segment: &Segment, snapshot: &Snapshot) -> Self {
        let is_ours = |replica: &&Replica| replica.node == node;
        let replica = || snapshot.shard_at(segment.hashes.0).replicas.iter().find(is_ours);
        match segment.holders.iter().find(is_ours).or_else(replica) {
            Some(&replica) => Self::in_replica(segment, replica),
            None => Self { place: Place::Cache, segment: segment.id },
        }
    }

    pub fn is_among(self, needed: &Needed) -> bool {
        match self.place {
            Place::Replica { generation } => needed.segment(generation, self.segment),
            Place::Cache => needed.replicated_segment(self.segment),
        }
    }

    pub fn path(self, disk: &Disk) -> PathBuf {
        let (folder, name) = self.folder_and_name();
        disk.path(&folder, &name)
    }

    /// Reads the whole file.
    pub fn read_fingerprint(self, disk: &Disk) -> model::Result<Fingerprint> {
        disk.open_segment(&self.path(disk))?.fingerprint()
    }

    /// None if the disk has no such file.
    pub fn stored_bytes(self, disk: &Disk) -> Option<u64> {
        disk.stored_bytes(&self.path(disk))
    }

    fn folder_and_name(self) -> (String, String) {
        let SegmentId { intent, writer, number } = self.segment;
        let name = format!("{intent}-{writer}-{number:x}.parquet");
        match self.place {
            Place::Replica { generation } => (generation.to_string(), name),
            Place::Cache => (CACHE_FOLDER.into(), name),
        }
    }

    /// Such as `903-52-4-9f3c.parquet.damaged`. It is in no folder, since making one would take a block of a disk that may be full.
    pub fn damage_note(self, disk: &Disk) -> PathBuf {
        let (folder, name) = self.folder_and_name();
        disk.note_path(&format!("{folder}-{name}{DAMAGE_NOTE_SUFFIX}"))
    }

    pub fn parse_damage_note(note: &str) -> Option<Self> {
        let (folder, name) = note.strip_suffix(DAMAGE_NOTE_SUFFIX)?.split_once('-')?;
        Self::parse(folder, name)
    }

    /// None for a file that is not ours.
    pub fn parse(folder: &str, name: &str) -> Option<Self> {
        let place = match folder {
            CACHE_FOLDER => Place::Cache,
            generation => Place::Replica { generation: generation.parse().ok()? },
        };
        let (intent, rest) = name.strip_suffix(".parquet")?.split_once('-')?;
        let (writer, number) = rest.split_once('-')?;
        let (intent, writer) = (IntentId(intent.parse().ok()?), NodeId(writer.parse().ok()?));
        Some(Self { place, segment: SegmentId { intent, writer, number: u64::from_str_radix(number, 16).ok()? } })
    }
}

pub(crate) fn fingerprint(segment: &Segment) -> Fingerprint {
    Fingerprint { bytes: segment.bytes, checksum: segment.checksum }
}

/// True of every replicated table's, and of another only if all of its keys have one particular hash.
pub(crate) fn may_be_replicated(segment: &Segment) -> bool {
    let home = Snapshot::home_hash(segment.table);
    segment.hashes == (home, home)
}
