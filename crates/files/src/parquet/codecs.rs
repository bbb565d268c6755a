//! Decompresses a page to the size that its header gives, and no further.
//!
//! The library would expand gzip, Brotli and a frame of LZ4 to their end, and would keep a context of Zstandard for each column.

use std::{cell::RefCell, io::Read};

use anyhow::{Result, bail};
use parquet::basic::Compression;

/// A frame of LZ4 may have blocks of 4 MiB, and its decoder holds three.
const LZ4_FRAME_BYTES: usize = 12 << 20;

thread_local! {
    static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// Whether `decompress` is to be used for it. The library keeps to the header's size in the others.
pub fn is_ours(codec: Compression) -> bool {
    matches!(codec, Compression::GZIP(_) | Compression::BROTLI(_) | Compression::ZSTD(_) | Compression::LZ4)
}

/// `out` is empty, and has room for `bytes`. A damaged page may give another number of them.
pub fn decompress(codec: Compression, packed: &[u8], bytes: usize, out: &mut Vec<u8>) -> Result<()> {
    let mut read = |reader: &mut dyn Read| reader.take(bytes as u64 + 1).read_to_end(out).map(drop);
    match (codec, packed) {
        _ if bytes == 0 => {}
        (Compression::GZIP(_), _) => read(&mut flate2::bufread::MultiGzDecoder::new(packed))?,
        (Compression::BROTLI(_), [0x11, ..]) => bail!("a page asks for a larger window than Brotli's standard has"),
        (Compression::BROTLI(_), [first, ..]) => {
            // The decoder may fill its whole window before it gives the first byte.
            memory::check_room(usize::from(first & 1) << (17 + (first >> 1 & 7)))?;
            read(&mut brotli::Decompressor::new(packed, 4 << 10))?
        }
        // Writers have put three formats under this name.
        (Compression::LZ4, [0x04, 0x22, 0x4d, 0x18, ..]) => {
            memory::check_room(LZ4_FRAME_BYTES)?;
            read(&mut lz4_flex::frame::FrameDecoder::new(packed))?
        }
        (Compression::LZ4, _) => {
            out.resize(bytes, 0);
            if hadoop_blocks(packed, out).is_none() {
                let found_bytes = lz4_flex::block::decompress_into(packed, out)?;
                out.truncate(found_bytes);
            }
        }
        _ => _ = ZSTD.with_borrow_mut(|context| context.decompress_to_buffer(packed, out))?,
    }
    Ok(())
}

/// Blocks of LZ4, each after its two sizes. None unless they fill `out`.
fn hadoop_blocks(mut packed: &[u8], mut out: &mut [u8]) -> Option<()> {
    while !packed.is_empty() {
        let mut size = || Some(u32::from_be_bytes(packed.split_off(..4)?.try_into().ok()?) as usize);
        let (bytes, packed_bytes) = (size()?, size()?);
        let found = lz4_flex::block::decompress_into(packed.split_off(..packed_bytes)?, out.split_off_mut(..bytes)?);
        found.ok().filter(|&found_bytes| found_bytes == bytes)?;
    }
    out.is_empty().then_some(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn each_format_of_lz4_is_read_and_none_beyond_its_stated_size() {
        let plain = vec![7; 1 << 20];
        let (block, mut frame) = (lz4_flex::block::compress(&plain), lz4_flex::frame::FrameEncoder::new(Vec::new()));
        frame.write_all(&plain).unwrap();
        let sizes = [plain.len(), block.len()].map(|bytes| (bytes as u32).to_be_bytes());
        for packed in [[sizes.as_flattened(), &block].concat(), frame.finish().unwrap(), block] {
            let (mut whole, mut part) = (Vec::new(), Vec::new());
            decompress(Compression::LZ4, &packed, plain.len(), &mut whole).unwrap();
            assert!(whole == plain);
            let outcome = decompress(Compression::LZ4, &packed, 100, &mut part);
            assert!(outcome.is_err() || part.len() == 101);
        }
    }
}
