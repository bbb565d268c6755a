//! From the files, folders and patterns that a user names to the files that are read.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Result, bail, ensure};
use model::{Error, SqlState};
use regex::Regex;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    File, Format, Location, Place, ReadOptions, local, odd_keys, table_formats, table_formats::Ancestors,
    writer::UNFINISHED_MARKER,
};

/// Tells the user of something that does not stop the work.
pub type Warn = Arc<dyn Fn(&str) + Send + Sync>;

/// `locate` says where a path without wildcards leads. Without `warn`, it fails rather than pass over a file that may be data.
pub async fn list(
    sources: &[String],
    locate: impl Fn(&str) -> Result<Location>,
    options: &ReadOptions,
    warn: Option<Warn>,
) -> Result<Vec<(File, Format)>> {
    let (mut all, mut ancestors) = (Vec::new(), Ancestors::new(warn.clone().unwrap_or(Arc::new(|_| ()))));
    for source in sources {
        let location = locate(source)?;
        // A file may have a wildcard in its name.
        let pattern = match Pattern::of(source)? {
            Some((folder, pattern)) if !location.exists().await => Some((locate(folder)?, pattern)),
            _ => None,
        };
        let (location, pattern) = pattern.map_or((location, None), |(folder, pattern)| (folder, Some(pattern)));
        ancestors.check(&location).await?;
        let (files, hidden) = data_files(&location, pattern.as_ref(), options.format).await?;
        if !options.skip_hidden {
            tell_of_hidden(&location, &hidden, warn.as_ref())?;
        }
        if files.is_empty() {
            bail!(Error::new(SqlState::UNDEFINED_FILE, format!("there are no files at {source}")));
        }
        for file in files {
            ensure!(
                !odd_keys::is_marked(&file.below),
                "cannot read {}: its key has a control character, or a part that is empty, . or ..",
                odd_keys::plain(&file.location.shown)
            );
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

fn tell_of_hidden(location: &Location, hidden: &[String], warn: Option<&Warn>) -> Result<()> {
    let Some(first) = hidden.iter().min() else { return Ok(()) };
    let others = if hidden.len() > 1 { format!(" and {} more", hidden.len() - 1) } else { String::new() };
    let what = format!("{location}/{first}{others}. A name that starts with _ or . is loaded only if you name it.");
    let Some(warn) = warn else { bail!("this would pass over {what}\nSay --skip-hidden if that is right.") };
    warn(&format!("passed over {what}"));
    Ok(())
}

/// Whether it is what a writer or a file manager leaves beside the data.
fn is_bookkeeping(name: &str) -> bool {
    let starts = ["_SUCCESS", "_manifest.json", "_metadata", "_common_metadata", "_started_", "_committed_"];
    let more = [".shardline-", ".DS_Store", "._", ".git", ".keep", ".~lock.", ".nfs"];
    name.ends_with(".crc") || starts.iter().chain(&more).any(|start| name.starts_with(start))
}

/// The file itself, or those in the folder and below it in the order of their names. Names that start with `_` or
/// `.` are by custom not data: those that may be all the same come second.
/// A folder with a table of Delta Lake or the like in it is refused.
async fn data_files(
    location: &Location,
    pattern: Option<&Pattern>,
    format: Option<Format>,
) -> Result<(Vec<File>, Vec<String>)> {
    let mut hidden = Vec::new();
    let mut files = location.all_files(&mut hidden).await?;
    let matches = |below: &str| {
        let is_meant = |it: &Pattern| odd_keys::is_marked(below) && it.files.is_match(&odd_keys::plain(below));
        pattern.is_none_or(|pattern| pattern.files.is_match(below) || is_meant(pattern))
    };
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
    // Among files of another format, one of JSON is a description of them.
    let has_json = files.iter().any(|file| format.or(Format::of(&file.below)) == Some(Format::Json));
    let may_be_data = |name: &str| match Format::of(name) {
        Some(Format::Json) => has_json && !is_bookkeeping(name),
        Some(_) => !name.starts_with("._"),
        None => format.is_some() && !is_bookkeeping(name),
    };
    hidden.retain(|below| match below.rsplit('/').next().unwrap_or_default() {
        "" => matches(below) || pattern.is_some_and(|pattern| pattern.folders.is_match(below)),
        name => matches(below) && may_be_data(name),
    });
    files.sort_by(|a, b| a.below.cmp(&b.below));
    Ok((files, hidden))
}

/// `*` and `?` stand for any characters and any one within a name, and `**` for any number of folders. A pattern that
/// matches a folder takes all below it.
struct Pattern {
    files: Regex,
    /// Those on the way to such files, with a last `/`.
    folders: Regex,
}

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
        let folders = rest.split_inclusive('/').filter(|name| name.ends_with('/')).map(step);
        let folders = folders.rfold(String::new(), |below, step| format!("({step}{below})?"));
        let pattern = Self { files: Regex::new(&format!("^{steps}"))?, folders: Regex::new(&format!("^{folders}$"))? };
        Ok(Some((if folder.is_empty() { "./" } else { folder }, pattern)))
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
            let (folder, Pattern { files: pattern, .. }) = Pattern::of(&source).unwrap().unwrap();
            assert_eq!(folder, "s3://lake/in/");
            matched.split_whitespace().for_each(|path| assert!(pattern.is_match(path), "{written} {path}"));
            unmatched.split_whitespace().for_each(|path| assert!(!pattern.is_match(path), "{written} {path}"));
        }
    }
}
