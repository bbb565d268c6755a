use std::ops::Range;

/// The first 15 bytes of a string and its length, as a number. Comparing or hashing it takes no call and no branch.
///
/// If two differ, their strings are in the same order. If they are equal and `is_whole`, so are their strings.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix(u128);

const BYTES: usize = 15;

/// For each length, the bits of the bytes that such a string has.
const MASKS: [u128; BYTES + 2] = {
    let (mut masks, mut length) = ([!0xff; BYTES + 2], 0);
    while length < BYTES {
        masks[length] = !(u128::MAX >> (8 * length));
        length += 1;
    }
    masks
};

impl Prefix {
    /// Of the string at `span` in `bytes`.
    #[inline]
    pub fn of(bytes: &[u8], span: Range<usize>) -> Self {
        let (rest, length) = (&bytes[span.start..], span.len().min(BYTES + 1));
        let first = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        Self(u128::from_be_bytes(first) & MASKS[length] | length as u128)
    }

    #[inline]
    pub fn is_whole(self) -> bool {
        usize::from(self.0 as u8) <= BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_are_in_the_order_of_their_strings_whatever_follows_those() {
        let with_last = |length: usize| [0, 1, 0xff].map(|last| [vec![0; length], vec![last]].concat());
        let strings = Vec::from_iter((0..19).flat_map(with_last).chain([Vec::new()]));
        for (one, other) in strings.iter().flat_map(|one| strings.iter().map(move |other| (one, other))) {
            let both = [&one[..], other].concat();
            let (first, second) = (Prefix::of(&both, 0..one.len()), Prefix::of(&both, one.len()..both.len()));
            assert_eq!(first.is_whole(), one.len() <= BYTES);
            if first != second || first.is_whole() {
                assert_eq!(first.cmp(&second), one.cmp(other), "{one:?} and {other:?}");
            }
        }
    }
}
