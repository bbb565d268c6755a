//! Looks for a `BEGIN` in a text that the node cannot hold or decode, as its bytes go by.
//!
//! It knows no quotes, since a text in another encoding may hide them. So it can take a string such as `'; begin '` for a
//! statement, which costs its client a `ROLLBACK`. It never misses a statement.

/// The first words of the statements that open a transaction.
const WORDS: [[u8; WORD_BYTES]; 2] = [*b"begin", *b"start"];
const WORD_BYTES: usize = 5;

#[derive(Default)]
pub struct BeginScanner {
    found: bool,
    /// A token has come since the last place where a statement may start.
    is_within_statement: bool,
    /// The letters so far of what may be a statement's first word.
    word: [u8; WORD_BYTES],
    word_bytes: usize,
    line_has_dashes: bool,
    previous: u8,
}

impl BeginScanner {
    /// Takes the body of a Query or a Parse, in pieces of any size. A zero byte ends each of its texts.
    pub fn scan(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            let pair = [std::mem::replace(&mut self.previous, byte), byte];
            let is_letter = byte.is_ascii_alphanumeric() || byte == b'_';
            if is_letter && !self.is_within_statement && self.word_bytes < WORD_BYTES {
                self.word[self.word_bytes] = byte.to_ascii_lowercase();
                self.word_bytes += 1;
                continue;
            }
            self.found |=
                std::mem::take(&mut self.word_bytes) == WORD_BYTES && !is_letter && WORDS.contains(&self.word);
            self.line_has_dashes |= pair == *b"--";
            let may_end_comment =
                pair == *b"*/" || b"\r\n".contains(&byte) && std::mem::take(&mut self.line_has_dashes);
            if may_end_comment || b";\0".contains(&byte) {
                self.is_within_statement = false;
            } else if byte.is_ascii_graphic() {
                self.is_within_statement = true;
            }
        }
    }

    pub fn has_found(&self) -> bool {
        self.found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(text: &str, piece_bytes: usize) -> bool {
        let mut scanner = BeginScanner::default();
        [text.as_bytes(), b"\0"].concat().chunks(piece_bytes).for_each(|piece| scanner.scan(piece));
        scanner.has_found()
    }

    #[test]
    fn it_finds_every_begin_that_the_parser_would() {
        let parts = ["BeGiN", "start", "x", ";", " ", "\n", "--", "/*", "*/", "'"];
        for number in 0..parts.len().pow(6) {
            let text: String = (0..6).map(|place| parts[number / parts.len().pow(place) % parts.len()]).collect();
            assert!(finds(&text, 1 + number % 7) || !sql::has_begin(&text), "{text:?}");
        }
    }

    #[test]
    fn names_and_prose_are_not_taken_for_one() {
        for text in ["SELECT\nstart, begin FROM t", "VALUES ('to begin with; starting late')", "beginner; start_at"] {
            assert!(!finds(text, 3), "{text}");
        }
    }
}
