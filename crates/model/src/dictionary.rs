//! One dictionary for the texts of several arrays.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullBufferBuilder, StringArray, UInt32Array};
use hashbrown::HashMap;

use crate::form;

/// All rows of `pieces`, which are flat or dictionaries, as one dictionary in which no entry is repeated.
///
/// None unless they are texts, and their entries are even, and at most so many and so large.
pub fn unite(pieces: &[ArrayRef], most_entries: usize, most_bytes: usize) -> Option<ArrayRef> {
    let (mut entries, mut codes) = (Entries { most_entries, left_bytes: most_bytes, ..Entries::default() }, Vec::new());
    let rows = pieces.iter().map(|piece| piece.len()).sum();
    let mut nulls = NullBufferBuilder::new(rows);
    for piece in pieces {
        crate::interrupt::poll();
        let new_codes = match form::as_dictionary(piece) {
            Some((_, old)) if old.is_empty() || old.len() > most_entries.max(piece.len()) => return None,
            Some((old_codes, old)) => vectors::gather(&entries.codes_of(old.as_string_opt()?)?, old_codes.values()),
            None => entries.codes_of(piece.as_string_opt()?)?,
        };
        codes.reserve_exact(rows - codes.len());
        codes.extend(new_codes);
        match piece.logical_nulls() {
            Some(own) => nulls.append_buffer(&own),
            None => nulls.append_n_non_nulls(piece.len()),
        }
    }
    let entries = StringArray::from_iter_values(entries.texts);
    form::are_even(&entries)
        .then(|| form::dictionary(UInt32Array::new(codes.into(), nulls.finish()), Arc::new(entries)))
}

#[derive(Default)]
struct Entries<'a> {
    texts: Vec<&'a str>,
    codes: HashMap<&'a str, u32>,
    most_entries: usize,
    left_bytes: usize,
}

impl<'a> Entries<'a> {
    fn codes_of(&mut self, texts: &'a StringArray) -> Option<Vec<u32>> {
        let mut codes = vec![0; texts.len()];
        for (code, text) in codes.iter_mut().zip(texts) {
            let Some(text) = text else { continue };
            *code = self.codes.get(text).copied().or_else(|| self.add(text))?;
        }
        Some(codes)
    }

    fn add(&mut self, text: &'a str) -> Option<u32> {
        let code = Some(self.texts.len()).filter(|&count| count < self.most_entries)? as u32;
        self.left_bytes = self.left_bytes.checked_sub(text.len())?;
        self.texts.push(text);
        self.codes.insert(text, code);
        Some(code)
    }
}
