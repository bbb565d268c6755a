//! Merges segments by copying their encoded pages, where decoding the rows would only give the same row groups again.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use bytes::Bytes;
use memory::Account;
use model::{Expr, Physical, Result, SegmentKind, Table, Type};

use super::{Listing, Repair, Scanner, SegmentFile};
use crate::{
    EncodedGroup, ScanRequest, SegmentWriter,
    chunk_reader::PageSource,
    chunk_writer::{ChunkWriter, FinishedChunk},
    index::{Chunk, Encoding, Group, Page},
    page::INT64_DIGITS,
    segment_writer::{LEAST_GROUP_ROWS, fits_one_segment},
};

impl Scanner {
    /// Appends all rows of `files` to `writer`, each with its id, as a `Compacted` segment of `table` stores them. No row of
    /// theirs may be deleted. It says no, and has written nothing, unless their row groups suit that segment as they are.
    pub async fn join(
        &self,
        files: Vec<SegmentFile>,
        table: &Table,
        writer: &mut SegmentWriter,
        account: &Account,
        repair: Repair,
    ) -> Result<bool> {
        if files.iter().any(|file| file.rows < LEAST_GROUP_ROWS as u64) {
            return Ok(false);
        }
        let (mut memory, _descriptor) = (account.reservation(), account.descriptor()?);
        let everything = ScanRequest::new(&[], &Expr::TRUE, &[], Vec::new())?;
        let work = self.work(&[Listing::new(files)], everything.into(), repair)?;
        let (mut chunks, mut file_bytes, mut all_decoded_bytes) = (0, 0, 0);
        for source in &work.sources {
            let (file, groups) = (&source.file, &work.open_or_repair(source).await?.1.groups);
            let is_full_enough = file.rows >= (groups.len() * LEAST_GROUP_ROWS) as u64;
            if !is_full_enough || !groups.iter().all(|group| has_columns_of(table, file, group)) {
                return Ok(false);
            }
            chunks += groups.len() * (table.columns.len() + 2);
            file_bytes += file.fingerprint.bytes;
            all_decoded_bytes += groups.iter().map(|group| decoded_bytes(group) as u64).sum::<u64>();
        }
        if !fits_one_segment(chunks, file_bytes, all_decoded_bytes) {
            return Ok(false);
        }
        for source in &work.sources {
            let (mut pages, index) = work.open_or_repair(source).await?;
            for group in &index.groups {
                // The writer copies each chunk once more.
                memory.resize(2 * all_pages(group).map(|page| page.body.bytes as usize).sum::<usize>());
                let encoded = match copy_group(&source.file, group, &mut pages) {
                    Ok(encoded) => encoded,
                    Err(error) => {
                        pages = work.reopen(source, error).await?.0;
                        copy_group(&source.file, group, &mut pages)?
                    }
                };
                writer.append(encoded)?;
                tokio::task::consume_budget().await;
                memory::yield_if_due().await;
            }
        }
        Ok(true)
    }
}

/// It may be older than a column, or than a column's wider type. Parquet's schema would then be wrong for its pages.
fn has_columns_of(table: &Table, file: &SegmentFile, group: &Group) -> bool {
    let mut chunks = table.columns.iter().zip(&group.chunks);
    file.own_columns(group.chunks.len()) == table.columns.len()
        && chunks.all(|(column, chunk)| chunk.pages.iter().all(|page| is_stored_as(column.ty, page)))
}

fn is_stored_as(ty: Type, page: &Page) -> bool {
    let is_plain = page.encoding == Encoding::Plain;
    let has_width = |bytes: u32| page.body.bytes - page.levels_bytes == bytes * (page.rows - page.nulls);
    match ty.physical() {
        Physical::Int64 => !is_plain || has_width(8),
        Physical::Decimal(numeric) if numeric.precision > INT64_DIGITS => is_plain && has_width(16),
        _ => true,
    }
}

/// Each page is checked as it is read, so damage never gets a new checksum.
fn copy_group(file: &SegmentFile, group: &Group, source: &mut PageSource) -> Result<EncodedGroup> {
    let mut read = |page: &Page| {
        let mut body = Vec::new();
        page.body.read(&source.file, &source.path, &mut body)?;
        Ok((*page, Bytes::from(body)))
    };
    let copy = |Chunk { bounds, dictionary, pages }: &Chunk| {
        memory::check()?;
        let dictionary = dictionary.as_ref().map(&mut read).transpose()?;
        Ok(FinishedChunk {
            bounds: bounds.clone(),
            dictionary,
            pages: pages.iter().map(&mut read).collect::<Result<_>>()?,
        })
    };
    let (mut chunks, rows) = (group.chunks.iter().map(copy).collect::<Result<Vec<_>>>()?, group.rows);
    let mut decoded_bytes = decoded_bytes(group);
    if file.kind == SegmentKind::Loaded {
        let (write, first) = (file.ids.first.write as i64, (file.ids.first.number + group.first_row) as i64);
        for ids in [Int64Array::from_value(write, rows), Int64Array::from_iter_values(first..first + rows as i64)] {
            let mut chunk = ChunkWriter::default();
            chunk.push(&(Arc::new(ids) as ArrayRef), usize::MAX)?;
            chunks.push(chunk.finish()?);
            decoded_bytes += rows * size_of::<i64>();
        }
    }
    Ok(EncodedGroup { chunks, rows, decoded_bytes })
}

fn all_pages(group: &Group) -> impl Iterator<Item = &Page> {
    group.chunks.iter().flat_map(|chunk| chunk.dictionary.iter().chain(&chunk.pages))
}

fn decoded_bytes(group: &Group) -> usize {
    group.chunks.iter().flat_map(|chunk| &chunk.pages).map(|page| page.memory_bytes as usize).sum()
}
