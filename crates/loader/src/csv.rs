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
    // Keeps the first row of a file that has no header; there is no gain to measure. Off because most files have one.
    // Turn it on for those that do not. No journal entry covers it.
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
        let is_compressed = [".gz", ".zst"].iter().any(|end| name.to_lowercase().ends_with(end));
        ensure!(file.bytes > 0 || !is_compressed, "{name} is cut short: even with no rows it would not be empty");
        let text = text(file.reader(progress)).with_context(|| format!("cannot read {name}"))?;
        let mut chunks =
            Chunks { name, text, delimiter: options.delimiter, lines: Some(Lines::of_file(&options)), first: None };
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
    delimiter: u8,
    /// None once the file has ended.
    lines: Option<Lines>,
    first: Option<Chunk>,
}

impl Chunks {
    /// COPY lets quotes open anywhere. So `12" pipe` in one row and `5" nail` in a later one would make a single value
    /// of all rows between them.
    fn check_quotes(&self, chunk: &Chunk) -> Result<()> {
        for range in &chunk.lines {
            let line = &chunk.bytes[range.clone()];
            ensure!(
                !(line.contains(&b'\n') && has_stray_quotes(line, self.delimiter)),
                "{}, line {}: a quote in the middle of a field would join this line with later ones. Put the whole \
                 field in quotes, and double those within it",
                self.name,
                chunk.line_number(range.start)
            );
        }
        Ok(())
    }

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
        self.first.take().map(Ok).or_else(|| {
            let read = self.read().with_context(|| format!("cannot read {}", self.name)).transpose()?;
            Some(read.and_then(|chunk| self.check_quotes(&chunk).map(|()| chunk)))
        })
    }
}

/// Whether a quote that encloses a line end opens or closes in the middle of its field.
fn has_stray_quotes(line: &[u8], delimiter: u8) -> bool {
    let parts: Vec<_> = line.split(|&byte| byte == b'"').collect();
    // Every other part is in quotes. A field's parts have nothing between them, where a quote was doubled.
    let (mut opens_at_start, mut spans_lines) = (true, false);
    for (at, part) in parts.iter().enumerate() {
        if at % 2 == 1 {
            spans_lines |= part.contains(&b'\n');
        } else if !part.is_empty() {
            if spans_lines && !(opens_at_start && ends_field(part.iter(), delimiter)) {
                return true;
            }
            (opens_at_start, spans_lines) = (ends_field(part.iter().rev(), delimiter), false);
        }
    }
    spans_lines && !opens_at_start
}

/// Blanks may stand between a quote and its delimiter.
fn ends_field<'a>(mut bytes: impl Iterator<Item = &'a u8>, delimiter: u8) -> bool {
    bytes.find(|&&byte| byte == delimiter || !b" \t".contains(&byte)).is_none_or(|&byte| byte == delimiter)
}

#[cfg(test)]
mod tests {
    use super::has_stray_quotes;

    #[test]
    fn only_quotes_around_a_whole_field_may_join_lines() {
        let sound = ["~a\nb~", "1,~a\nb~,2", "~~~a~~\n~~~,~~", "1, ~a\nb~\t,2", "x~y~z,~a\nb~,x~y~z", "~a\n~,~\nb~"];
        let stray = ["12~ a\n5~ b", "1,12~\n2,5~", "1,~a\n2,5~ b", "~a~b~\n~", "1,~a\n2,~b~c~", "~a\nb~,1~\n2~"];
        for line in sound.iter().chain(&stray) {
            assert_eq!(has_stray_quotes(line.replace('~', "\"").as_bytes(), b','), stray.contains(line), "{line}");
        }
    }
}
