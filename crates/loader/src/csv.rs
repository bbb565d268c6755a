//! Cuts CSV files into chunks of whole lines, by the rules of COPY.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use formats::{Chunk, Cutter, Field, Fields, Lines};
use indicatif::ProgressBar;
use sql::{CopyFormat, CopyOptions};

use crate::{explained, store::File};

const READ_BYTES: usize = 128 << 10;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

#[derive(Args, Clone, Default)]
#[command(next_help_heading = "CSV")]
pub struct Dialect {
    /// One character, or "tab" [default: a comma, or a tab in a .tsv file]
    #[arg(long, value_parser = delimiter)]
    pub delimiter: Option<u8>,
    /// What stands for NULL when it is not in quotes [default: nothing]
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub null: String,
    /// The first line is a row, and not the names of the columns
    #[arg(long)]
    pub no_header: bool,
}

fn delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => bail!("it must be one ASCII character, and no quote or line end"),
    }
}

impl Dialect {
    /// The header is left to the caller.
    pub fn options(&self, file_name: &str) -> CopyOptions {
        let is_tsv = [".tsv", ".tsv.gz", ".tsv.zst"].iter().any(|end| file_name.to_lowercase().ends_with(end));
        let delimiter = self.delimiter.unwrap_or(if is_tsv { b'\t' } else { b',' });
        CopyOptions { delimiter, null: self.null.clone(), ..CopyOptions::of(CopyFormat::Csv) }
    }
}

/// What the first line of a file tells.
pub struct Layout {
    pub options: CopyOptions,
    /// Without a header they are `column1`, `column2` and so on.
    pub names: Vec<String>,
    pub has_header: bool,
}

pub struct CsvFile {
    pub layout: Layout,
    pub chunks: Chunks,
}

impl CsvFile {
    /// None if it has not even one line. This blocks, as its chunks do.
    pub fn open(file: &File, dialect: &Dialect, progress: ProgressBar) -> Result<Option<Self>> {
        let name = file.location.to_string();
        let options = dialect.options(&name);
        let text = text(file.reader(progress)).with_context(|| format!("cannot read {name}"))?;
        let mut chunks = Chunks { name, text, lines: Some(Lines::of_file(&options)), first: None };
        let Some(mut first) = chunks.next().transpose()? else { return Ok(None) };

        // A column may be called what stands for NULL, so here nothing does.
        let verbatim = CopyOptions { null: "\n".into(), ..options.clone() };
        let (mut fields, mut names) = (Fields::new(&verbatim), Vec::new());
        fields.start(&first.bytes[first.lines[0].clone()]);
        while let Some(field) = fields.take().map_err(explained).with_context(|| format!("{}, line 1", chunks.name))? {
            names.push(match field {
                Field::Text(name) if !dialect.no_header && !name.trim_ascii().is_empty() => {
                    str::from_utf8(name.trim_ascii())
                        .with_context(|| format!("{} is not in UTF-8", chunks.name))?
                        .into()
                }
                _ => format!("column{}", names.len() + 1),
            });
        }
        if !dialect.no_header {
            first.lines.remove(0);
        }
        ensure!(!names.concat().contains('\0'), "{} is not in UTF-8", chunks.name);
        if let ([name], None) = (&names[..], dialect.delimiter) {
            let hint = "has one column, with ; or | or a tab in its name. Say which is the --delimiter";
            ensure!(!name.contains([';', '|', '\t']), "{} {hint}", chunks.name);
        }
        chunks.first = Some(first).filter(|first| !first.lines.is_empty());
        Ok(Some(Self { layout: Layout { options, names, has_header: !dialect.no_header }, chunks }))
    }
}

/// Undoes gzip or Zstandard, whatever the file is called.
fn text(bytes: impl Read + 'static) -> Result<Box<dyn BufRead>> {
    let mut bytes = BufReader::with_capacity(READ_BYTES, bytes);
    let mut text: Box<dyn BufRead> = match bytes.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(BufReader::with_capacity(READ_BYTES, flate2::bufread::MultiGzDecoder::new(bytes))),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            Box::new(BufReader::with_capacity(READ_BYTES, zstd::Decoder::with_buffer(bytes)?))
        }
        _ => Box::new(bytes),
    };
    if text.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        text.consume(BYTE_ORDER_MARK.len());
    }
    Ok(text)
}

/// None of them is empty.
pub struct Chunks {
    name: String,
    text: Box<dyn BufRead>,
    /// None once the file has ended.
    lines: Option<Lines>,
    first: Option<Chunk>,
}

impl Chunks {
    fn read(&mut self) -> Result<Option<Chunk>> {
        while let Some(lines) = &mut self.lines {
            if let Some(chunk) = lines.next_chunk().map_err(explained)? {
                return Ok(Some(chunk));
            }
            let bytes = self.text.fill_buf()?;
            if bytes.is_empty() {
                let last = lines.finish()?;
                self.lines = None;
                return Ok(Some(last).filter(|last| !last.lines.is_empty()));
            }
            lines.push(bytes);
            let taken = bytes.len();
            self.text.consume(taken);
        }
        Ok(None)
    }
}

impl Iterator for Chunks {
    type Item = Result<Chunk>;

    fn next(&mut self) -> Option<Self::Item> {
        self.first
            .take()
            .map(Ok)
            .or_else(|| self.read().with_context(|| format!("cannot read {}", self.name)).transpose())
    }
}
