//! Rules files out by what a table's log says of them. The planner does so with a scan's filter, before the list is sent
//! anywhere, and each node again with what its joins have learned, before a file is opened.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use model::{
    Column, ColumnStats, Comparison, Expr, Function, TableStats, Type, Value,
    files::{FileSet, FoundFiles, ListedFile, OtherColumns, Shape},
    lake::{Bucket, DataFile, DeletedRows, FieldBounds, FieldKind, LakeTable},
};
use storage::{Extremes, ScanRequest};

/// Whether the log allows that some row of the file passes.
pub fn may_match(request: &ScanRequest, shape: &Shape, table: &LakeTable, file: &DataFile) -> bool {
    let known = Known::of(shape, table, file);
    let only_value = |position: usize| {
        let ty = shape.columns[position].ty;
        let is_plain = table.fields[position].as_ref()?.kind == FieldKind::Plain(ty);
        let Extremes { has_nulls, has_values, range } = known.extremes(position);
        let value = match range.filter(|_| is_plain) {
            _ if !has_values => Value::Null,
            Some((lowest, highest)) if lowest == highest && !has_nulls => lowest,
            _ => return None,
        };
        Some(Value::to_array(ty, [&value]))
    };
    request.may_match_extremes(|position| known.extremes(position)) && request.may_match_constants(only_value)
}

struct Known<'a> {
    shape: &'a Shape,
    table: &'a LakeTable,
    file: &'a DataFile,
    bounds: Vec<FieldBounds>,
}

impl<'a> Known<'a> {
    fn of(shape: &'a Shape, table: &'a LakeTable, file: &'a DataFile) -> Self {
        Self { shape, table, file, bounds: file.field_bounds().unwrap_or_default() }
    }

    /// None unless the statement reads the column with the values and the order that the log speaks of.
    fn bounds(&self, position: usize) -> Option<FieldBounds> {
        use Type::*;
        let field = self.table.fields[position].as_ref()?;
        let is_alike = match (&field.kind, self.shape.columns[position].ty) {
            (FieldKind::Plain(SmallInt | Integer | BigInt), SmallInt | Integer | BigInt) => true,
            (FieldKind::Plain(Numeric(own)), Numeric(wanted)) => own.scale == wanted.scale,
            (kind, wanted) => *kind == FieldKind::Plain(wanted),
        };
        let (nulls, range) = match self.file.constant(field.id) {
            _ if !is_alike => return None,
            Some(Value::Null) => (Some(self.rows()), None),
            Some(value) => (Some(0), Some((value.clone(), value.clone()))),
            None => return self.bounds.iter().find(|it| it.field == field.id).cloned(),
        };
        Some(FieldBounds { field: field.id, nulls, range })
    }

    /// If the log does not say, it is a number that no count of NULLs reaches.
    fn rows(&self) -> u64 {
        self.file.rows.unwrap_or(u64::MAX)
    }

    fn extremes(&self, position: usize) -> Extremes {
        let own = |bound| expression::own_bound(bound, self.shape.columns[position].ty);
        self.bounds(position).map_or(Extremes::UNKNOWN, |FieldBounds { nulls, range, .. }| Extremes {
            has_nulls: nulls != Some(0),
            has_values: range.is_some() || nulls != Some(self.rows()),
            range: range.map(|(least, greatest)| (own(least), own(greatest))),
        })
    }
}

/// The files that may have a row for which all of `filter` holds, with their statistics, and with the bounds of no columns but
/// those that are `read`.
pub fn pruned(found: &FoundFiles, read: &[(usize, Column)], filter: &[Expr]) -> FoundFiles {
    let (set, shape) = (&*found.set, &found.set.shape);
    let table = set.table().expect("only a table is pruned");
    let request = ScanRequest::new(read, &Expr::all(filter.to_vec()), &[], Vec::new()).ok();
    let keys = Vec::from_iter(filter.iter().filter_map(|it| listed_keys(it, read, table)));
    let is_wanted = |file: &DataFile| {
        let has_key = |it: &Bucket, values: &[&Value]| {
            values.iter().any(|value| lake::iceberg::bucket(value, it.count).is_none_or(|own| own == it.number))
        };
        let fits = |it: &Bucket| keys.iter().all(|(field, values)| *field != it.field || has_key(it, values));
        file.buckets.iter().all(fits) && request.as_ref().is_none_or(|it| may_match(it, shape, table, file))
    };
    let ids = BTreeSet::from_iter(read.iter().filter_map(|it| Some(table.fields[it.0].as_ref()?.id)));
    let rows_per_byte = found.stats.rows as f64 / set.files.iter().map(|it| it.bytes as f64).sum::<f64>().max(1.0);

    let mut kept = LakeTable { fields: table.fields.clone(), uses_ids: table.uses_ids, ..LakeTable::default() };
    let (mut files, mut rows, mut sums) = (Vec::<ListedFile>::new(), 0.0, vec![Sum::default(); read.len()]);
    let (mut positions, mut equalities) = (BTreeMap::new(), BTreeMap::new());
    for (listed, file) in set.files.iter().zip(&table.files).filter(|it| is_wanted(it.1)) {
        let mut known = Known::of(shape, table, file);
        let own_rows = file.rows.map_or(listed.bytes as f64 * rows_per_byte, |rows| rows as f64);
        sums.iter_mut().zip(read).for_each(|(sum, it)| sum.add(known.bounds(it.0), own_rows));
        let mut file = DataFile { buckets: Vec::new(), ..file.clone() };
        known.bounds.retain(|it| ids.contains(&it.field));
        file.set_bounds(&known.bounds);
        renumber(&mut file.equality_deletes, &mut equalities, &table.equality_deletes, &mut kept.equality_deletes);
        match &mut file.deleted {
            DeletedRows::Listed { files, .. } => {
                renumber(files, &mut positions, &table.position_deletes, &mut kept.position_deletes)
            }
            DeletedRows::Vector { rows: gone, .. } | DeletedRows::InlineVector { rows: gone, .. } => {
                rows -= own_rows.min(*gone as f64)
            }
            DeletedRows::None => {}
        }
        rows += own_rows;
        files.push(listed.clone());
        kept.files.push(file);
    }

    let mut columns = found.stats.columns.clone();
    columns.iter_mut().for_each(|it| it.distinct = it.distinct.min(rows));
    sums.into_iter().zip(read).for_each(|(sum, it)| sum.improve(&mut columns[it.0], it.1.ty));
    let (all, stats) = (counted(set.files.len()), TableStats { rows: rows.round() as u64, columns, sample: None });
    let name = match found.name.strip_suffix(&format!("{all})")) {
        Some(start) if files.len() < set.files.len() => format!("{start}{} of {all})", files.len()),
        _ => found.name.clone(),
    };
    let shape = Shape { others: OtherColumns::OfTable(Arc::new(kept)), ..shape.clone() };
    let (location, options, left_out) = (set.location.clone(), set.options.clone(), set.left_out.clone());
    let set = FileSet { location, files, options, shape, left_out, rotation: set.rotation, estimated_rows: stats.rows };
    FoundFiles { name, set: Arc::new(set), stats, table: None }
}

pub fn counted(files: usize) -> String {
    format!("{files} file{}", if files == 1 { "" } else { "s" })
}

/// Makes indexes into `all` those into `kept`, which gets each item when it is first needed.
fn renumber<T: Clone>(indexes: &mut [u32], known: &mut BTreeMap<u32, u32>, all: &[T], kept: &mut Vec<T>) {
    for index in indexes {
        *index = *known.entry(*index).or_insert_with(|| {
            kept.push(all[*index as usize].clone());
            kept.len() as u32 - 1
        });
    }
}

/// The id of a field, and the only values of it that the condition allows.
fn listed_keys<'a>(condition: &'a Expr, read: &[(usize, Column)], table: &LakeTable) -> Option<(i32, Vec<&'a Value>)> {
    let Expr::Call { function: function @ (Function::In | Function::Compare(Comparison::Equal)), args, .. } = condition
    else {
        return None;
    };
    let (column, list) = match &args[..] {
        [Expr::Column(column), list @ ..] => (column, list),
        [_, Expr::Column(column)] if *function != Function::In => (column, &args[..1]),
        _ => return None,
    };
    let field = table.fields[read.iter().find(|it| it.1 == *column)?.0].as_ref()?;
    let value = |it: &'a Expr| match it {
        Expr::Literal(value, ty) if *ty == column.ty && field.kind == FieldKind::Plain(*ty) => Some(value),
        _ => None,
    };
    Some((field.id, list.iter().map(value).collect::<Option<_>>()?))
}

/// One column of the files that are kept.
#[derive(Clone, Default)]
struct Sum {
    /// Of the files that count their NULLs.
    rows: f64,
    nulls: f64,
    range: Option<(Value, Value)>,
    /// Those of the files that have a single value, unless one has more.
    singles: BTreeSet<Value>,
    has_others: bool,
    is_unbounded: bool,
}

impl Sum {
    fn add(&mut self, bounds: Option<FieldBounds>, rows: f64) {
        let (nulls, range) = bounds.map_or((None, None), |it| (it.nulls.map(|nulls| rows.min(nulls as f64)), it.range));
        if let Some(nulls) = nulls {
            (self.rows, self.nulls) = (self.rows + rows, self.nulls + nulls);
        }
        self.is_unbounded |= range.is_none() && nulls != Some(rows);
        let Some((lowest, highest)) = range else { return };
        self.has_others |= lowest != highest;
        self.singles.extend((!self.has_others).then(|| lowest.clone()));
        self.range = Some(match self.range.take() {
            Some(all) => (all.0.min(lowest), all.1.max(highest)),
            None => (lowest, highest),
        });
    }

    fn improve(self, stats: &mut ColumnStats, ty: Type) {
        if self.rows > 0.0 {
            stats.null_share = self.nulls / self.rows;
        }
        if !self.is_unbounded {
            stats.range = self.range;
        }
        stats.distinct = match self.is_unbounded || self.has_others {
            true => stats.distinct.min(crate::parquet::possible_values(&stats.range, ty)),
            false => self.singles.len() as f64,
        };
    }
}
