//! Reads a footer. The library allocates and recurses as far as a footer tells it to, so its shape is checked first.

use anyhow::{Context, Result, ensure};
use parquet::file::metadata::{FooterTail, ParquetMetaData};

use super::unknown_types::decode_footer;
use crate::File;

/// Most footers are shorter, and so take one request.
const FOOTER_BYTES: u64 = 64 << 10;

/// About what the library makes of each struct.
const STRUCT_BYTES: usize = 128;

/// Of Thrift's structs, and of columns. A list takes two levels of the latter.
const MOST_DEPTH: usize = 64;

/// With the bytes that it takes at the end of the file.
pub fn read(file: &File) -> Result<(ParquetMetaData, u64)> {
    let tail = file.read(file.bytes.saturating_sub(FOOTER_BYTES)..file.bytes)?;
    let end = FooterTail::try_new(tail.last_chunk().context("it is too short for a Parquet file")?)?;
    ensure!(!end.is_encrypted_footer(), "it is encrypted");
    let bytes = end.metadata_length() + 8;
    let start = file.bytes.checked_sub(bytes as u64).context("its footer is longer than the file")?;
    memory::check_room(bytes)?;
    let whole = if bytes <= tail.len() { tail.slice(tail.len() - bytes..) } else { file.read(start..file.bytes)? };
    let mut walk = Walk { rest: &whole, open_groups: Vec::new(), name_bytes: 0, memory_bytes: 2 * bytes };
    walk.value(STRUCT, &mut Vec::new()).context("its footer is damaged, or its columns are nested too deeply")?;
    memory::check_room(walk.memory_bytes)?;
    let mut footer = decode_footer(&whole[..bytes - 8])?.into_builder();
    for mut group in footer.take_row_groups() {
        ensure!(group.num_rows() >= 0, "its footer is damaged");
        for chunk in group.columns_mut() {
            // Some writers say so when there is no dictionary. The file's first bytes are never a page.
            if chunk.dictionary_page_offset().is_some_and(|start| start <= 0) {
                *chunk = chunk.clone().into_builder().set_dictionary_page_offset(None).build()?;
            }
            ensure!(chunk.data_page_offset() >= 0 && chunk.compressed_size() >= 0, "its footer is damaged");
        }
        footer = footer.add_row_group(group);
    }
    Ok((footer.build(), bytes as u64))
}

pub fn without_statistics(footer: ParquetMetaData, leaves: &[usize]) -> parquet::errors::Result<ParquetMetaData> {
    let mut footer = footer.into_builder();
    for mut group in footer.take_row_groups() {
        for &leaf in leaves {
            let chunk = &mut group.columns_mut()[leaf];
            *chunk = chunk.clone().into_builder().clear_statistics().build()?;
        }
        footer = footer.add_row_group(group);
    }
    Ok(footer.build())
}

/// A number of Thrift's compact form, or of Parquet's encodings.
pub fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let own = bytes.split_off(..=bytes.iter().take(10).position(|&byte| byte < 0x80)?)?;
    Some(own.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}

pub fn signed_varint(bytes: &mut &[u8]) -> Option<i64> {
    varint(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

/// The kinds of value in Thrift's compact form that are not numbers.
const DOUBLE: u8 = 7;
const BYTES: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// The numbers of the fields that lead to a column's name, and to the count of its children.
const SCHEMA: i64 = 2;
const NAME: i64 = 4;
const CHILDREN: i64 = 5;

/// A pass over a footer that builds nothing. It fails if a list is longer than what follows it.
struct Walk<'a> {
    rest: &'a [u8],
    /// For each group above the next column, how many more children it has, and the bytes of its path.
    open_groups: Vec<(i64, usize)>,
    /// Of the column that is being passed.
    name_bytes: usize,
    memory_bytes: usize,
}

impl Walk<'_> {
    /// Passes over a value, and gives it if it is a number. `path` has the numbers of the fields that lead to it.
    fn value(&mut self, kind: u8, path: &mut Vec<i64>) -> Option<i64> {
        let skipped_bytes = match kind {
            _ if path.len() > MOST_DEPTH => return None,
            1..=3 => 1,
            4..=6 => return signed_varint(&mut self.rest),
            DOUBLE => 8,
            BYTES => varint(&mut self.rest)? as usize,
            LIST => {
                let head = *self.rest.split_off_first().filter(|head| *head & 0xf != LIST)?;
                let count = if head >> 4 == 0xf { varint(&mut self.rest)? } else { (head >> 4).into() };
                return (0..count).try_fold(0, |_, _| self.value(head & 0xf, path));
            }
            STRUCT => return self.fields(path).map(|()| 0),
            _ => return None,
        };
        if *path == [SCHEMA, NAME] {
            self.name_bytes = skipped_bytes;
        }
        self.rest.split_off(..skipped_bytes).map(|_| 0)
    }

    fn fields(&mut self, path: &mut Vec<i64>) -> Option<()> {
        let (mut number, mut children) = (0_i64, 0);
        while let head @ 1.. = *self.rest.split_off_first()? {
            number =
                if head >> 4 == 0 { signed_varint(&mut self.rest)? } else { number.checked_add((head >> 4).into())? };
            path.push(number);
            // A boolean field is all in its head.
            let value = if matches!(head & 0xf, 1 | 2) { 0 } else { self.value(head & 0xf, path)? };
            if *path == [SCHEMA, CHILDREN] {
                children = value;
            }
            path.pop();
        }
        self.memory_bytes += STRUCT_BYTES;
        if *path == [SCHEMA] { self.column(children) } else { Some(()) }
    }

    /// The schema is a tree, written as a list in which each group is followed by its children.
    fn column(&mut self, children: i64) -> Option<()> {
        while self.open_groups.pop_if(|(left, _)| *left == 0).is_some() {}
        let mut path_bytes = size_of::<String>() + self.name_bytes;
        if let Some((left, bytes_above)) = self.open_groups.last_mut() {
            (*left, path_bytes) = (*left - 1, path_bytes + *bytes_above);
        }
        self.memory_bytes += 4 * STRUCT_BYTES + path_bytes;
        self.open_groups.extend((children > 0).then_some((children, path_bytes)));
        (self.open_groups.len() <= MOST_DEPTH && (0..=self.rest.len() as i64).contains(&children)).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes(footer: &[u8]) -> bool {
        let mut walk = Walk { rest: footer, open_groups: Vec::new(), name_bytes: 0, memory_bytes: 0 };
        walk.value(STRUCT, &mut Vec::new()).is_some()
    }

    #[test]
    fn a_footer_is_refused_if_it_nests_too_deeply_or_lists_more_than_it_has() {
        let nested = |listed: u8, levels| [&[0x29, 0xfc, listed][..], &[0x55, 2, 0].repeat(levels), &[0, 0]].concat();
        assert!(passes(&nested(11, 10)));
        assert!(!passes(&nested(101, 100)) && !passes(&nested(100, 10)) && !passes(&[0x1c; 100_000]));
    }
}
