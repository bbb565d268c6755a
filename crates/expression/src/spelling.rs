//! The spellings of the parts of an array or a `jsonb`, such as the trailing zeros of its numbers.
//!
//! They may not take part in comparisons or in the key hash. So they follow the value's key, in a *trailer* that consists
//! of ones and twos, which `Physical::KeyedBytes` leaves out. It has each part's spelling in turn, after its length. Empty
//! spellings at its end are left out, so most values have no trailer.

#[derive(Default)]
pub struct Trailer {
    bytes: Vec<u8>,
    /// The empty spellings since the last other one.
    unwritten: usize,
}

impl Trailer {
    #[inline]
    pub fn push(&mut self, spelling: &[u8]) {
        if spelling.is_empty() {
            self.unwritten += 1;
            return;
        }
        (0..std::mem::take(&mut self.unwritten)).for_each(|_| write_number(0, &mut self.bytes));
        write_number(spelling.len() as u32, &mut self.bytes);
        self.bytes.extend_from_slice(spelling);
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Leaves it empty.
    #[inline]
    pub fn move_to(&mut self, out: &mut Vec<u8>) {
        self.unwritten = 0;
        if !self.bytes.is_empty() {
            out.append(&mut self.bytes);
        }
    }
}

/// A value's key, and what follows that.
#[inline]
pub fn split(value: &[u8]) -> (&[u8], &[u8]) {
    value.split_at(model::long_numeric::key(value).len())
}

/// Takes the next part's spelling from a trailer.
#[inline]
pub fn next<'a>(trailer: &mut &'a [u8]) -> &'a [u8] {
    if trailer.is_empty() {
        return &[];
    }
    let length = read_number(trailer) as usize;
    trailer.split_off(..length).unwrap_or_default()
}

/// Elias's gamma code of the number plus one, with a byte for each bit.
pub fn write_number(number: u32, out: &mut Vec<u8>) {
    let code = u64::from(number) + 1;
    out.resize(out.len() + code.ilog2() as usize, 2);
    out.push(1);
    out.extend((0..code.ilog2()).rev().map(|bit| 1 + (code >> bit & 1) as u8));
}

/// Zero if there are no bytes.
pub fn read_number(bytes: &mut &[u8]) -> u32 {
    let width = bytes.iter().take_while(|&&byte| byte == 2).count();
    let code = bytes.split_off(..2 * width + 1).unwrap_or_default();
    (code.iter().skip(width + 1).fold(1_u64, |code, &bit| code << 1 | u64::from(bit == 2)) - 1) as u32
}
