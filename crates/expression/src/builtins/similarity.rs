//! `hashtext`, and the functions of PostgreSQL's extension fuzzystrmatch that measure how alike two texts are.

use model::Result;

use super::{Builtin, fallible, kinds::*, total};

/// PostgreSQL's limit, which also bounds the work for one row.
const MOST_CHARACTERS: usize = 255;

#[rustfmt::skip]
pub const ALL: &[Builtin] = &[
    total!("hashtext", (text: Text) -> Int, lookup3(text.as_bytes()) as i32),
    fallible!("levenshtein", (from: Text, to: Text) -> Int, levenshtein(from, to, [1; 3])?),
    fallible!("levenshtein", (from: Text, to: Text, insert: Int, delete: Int, replace: Int) -> Int,
        levenshtein(from, to, [insert, delete, replace])?),
];

/// The hash function lookup3, with the start and the tail that give PostgreSQL's values on a little-endian machine.
fn lookup3(bytes: &[u8]) -> u32 {
    let mut state = [0x9e37_79b9_u32.wrapping_add(bytes.len() as u32).wrapping_add(3_923_095); 3];
    let absorb = |state: &mut [u32; 3], block: &[u8; 12]| {
        for (word, &bytes) in state.iter_mut().zip(block.as_chunks().0) {
            *word = word.wrapping_add(u32::from_le_bytes(bytes));
        }
    };
    let (blocks, rest) = bytes.as_chunks();
    for block in blocks {
        absorb(&mut state, block);
        for (step, bits) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [own, next, last] = [0, 1, 2].map(|ahead| (step + ahead) % 3);
            state[own] = state[own].wrapping_sub(state[last]) ^ state[last].rotate_left(bits);
            state[last] = state[last].wrapping_add(state[next]);
        }
    }
    // The lowest byte of the third word stays free.
    let mut tail = [0; 12];
    rest.iter().enumerate().for_each(|(at, &byte)| tail[at + at / 8] = byte);
    absorb(&mut state, &tail);
    for (step, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, other) = ((step + 2) % 3, state[(step + 1) % 3]);
        state[own] = (state[own] ^ other).wrapping_sub(other.rotate_left(bits));
    }
    state[2]
}

/// The least cost of the edits that make `to` of `from`.
fn levenshtein(from: &str, to: &str, costs: [i32; 3]) -> Result<i32> {
    memory::check()?;
    let [insert, delete, replace] = costs.map(i64::from);
    let [from_length, to_length] = [from, to].map(|text| text.chars().count());
    let distance = if from_length == 0 || to_length == 0 {
        to_length as i64 * insert + from_length as i64 * delete
    } else if from_length.max(to_length) > MOST_CHARACTERS {
        return Err(invalid(format!("levenshtein argument exceeds maximum length of {MOST_CHARACTERS} characters")));
    } else {
        // From each start of `from`, to the start of `to` that has been seen.
        let mut distances = Vec::from_iter((0..=from_length as i64).map(|length| length * delete));
        for wanted in to.chars() {
            let mut diagonal = distances[0];
            distances[0] += insert;
            for (at, own) in from.chars().enumerate() {
                let replaced = diagonal + if own == wanted { 0 } else { replace };
                diagonal = distances[at + 1];
                distances[at + 1] = replaced.min(diagonal + insert).min(distances[at] + delete);
            }
        }
        distances[from_length]
    };
    distance.try_into().map_err(|_| crate::run::Fault::Overflow.error(model::Type::Integer))
}
