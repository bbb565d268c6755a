//! Fails when a stored format has changed in a way that would misread what a release wrote.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
};

use model::{ClusterVersion, TableColumn, Type};
use serde::Serialize;

use crate::{digest, formats, root};

/// How a format finds a struct's fields.
#[derive(Clone, Copy)]
enum Fields {
    /// As in postcard.
    ByPosition,
    /// As in JSON.
    ByName,
}

const STORED: [(&str, Fields); 4] = [
    ("catalog", Fields::ByPosition),
    ("segment", Fields::ByPosition),
    ("launcher", Fields::ByName),
    ("backup", Fields::ByName),
];

/// Of the lines that are not declarations, these must stay. The others show what writers choose, which may change.
const LASTING_LINES: [&str; 2] = ["key hashes of ", "library "];

/// The feed's message, which is declared among stored types. A node takes it apart, and stores only what is in it.
const ONLY_SENT: &str = "`struct Update`";

/// A declaration, or one of the `LASTING_LINES`.
#[derive(PartialEq)]
struct Item<'a> {
    /// Without its crate, since a type may move to another.
    head: &'a str,
    /// Its fields or variants.
    members: Vec<&'a str>,
}

fn items(description: &str) -> Vec<Item<'_>> {
    let mut items: Vec<Item> = Vec::new();
    let is_skipped_field =
        |line: &str| line.strip_prefix("    #[serde(skip)] ").is_some_and(|it| it.starts_with(char::is_lowercase));
    for line in description.lines().filter(|line| !is_skipped_field(line)) {
        if let Some(member) = line.strip_prefix("    ") {
            items.last_mut().unwrap().members.push(member.trim_end_matches(','));
        } else if LASTING_LINES.iter().any(|start| line.starts_with(start)) {
            items.push(Item { head: line, members: Vec::new() });
        } else if let Some((_, head)) = line.split_once(": ").filter(|(crate_name, _)| !crate_name.contains(' ')) {
            items.push(Item { head: head.trim_end_matches(" {"), members: Vec::new() });
        }
    }
    items
}

/// Why `new` cannot read what `old`, of the same name, wrote.
fn complaint(old: &Item, new: &Item, fields: Fields) -> Option<String> {
    let is_enum = old.head.split(' ').any(|word| word == "enum");
    let is_numbered = old.head.contains("#[repr") && old.members.iter().all(|variant| variant.contains('='));
    // Its own fields are never stored. Its twin is, and is checked like any other type.
    if old.head.contains("#[serde(from=") && old.head.contains(", into=") {
        return None;
    }
    if let Some(lost) = old.members.iter().find(|member| !new.members.contains(member)) {
        return Some(format!("no longer has `{lost}`"));
    }
    let mut added = new.members.iter().filter(|member| !old.members.contains(member));
    match fields {
        Fields::ByName if is_enum => None,
        Fields::ByName => added
            .find(|field| !field.contains(":Option<") && !field.contains("#[serde(default"))
            .map(|field| format!("has gained `{field}`, which must be an Option or have a default")),
        Fields::ByPosition if is_numbered => None,
        Fields::ByPosition if !is_enum && old.members.len() < new.members.len() => {
            Some(format!("has gained `{}`, but a stored struct is frozen", added.next()?))
        }
        Fields::ByPosition => {
            let (old, new) = old.members.iter().zip(&new.members).find(|(old, new)| old != new)?;
            Some(format!("has `{new}` in the place of `{old}`. Nothing may move, so a new variant goes at the end"))
        }
    }
}

/// A pointer is stored as what it points to.
fn without_pointers(description: &str) -> String {
    let mut text = description.to_owned();
    while let Some(start) = text.find("Box<").or_else(|| text.find("Arc<")) {
        let mut depth = 0;
        let length = text[start..].find(|letter| {
            depth += i32::from(letter == '<') - i32::from(letter == '>');
            letter == '>' && depth == 0
        });
        text.remove(start + length.unwrap());
        text.replace_range(start..start + "Box<".len(), "");
    }
    text
}

fn complaints(released: &str, present: &str, fields: Fields) -> Vec<String> {
    let (released, present) = (without_pointers(released), without_pointers(present));
    let present = items(&present);
    let check = |old: Item| {
        // Several crates may have a type of one name, and one that fits is enough.
        let namesakes = present.iter().filter(|new| new.head == old.head);
        let reasons: Vec<_> = namesakes.map(|new| complaint(&old, new, fields)).collect::<Option<_>>()?;
        Some(format!("`{}` {}", old.head, reasons.first().map_or("has changed or is gone", String::as_str)))
    };
    items(&released).into_iter().filter_map(check).collect()
}

/// Why nodes with these two descriptions of the wire cannot be in one cluster. Unlike a disk, a peer also reads what the
/// newer build writes, so encodings and meanings must be the same.
fn reasons_for_a_full_stop(released: &str, present: &str) -> Vec<String> {
    let [old, new] = [released, present].map(|description| {
        let samples = description.lines().take_while(|line| !line.starts_with("Unicode "));
        let lines = description.lines().take(samples.count() + 1);
        BTreeSet::from_iter(lines.filter(|line| !line.starts_with("the catalog: ")))
    });
    // An encoding that waits for a cluster version may be added. Once it is released, it must stay as any other does.
    let may_be_added = |line: &str| line.starts_with("function ") || line.starts_with("since cluster version 7,");
    let added = new.difference(&old).filter(|line| !may_be_added(line));
    let changed = old.difference(&new).chain(added).map(|line| format!("only one has `{line}`"));
    changed.chain(complaints(released, present, Fields::ByPosition)).collect()
}

/// Applies each line `old => new` to the description, wherever `old` is not a part of a longer name.
fn renamed(description: String, renames: &str) -> String {
    let is_in_name = |letter: char| letter.is_alphanumeric() || letter == '_';
    renames.lines().map(|line| line.split_once(" => ").expect(line)).fold(description, |text, (old, new)| {
        let mut changed = text.clone();
        for (at, _) in text.rmatch_indices(old) {
            if !text[..at].ends_with(is_in_name) && !text[at + old.len()..].starts_with(is_in_name) {
                changed.replace_range(at..at + old.len(), new);
            }
        }
        changed
    })
}

/// The folder of each release whose directories must open, with the versions that `shardline formats` printed then.
fn releases() -> Vec<(PathBuf, BTreeMap<String, u16>)> {
    let folders = fs::read_dir(root().join("compatibility/releases")).unwrap().map(|entry| entry.unwrap().path());
    let with_versions = |folder: PathBuf| {
        let version = |line: &str| line.split_once(' ').map(|(name, number)| (name.into(), number.parse().unwrap()));
        let versions = fs::read_to_string(folder.join("formats")).ok()?.lines().filter_map(version).collect();
        Some((folder, versions))
    };
    let releases: Vec<_> = folders.filter_map(with_versions).collect();
    assert!(!releases.is_empty());
    releases
}

#[test]
fn stored_formats_have_only_grown_since_each_release() {
    let (present, mut report) = (BTreeMap::from(formats()), String::new());
    for (folder, _) in releases() {
        let renames = fs::read_to_string(folder.join("renames")).unwrap_or_default();
        for (name, fields) in STORED {
            let released = renamed(fs::read_to_string(folder.join(format!("{name}.txt"))).unwrap(), &renames);
            for complaint in
                complaints(&released, &present[name], fields).iter().filter(|it| !it.starts_with(ONLY_SENT))
            {
                report += &format!("the {name} format of {}: {complaint}\n", folder.file_name().unwrap().display());
            }
        }
    }
    assert!(report.is_empty(), "{report}What a release stored must stay readable. See compatibility/README.md.");
}

#[test]
fn the_wire_has_only_grown_since_each_release_that_may_share_a_cluster_with_this_build() {
    let present = fs::read_to_string(root().join("compatibility/wire.txt")).unwrap();
    // Not checked by the compiler, since `update` builds this with the versions of the last release.
    assert!(std::hint::black_box(transport::WIRE.oldest) <= transport::WIRE.version);
    for (folder, _) in releases().into_iter().filter(|(_, released)| released["wire"] >= transport::WIRE.oldest) {
        let renames = fs::read_to_string(folder.join("renames")).unwrap_or_default();
        let released = renamed(fs::read_to_string(folder.join("wire.txt")).unwrap(), &renames);
        let reasons = reasons_for_a_full_stop(&released, &present).join("\n");
        assert!(reasons.is_empty(), "{reasons}\nNo upgrade from {folder:?} can roll. See compatibility/README.md.");
    }

    for (old, new, can_roll) in [
        ("    Hangup\n", "    Hangup,\n    Wave\n", true),
        ("time zones of", "function new(): FunctionId([0, 0, 0])\ntime zones of", true),
        ("time zones of", "since cluster version 7, a new encoding: 1 byte\ntime zones of", true),
        ("the catalog: digest ", "the catalog: digest 0", true),
        ("    Hangup\n", "    Wave,\n    Hangup\n", false),
        ("struct Update {\n", "struct Update {\n    more:u8,\n", false),
        ("function abs(", "function absolute(", false),
        ("time zones of 2", "time zones of 3", false),
        ("Unicode 1", "Unicode 2", false),
        ("exchanged rows of Int32: ", "exchanged rows of Int32: 1", false),
        ("segments: digest ", "A function has another meaning.\nsegments: digest ", false),
    ] {
        assert!(present.contains(old), "{old}");
        assert_eq!(reasons_for_a_full_stop(&present, &present.replace(old, new)).is_empty(), can_roll, "{new}");
    }
}

#[test]
fn a_function_that_a_release_lacks_waits_for_a_later_cluster_version() {
    for (folder, released) in releases() {
        let Some(version) =
            released.get("cluster").map(|&it| ClusterVersion(it)).filter(|&it| it >= ClusterVersion::V5)
        else {
            continue;
        };
        let wire = fs::read_to_string(folder.join("wire.txt")).unwrap();
        for signature in expression::function_signatures() {
            let is_gated = expression::function_since(model::FunctionId::of(&signature)) > version;
            assert_eq!(
                wire.contains(&format!("function {signature}:")),
                !is_gated,
                "builtins/since.rs is wrong about {signature} in cluster version {version}"
            );
        }
    }
}

#[test]
fn no_released_version_is_used_again_for_another_format() {
    let versions = |name| fs::read_to_string(root().join(format!("compatibility/{name}.versions"))).unwrap();
    for (folder, released) in releases() {
        let release = folder.file_name().unwrap().display();
        for (name, _) in STORED {
            let line = format!("{} {}", released[name], digest(&fs::read(folder.join(format!("{name}.txt"))).unwrap()));
            assert!(
                versions(name).lines().any(|listed| listed == line),
                "{name}.versions has lost `{line}` of {release}. Run compatibility/update with the latest release."
            );
        }
        let cluster_version = released.get("cluster").map_or(ClusterVersion::V1, |&number| ClusterVersion(number));
        assert!(
            versions("wire").lines().count() == usize::from(released["wire"])
                || ClusterVersion::NEWEST > cluster_version,
            "what nodes send each other has changed since {release}, so add a ClusterVersion after {cluster_version}"
        );
    }
}

#[test]
fn growth_is_allowed_and_any_other_change_is_named() {
    let released = "library redb 5\nsegments of Int8: digest 1\nkey hashes of Int8: digest 2\n\
        catalog: struct Member {\n    id:u32,\n    age:u32\n}\n\
        catalog: enum Step {\n    Begin { shard:u32 },\n    End\n}\n\
        catalog: #[repr(u8)] enum Space {\n    Log=0,\n    Epoch=32\n}\nmodel: Id(u8)\n";
    for (old, new, fields, expected) in [
        ("End", "End,\n    Pause", Fields::ByPosition, ""),
        ("Log=0", "Log=0,\n    Drain=24", Fields::ByPosition, ""),
        ("id:u32", "id:u32,\n    #[serde(skip)] cache:u8", Fields::ByPosition, ""),
        ("age:u32", "age:Box<Arc<u32>>", Fields::ByPosition, ""),
        ("age:u32", "age:Box<Vec<u32>>", Fields::ByPosition, "`struct Member` no longer has `age:u32`"),
        ("catalog:", "voter:", Fields::ByPosition, ""),
        ("digest 1", "digest 9", Fields::ByPosition, ""),
        ("model:", "model: struct New;\nmodel:", Fields::ByPosition, ""),
        ("id:u32", "tag:Option<u8>,\n    #[serde(default)] on:bool,\n    id:u32", Fields::ByName, ""),
        ("id:u32", "id:u32,\n    on:bool", Fields::ByName, "`struct Member` has gained `on:bool`, which must"),
        ("age:u32", "age:u32,\n    tag:Option<u8>", Fields::ByPosition, "`struct Member` has gained `tag:Option<u8>`"),
        ("id:u32,\n    age:u32", "age:u32,\n    id:u32", Fields::ByPosition, "`struct Member` has `age:u32` in the"),
        ("End", "Pause,\n    End", Fields::ByPosition, "`enum Step` has `Pause` in the place of `End`"),
        ("shard:u32", "shard:u32, to:u8", Fields::ByPosition, "`enum Step` no longer has `Begin { shard:u32 }`"),
        ("Epoch=32", "Epoch=33", Fields::ByPosition, "`#[repr(u8)] enum Space` no longer has `Epoch=32`"),
        ("Id(u8)", "Id(i8)", Fields::ByPosition, "`Id(u8)` has changed or is gone"),
        ("digest 2", "digest 9", Fields::ByPosition, "`key hashes of Int8: digest 2` has changed"),
        ("redb 5", "redb 6", Fields::ByPosition, "`library redb 5` has changed"),
    ] {
        let found = complaints(released, &released.replace(old, new), fields).concat();
        assert!(found.starts_with(expected) && found.is_empty() == expected.is_empty(), "{new}: {found}");
    }
    assert_eq!(
        renamed("Table(Arc<Table>), TableId".into(), "Arc<Table> => Arc<Old>\nId => Key"),
        "Table(Arc<Old>), TableId"
    );
}

/// The recipe of `compatibility/README.md`.
#[test]
fn a_frozen_struct_grows_through_a_twin() {
    #[derive(Serialize)]
    struct StoredColumn {
        name: String,
        ty: Type,
        rest: ColumnRest,
    }
    #[derive(Serialize)]
    enum ColumnRest {
        Nullable,
        NotNull,
    }
    for (not_null, rest) in [(false, ColumnRest::Nullable), (true, ColumnRest::NotNull)] {
        let bytes = model::encode(&StoredColumn { name: "a".into(), ty: Type::Text, rest });
        let column: TableColumn = model::decode(&bytes).unwrap();
        assert_eq!((column.not_null, model::encode(&column)), (not_null, bytes));
    }
    let released = "model: struct TableColumn {\n    ty:Type,\n    not_null:bool\n}\n".into();
    let released = renamed(released, "struct TableColumn => struct StoredColumn\nnot_null:bool => rest:ColumnRest");
    let present = "model: struct StoredColumn {\n    ty:Type,\n    rest:ColumnRest\n}\n";
    assert_eq!(complaints(&released, present, Fields::ByPosition), [""; 0]);

    let released = "m: #[serde(from=Twin, into=Twin)] struct Live {\n    a:u8\n}\nm: struct Twin {\n    b:u8\n}\n";
    let refuses = |old, new| !complaints(released, &released.replace(old, new), Fields::ByPosition).is_empty();
    assert!(!refuses("a:u8", "a:u8,\n    c:u8") && refuses("b:u8", "b:u8,\n    c:u8") && refuses("=Twin", "=Other"));
}
