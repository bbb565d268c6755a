//! From the files, folders and patterns that a user names to the files that are read.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use model::{Error, SqlState};
use regex::Regex;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    File, Format, Location, Place, ReadOptions, local, table_formats, table_formats::Ancestors,
    writer::UNFINISHED_MARKER,
};

/// Tells the user of something that does not stop the work.
pub type Warn = fn(&str);

/// `locate` says where a path without wildcards leads.
pub async fn list(
    sources: &[String],
    locate: impl Fn(&str) -> Result<Location>,
    options: &ReadOptions,
    warn: Warn,
) -> Result<Vec<(File, Format)>> {
    let (mut all, mut ancestors) = (Vec::new(), Ancestors::new(warn));
    for source in sources {
        let location = locate(source)?;
        // A file may have a wildcard in its name.
        let pattern = match Pattern::of(source)? {
            Some((folder, pattern)) if !location.exists().await => Some((locate(folder)?, pattern)),
            _ => None,
        };
        let (location, pattern) = pattern.map_or((location, None), |(folder, pattern)| (folder, Some(pattern)));
        ancestors.check(&location).await?;
        let files = data_files(&location, pattern.as_ref(), warn).await?;
        if files.is_empty() {
            bail!(Error::new(SqlState::UNDEFINED_FILE, format!("there are no files at {source}")));
        }
        for file in files {
            // A link in the folder may lead into a table.
            if matches!(file.location.place, Place::Local(_)) && location.fence.is_none() {
                ancestors.check(&file.location).await?;
            }
            let format = options.format_of(&file.location.shown)?;
            if format == Format::Parquet && !options.plain_files {
                ancestors.check_unlisted(&file.location)?;
            }
            all.push((file, format));
        }
        location.check_count(all.len())?;
    }
    // Such a file is far more often a description of the others than some of their rows.
    if let Some((file, _)) = all.iter().find(|it| it.1 == Format::Json && !it.0.below.is_empty()) {
        ensure!(
            all.iter().all(|it| it.1 == Format::Json),
            "{} lies among files of another format. Name those with a pattern, such as *.csv",
            file.location
        );
    }
    check_once(&all).map(|()| all)
}

/// Two machines have the same one if they see the same files.
pub fn digest(files: &[(File, Format)]) -> String {
    let mut digest = Box::new(Xxh3::new());
    for (file, _) in files {
        let tag = file.tag.as_deref().map(local::shared_part);
        digest.update(&model::encode(&(&file.below, file.bytes, tag)));
    }
    format!("{:032x}", digest.digest128())
}

/// The file itself, or those in the folder and below it in the order of their names. Names that start with `_` or
/// `.` are by custom not data. A folder with a table of Delta Lake or the like in it is refused.
async fn data_files(location: &Location, pattern: Option<&Pattern>, warn: Warn) -> Result<Vec<File>> {
    let mut hidden = Vec::new();
    let mut files = location.all_files(&mut hidden).await?;
    let matches = |below: &str| pattern.is_none_or(|Pattern(pattern)| pattern.is_match(below));
    let reaches = |folder: &str| files.iter().any(|file| file.below.starts_with(folder) && matches(&file.below));
    table_formats::check_listed(location, files.iter().map(|file| &*file.below), reaches)?;
    for File { below, location, .. } in &files {
        let names = || below.split_inclusive('/');
        let folder_bytes = names().take_while(|name| !name.starts_with(UNFINISHED_MARKER)).map(str::len).sum();
        if folder_bytes < below.len() && !names().any(local::is_hidden) && reaches(&below[..folder_bytes]) {
            bail!("an export has not finished, so some of its files may be missing: see {location}");
        }
    }
    let is_marker = |file: &File| file.bytes == 0 && !file.below.is_empty() && Format::of(&file.below).is_none();
    files.retain(|file| !is_marker(file) && matches(&file.below));
    hidden.extend(files.extract_if(.., |file| file.below.split('/').any(local::is_hidden)).map(|file| file.below));
    // Markers and checksums, such as `_SUCCESS` or `_manifest.json`, are not worth a word.
    hidden.retain(|below| {
        (below.ends_with('/') || Format::of(below).is_some()) && !below.ends_with(".json") && matches(below)
    });
    if let Some(first) = hidden.iter().min() {
        let others = if hidden.len() > 1 { format!(" and {} more", hidden.len() - 1) } else { String::new() };
        let why = "A name that starts with _ or . is loaded only if you name it";
        warn(&format!("passed over {location}/{first}{others}. {why}."));
    }
    files.sort_by(|a, b| a.below.cmp(&b.below));
    Ok(files)
}

/// `*` and `?` stand for any characters and any one within a name, and `**` for any number of folders. A pattern that
/// matches a folder takes all below it.
struct Pattern(Regex);

impl Pattern {
    /// With the last folder before its first wildcard. None if it has no wildcard.
    fn of(source: &str) -> Result<Option<(&str, Self)>> {
        let Some(first) = source.find(['*', '?']) else { return Ok(None) };
        let (folder, rest) = source.split_at(source[..first].rfind('/').map_or(0, |slash| slash + 1));
        let step = |name: &str| match name {
            "**/" => "([^/]+/)*".to_owned(),
            _ => regex::escape(name).replace(r"\*", "[^/]*").replace(r"\?", "[^/]"),
        };
        let steps =
            String::from_iter(rest.split_inclusive('/').map(step)) + if rest.ends_with('/') { "" } else { "(/|$)" };
        Ok(Some((if folder.is_empty() { "./" } else { folder }, Self(Regex::new(&format!("^{steps}"))?))))
    }
}

/// Refuses a file that is reached twice, as through a link `latest`, unless it was named twice in the same way.
fn check_once(files: &[(File, Format)]) -> Result<()> {
    let mut seen = HashMap::new();
    for (file, _) in files {
        let Some(earlier) = seen.insert(file.location.identity(), file) else { continue };
        let (first, second) = (earlier.location.to_string(), file.location.to_string());
        ensure!(
            first == second && earlier.below.is_empty() && file.below.is_empty(),
            "the rows of {first} would be loaded twice, since it is reached again as {second}. Name sources that do not overlap"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_names_and_all_below_them() {
        let cases = [
            ("*.csv", "a.csv a.csv/b", "a.csv.gz b/a.csv"),
            ("**", "a b/c/d", ""),
            ("**/p?.csv", "p1.csv a/b/p2.csv", "p12.csv ap1.csv"),
            ("m=*/*", "m=1/a m=2/b/c", "m=1 n=1/a"),
            ("m=*/**", "m=1/a", "m=1"),
            ("m*/", "m1/a", "m1"),
            ("(*)+", "(a)+", "a"),
        ];
        for (written, matched, unmatched) in cases {
            let source = format!("s3://lake/in/{written}");
            let (folder, Pattern(pattern)) = Pattern::of(&source).unwrap().unwrap();
            assert_eq!(folder, "s3://lake/in/");
            matched.split_whitespace().for_each(|path| assert!(pattern.is_match(path), "{written} {path}"));
            unmatched.split_whitespace().for_each(|path| assert!(!pattern.is_match(path), "{written} {path}"));
        }
    }
}
