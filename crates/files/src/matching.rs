//! Where each column that is wanted of a file comes from.

use anyhow::{Context, Result, bail, ensure};
use arrow::array::ArrayRef;
use model::{
    TableColumn,
    files::{OtherColumns, Shape},
};

use crate::{
    File,
    exact::Conversion,
    explained,
    folders::{self, FolderValue},
    values::{Numbers, Target},
};

#[derive(Clone)]
pub enum Origin {
    /// The file's column at this position.
    File(usize),
    /// This one value, from the name of a folder or from a table's log.
    Folder(ArrayRef),
    Absent,
}

/// One for each column of `shape`. A column of the file goes to the one of its name, or else of that name in any case.
pub fn by_name(file: &File, names: &[String], shape: &Shape, conversion: Conversion) -> Result<Vec<Origin>> {
    let (columns, place) = (&shape.columns, &file.location);
    let mut origins = vec![Origin::Absent; columns.len()];
    let folded: Vec<_> = columns.iter().map(|column| column.name.to_lowercase()).collect();
    for (position, name) in names.iter().enumerate() {
        let (same, lower) = (columns.iter().position(|column| column.name == *name), name.to_lowercase());
        // A CSV's header has lost the blanks around its names.
        let padded = || folded.iter().position(|other| other.trim_ascii() == lower);
        match (same.or_else(|| folded.iter().position(|other| *other == lower)).or_else(padded), &shape.others) {
            (Some(at), OtherColumns::Ignored) if same.is_none() && names.contains(&columns[at].name) => {}
            (Some(at), _) => {
                ensure!(matches!(origins[at], Origin::Absent), "{place} has the column \"{name}\" twice");
                origins[at] = Origin::File(position);
            }
            (None, _) => other_column(file, name, "", shape)?,
        }
    }
    with_folders(file, origins, shape, conversion)
}

/// For a file that has no names. It has all columns in order, but for those that come from folders.
pub fn by_position(file: &File, shape: &Shape, conversion: Conversion) -> Result<Vec<Origin>> {
    let mut origins = vec![Origin::Absent; shape.columns.len()];
    let in_file = (0..origins.len()).filter(|at| !shape.from_folders.contains(at));
    in_file.enumerate().for_each(|(position, at)| origins[at] = Origin::File(position));
    with_folders(file, origins, shape, conversion)
}

/// The values that folders give to the columns in `Shape::from_folders`. They hold unless the file has such a column.
pub fn known_unopened(file: &File, shape: &Shape, conversion: Conversion) -> Result<Vec<(usize, ArrayRef)>> {
    let folders = if shape.from_folders.is_empty() { Vec::new() } else { folders::values(file)? };
    let known = |&at: &usize| Some(value_of(file, &folders, &shape.columns[at], conversion)?.map(|value| (at, value)));
    shape.from_folders.iter().filter_map(known).collect()
}

fn with_folders(file: &File, mut origins: Vec<Origin>, shape: &Shape, conversion: Conversion) -> Result<Vec<Origin>> {
    let folders = folders::values(file)?;
    for FolderValue { column, .. } in folders.iter().filter(|folder| folder.is_named) {
        if !shape.columns.iter().any(|own| own.name.to_lowercase() == *column) {
            other_column(file, column, " only in its folder's name", shape)?;
        }
    }
    for (at, (origin, column)) in origins.iter_mut().zip(&shape.columns).enumerate() {
        let is_absent = matches!(origin, Origin::Absent);
        if is_absent && let Some(value) = value_of(file, &folders, column, conversion) {
            *origin = Origin::Folder(value?);
        } else if is_absent {
            check_unwritten_folders(file, column)?;
            let may_lack = !column.not_null || shape.defaulted.contains(&at);
            ensure!(may_lack, "{} has no column \"{}\", which is NOT NULL", file.location, column.name);
        }
    }
    Ok(origins)
}

/// A path that is relative, or has links, may leave out the very folder that has the column's value.
fn check_unwritten_folders(file: &File, column: &TableColumn) -> Result<()> {
    for station in file.location.stations() {
        if folders::in_path(&station.shown, 0)?.iter().any(|folder| folder.column == column.name.to_lowercase()) {
            let (place, name) = (&file.location, &column.name);
            bail!(
                "{place} has the column \"{name}\" only in its folder's name. To read it there, name it as {station}"
            );
        }
    }
    Ok(())
}

fn other_column(file: &File, name: &str, wherein: &str, shape: &Shape) -> Result<()> {
    let has = format!("{} has a column \"{name}\"{wherein}", file.location);
    match &shape.others {
        OtherColumns::Ignored | OtherColumns::OfTable(_) => Ok(()),
        OtherColumns::NotInTable(table) => bail!("{has}, and the table {table} has not"),
        OtherColumns::Unforeseen => {
            bail!("{has}, which other files lack\nList the columns that you want, as in AS t (id bigint, name text).")
        }
    }
}

/// None if no folder has the column. The text is read as a field of CSV is.
fn value_of(
    file: &File,
    folders: &[FolderValue],
    to: &TableColumn,
    conversion: Conversion,
) -> Option<Result<ArrayRef>> {
    let FolderValue { value, .. } = folders.iter().find(|folder| folder.column == to.name.to_lowercase())?;
    // DuckDB writes NULL as it stands, and Hive an empty text as nothing.
    let text = value.as_deref().filter(|text| to.ty.is_string() || !matches!(*text, "NULL" | ""));
    // One folder's date says nothing of the order in the others.
    let target = Target::new(to.clone(), conversion, Box::new(|| Ok(None)));
    let mut builder = target.builder();
    let read = builder.append(text.map(str::as_bytes), Numbers::Unsure).map(|()| builder.finish()).map_err(explained);
    Some(read.with_context(|| format!("{}, column {} in its folder's name", file.location, to.name)))
}
