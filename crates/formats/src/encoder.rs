use expression::ColumnWriter;
use model::{Error, Result, SqlState, Type};
use sql::{CopyFormat, CopyOptions, ForceQuote};

use crate::tuples::{ABSENT, BINARY_HEADER};

/// Writes rows in one of COPY's formats.
pub struct Encoder<'a> {
    options: &'a CopyOptions,
    /// For each column.
    always_quoted: Vec<bool>,
    /// In CSV, the values that get quotes although they need none.
    pub also_quoted: Option<fn(&[u8]) -> bool>,
    /// The bytes that make a value need escapes or quotes.
    special: [bool; 256],
    /// Whether the binary format's header has been written. It travels with the first row.
    signed: bool,
}

impl<'a> Encoder<'a> {
    pub fn new(options: &'a CopyOptions, columns: &[(String, Type)]) -> Result<Self> {
        let mut always_quoted = vec![options.force_quote == ForceQuote::All; columns.len()];
        if let ForceQuote::Columns(names) = &options.force_quote {
            for name in names {
                let missing = || Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"));
                always_quoted[columns.iter().position(|(own, _)| own == name).ok_or_else(missing)?] = true;
            }
        }
        let others: &[u8] =
            if options.format == CopyFormat::Csv { &[options.quote, b'\n', b'\r'] } else { b"\\\x08\t\n\x0b\x0c\r" };
        let special = std::array::from_fn(|byte| byte as u8 == options.delimiter || others.contains(&(byte as u8)));
        Ok(Self { options, always_quoted, also_quoted: None, special, signed: false })
    }

    /// Ends the binary format.
    pub fn end(&mut self, out: &mut Vec<u8>) {
        self.sign(out);
        out.extend(ABSENT.to_be_bytes());
    }

    /// Begins the binary format, unless that has been done.
    pub fn sign(&mut self, out: &mut Vec<u8>) {
        if !std::mem::replace(&mut self.signed, true) {
            out.extend(BINARY_HEADER);
        }
    }

    pub fn tuple(&mut self, columns: &[ColumnWriter], row: usize, out: &mut Vec<u8>) {
        self.sign(out);
        write_tuple(columns, row, out);
    }

    pub fn names(&self, columns: &[(String, Type)], out: &mut Vec<u8>) {
        for (at, (name, _)) in columns.iter().enumerate() {
            out.extend((at > 0).then_some(self.options.delimiter));
            self.field(false, out, |out| out.extend(name.as_bytes()));
        }
        out.push(b'\n');
    }

    pub fn line(&self, columns: &[ColumnWriter], row: usize, out: &mut Vec<u8>) {
        for (at, column) in columns.iter().enumerate() {
            out.extend((at > 0).then_some(self.options.delimiter));
            match column.is_null(row) {
                true => out.extend(self.options.null.as_bytes()),
                false => self.field(self.always_quoted[at], out, |out| column.write_text(row, out)),
            }
        }
        out.push(b'\n');
    }

    /// Most values can stay as they are, so each is written in place, and taken back only if it cannot.
    fn field(&self, always_quoted: bool, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let CopyOptions { format, quote, escape, ref null, .. } = *self.options;
        let start = out.len();
        write(out);
        let value = &out[start..];
        let has_special = value.iter().any(|&byte| self.special[usize::from(byte)]);
        if format == CopyFormat::Csv {
            let ends_the_data = self.always_quoted.len() == 1 && value == b"\\.";
            let is_chosen = always_quoted || self.also_quoted.is_some_and(|test| test(value));
            if is_chosen || has_special || ends_the_data || value == null.as_bytes() {
                let value = out.split_off(start);
                out.push(quote);
                for byte in value {
                    out.extend((byte == quote || byte == escape).then_some(escape));
                    out.push(byte);
                }
                out.push(quote);
            }
        } else if has_special {
            for byte in out.split_off(start) {
                out.extend(self.special[usize::from(byte)].then_some(b'\\'));
                out.push(if (8..=13).contains(&byte) { b"btnvfr"[usize::from(byte) - 8] } else { byte });
            }
        }
    }
}

/// One row of the binary format.
pub fn write_tuple(columns: &[ColumnWriter], row: usize, out: &mut Vec<u8>) {
    out.extend((columns.len() as i16).to_be_bytes());
    for column in columns {
        let start = out.len();
        out.extend(i32::from(ABSENT).to_be_bytes());
        if !column.is_null(row) {
            column.write_binary(row, out);
            let length = (out.len() - start - 4) as u32;
            out[start..start + 4].copy_from_slice(&length.to_be_bytes());
        }
    }
}
