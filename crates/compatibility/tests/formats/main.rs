//! Fails when a format has changed and its version has not. `compatibility/README.md` says what to do then.

mod growth;
mod samples;
mod source;

use std::{
    env, fs,
    path::{Path, PathBuf},
};

/// What these crates serialize never reaches another node. Whatever any other crate serializes is taken to.
const NOT_BETWEEN_NODES: [&str; 4] = ["fuzzer/", "loader/", "shardline/", "workloads/"];

/// What these files declare is sent and not stored. Whatever else the catalog serializes is taken to be stored.
const CATALOG_MESSAGES: [&str; 5] = [
    "catalog-copy/src/greetings.rs",
    "catalog-copy/src/protocol.rs",
    "catalog-copy/src/claim.rs",
    "catalog-voter/src/absence.rs",
    "catalog-voter/src/network.rs",
];

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn digest(bytes: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(bytes))
}

/// The series of releases that is in use of each library whose own types or files are part of a format.
fn libraries(names: &[&str]) -> String {
    let lock: toml::Table = fs::read_to_string(root().join("Cargo.lock")).unwrap().parse().unwrap();
    let line = |name: &&str| {
        let package = lock["package"].as_array().unwrap().iter().find(|package| package["name"].as_str() == Some(name));
        let numbers: Vec<_> = package.expect(name)["version"].as_str().unwrap().split('.').collect();
        format!("library {name} {}\n", numbers[..if numbers[0] == "0" { 2 } else { 1 }].join("."))
    };
    names.iter().map(line).collect()
}

/// Each format's name, and a description of it as it is now.
fn formats() -> [(&'static str, String); 5] {
    let all = source::declarations(&root().join("crates"));
    let within = |paths: &[&str], file: &str| paths.iter().any(|path| file.starts_with(path));
    let types = |chosen, but| source::describe(&all, |file| within(chosen, file) && !within(but, file));
    let segment = [libraries(&["postcard"]), samples::key_hash(), samples::segments(), types(&["storage/"], &[])];
    let catalog = [
        libraries(&["openraft", "postcard", "redb"]),
        samples::statistics(),
        samples::inlined_rows(),
        types(&["catalog", "statistics/"], &CATALOG_MESSAGES),
    ];
    let (segment, catalog) = (segment.concat(), catalog.concat());
    let wire = [
        format!(
            "segments: digest {}\nthe catalog: digest {}\n",
            digest(segment.as_bytes()),
            digest(catalog.as_bytes())
        ),
        samples::frames(),
        samples::exchanges(),
        samples::partial_aggregates(),
        samples::functions(),
        // Plans name time zones, and each node looks them up.
        format!("time zones of {}\n", expression::zone_rules_edition()),
        // Rows are routed by keys such as `lower(name)`, which each node computes.
        format!(
            "Unicode {}: digest {}\n",
            expression::UNICODE_VERSION,
            digest(expression::unicode_tables().as_bytes())
        ),
        types(&[""], &NOT_BETWEEN_NODES),
    ];
    [
        ("segment", segment),
        ("catalog", catalog),
        ("wire", wire.concat()),
        ("launcher", types(&["shardline/"], &[])),
        ("backup", types(&["loader/"], &[])),
    ]
}

/// The list of versions, with another at its end unless the last one is of this description.
fn versions_with(versions: &str, description: &str) -> String {
    let (last, digest) = (versions.lines().count(), digest(description.as_bytes()));
    let is_numbered = |(line, number): (&str, usize)| line.starts_with(&format!("{number} "));
    assert!(versions.lines().zip(1..).all(is_numbered), "versions must count up from 1, one a line:\n{versions}");
    if versions.ends_with(&format!("{last} {digest}\n")) {
        return versions.into();
    }
    format!("{versions}{} {digest}\n", last + 1)
}

#[test]
fn every_format_is_as_its_last_version_says() {
    // `UPDATE_FORMATS` records the changed formats under new versions; there is no gain to measure. Off so that a
    // change by accident fails. Set it after a change that you meant (journal 335).
    let (is_updating, mut changes) = (env::var_os("UPDATE_FORMATS").is_some(), Vec::new());
    for (name, description) in formats() {
        let path = |ending| root().join(format!("compatibility/{name}.{ending}"));
        let [versions, recorded] = ["versions", "txt"].map(|ending| fs::read_to_string(path(ending)).unwrap());
        let description = fs::read_to_string(path("notes")).unwrap_or_default() + &description;
        let raised = versions_with(&versions, &description);
        if raised == versions && recorded == description {
            continue;
        }
        if !is_updating {
            let (old, new) = (recorded.lines(), description.lines());
            let (old, new) = old.chain([""]).zip(new.chain([""])).find(|(old, new)| old != new).unwrap_or_default();
            changes.push(format!("the {name} format has changed, first at\n- {old}\n+ {new}\n"));
            continue;
        }
        fs::write(path("txt"), description).unwrap();
        if raised != versions {
            println!("the {name} format is now in version {}", raised.lines().count());
            fs::write(path("versions"), raised).unwrap();
        }
    }
    assert!(changes.is_empty(), "{}If that is meant, run compatibility/update to raise versions.", changes.concat());
}

#[test]
fn a_changed_description_always_gets_a_new_version() {
    let first = versions_with("", "one");
    let second = versions_with(&first, "other");
    assert_eq!(versions_with(&second, "other"), second);
    assert!(second.starts_with(&first));
    assert_eq!(model::format::Format::new("any", &versions_with(&second, "one")).version, 3);
}
