//! pgwire panics on a message that is shorter than its fields claim, and ignores what follows them: a statement with a
//! zero byte in it would run as far as that byte. So we measure the fields first.

use bytes::Buf;

/// Whether the message ends exactly where its fields do.
pub fn is_whole(kind: u8, mut body: &[u8]) -> bool {
    let body = &mut body;
    let mut measure = || match kind {
        b'P' => skip_texts(body, 2).and_then(|()| skip_list(body, 4)),
        b'B' => {
            skip_texts(body, 2)?;
            skip_list(body, 2)?;
            for _ in 0..body.try_get_u16().ok()? {
                // A negative length is NULL.
                let bytes = body.try_get_i32().ok()?.max(0);
                skip(body, bytes as usize)?;
            }
            skip_list(body, 2)
        }
        b'E' => skip_texts(body, 1).and_then(|()| skip(body, 4)),
        b'D' | b'C' => skip(body, 1).and_then(|()| skip_texts(body, 1)),
        b'Q' | b'f' => skip_texts(body, 1),
        b'S' | b'H' | b'X' | b'c' => Some(()),
        _ => skip(body, body.len()),
    };
    measure().is_some() && body.is_empty()
}

/// The same for what follows the version in a startup message: pairs of a name and a value, and then an empty name.
pub fn are_parameters_whole(mut body: &[u8]) -> bool {
    while body.first().is_some_and(|&byte| byte != 0) {
        if skip_texts(&mut body, 2).is_none() {
            return false;
        }
    }
    body == [0]
}

fn skip_texts(body: &mut &[u8], count: usize) -> Option<()> {
    (0..count).try_for_each(|_| skip(body, memchr::memchr(0, body)? + 1))
}

fn skip_list(body: &mut &[u8], item_bytes: usize) -> Option<()> {
    let count = usize::from(body.try_get_u16().ok()?);
    skip(body, count * item_bytes)
}

fn skip(body: &mut &[u8], bytes: usize) -> Option<()> {
    body.split_off(..bytes).map(drop)
}
