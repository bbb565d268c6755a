//! Finding the values that a frame's column repeats.

use hashbrown::HashMap;

/// If this many values in a row are all different, the rest are not worth hashing.
pub const TRIAL_ROWS: usize = 1024;

/// Each row's value is a *cell*, such as a row of a flat array or an entry of a dictionary. Equal cells are one *word*.
pub struct Dictionary {
    /// For each word, a cell that has it and the number of its rows.
    pub words: Vec<(u32, u32)>,
    pub codes: Vec<i64>,
}

impl Dictionary {
    /// `rows` has the cell of each. If rows share cells, `shared_cells` says how many there are, and each is hashed only once.
    ///
    /// None if there are no rows, or once `gives_up` says so of the words and the rows so far.
    pub fn find<'a>(
        rows: &[u32],
        shared_cells: usize,
        value: impl Fn(usize) -> &'a [u8],
        gives_up: impl Fn(usize, usize) -> bool,
    ) -> Option<Self> {
        const UNKNOWN: u32 = u32::MAX;
        let likely_words = if shared_cells > 0 { shared_cells } else { TRIAL_ROWS }.min(rows.len());
        let (mut ids, mut words) = (HashMap::with_capacity(likely_words), Vec::with_capacity(likely_words));
        let (mut codes, mut id_of_cell) = (Vec::with_capacity(rows.len()), vec![UNKNOWN; shared_cells]);
        for (seen, &cell) in rows.iter().enumerate() {
            let mut id = id_of_cell.get(cell as usize).copied().unwrap_or(UNKNOWN);
            if id == UNKNOWN {
                id = *ids.entry(value(cell as usize)).or_insert(words.len() as u32);
                id_of_cell.get_mut(cell as usize).into_iter().for_each(|known| *known = id);
                if id as usize == words.len() {
                    words.push((cell, 0));
                    (!gives_up(words.len(), seen + 1)).then_some(())?;
                }
            }
            words[id as usize].1 += 1;
            codes.push(i64::from(id));
        }
        (!words.is_empty()).then_some(Self { words, codes })
    }

    /// Puts the words in the order of a `key` of their cell and their rows.
    pub fn sorted<K: Ord>(mut self, key: impl Fn(u32, u32) -> K) -> Self {
        let mut order = Vec::from_iter(self.words.iter().zip(0_u32..).map(|(&(cell, rows), id)| (key(cell, rows), id)));
        order.sort_unstable();
        let mut code_of_id = vec![0; order.len()];
        order.iter().zip(0..).for_each(|(&(_, id), code)| code_of_id[id as usize] = code);
        self.codes.iter_mut().for_each(|code| *code = code_of_id[*code as usize]);
        Self { words: order.into_iter().map(|(_, id)| self.words[id as usize]).collect(), codes: self.codes }
    }
}
