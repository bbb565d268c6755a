//! A file's bytes as UTF-8.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::{Decoder, DecoderResult};

const READ_BYTES: usize = 128 << 10;
pub const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// What a decoder of Zstandard is expected to keep of the text that it has given.
pub const WINDOW_BYTES: usize = 8 << 20;

/// Whoever gets this error waits for the memory, and opens the file again.
#[derive(Debug)]
pub struct NeedsWindow;

impl std::fmt::Display for NeedsWindow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("its decoder has no memory")
    }
}

/// Such a name only spares the first try.
pub fn is_named_zstandard(name: &str) -> bool {
    [".zst", ".zstd"].iter().any(|end| name.to_lowercase().ends_with(end))
}

/// Undoes gzip or Zstandard, whatever the file is called.
pub fn open(bytes: impl Read + Send + 'static, reading: &super::Reading) -> anyhow::Result<Box<dyn BufRead + Send>> {
    let mut bytes = buffered(bytes);
    let mut text = match bytes.fill_buf()? {
        [0x1f, 0x8b, ..] => buffered(flate2::bufread::MultiGzDecoder::new(bytes)),
        // A frame of data, or a skippable one, such as pzstd puts first.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            anyhow::ensure!(!reading.lacks_window, NeedsWindow);
            let mut decoder = zstd::Decoder::with_buffer(bytes)?;
            // The file says how much memory its decoder takes. Every level up to 19 fits in the least of these.
            decoder.window_log_max((expression::value_limit_bytes().ilog2() + 2).clamp(23, 27))?;
            buffered(decoder)
        }
        _ => bytes,
    };
    if let Some(encoding) = reading.encoding {
        text = buffered(Decoded { bytes: text, decoder: Some(encoding.new_decoder_without_bom_handling()) });
    }
    if text.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        text.consume(BYTE_ORDER_MARK.len());
    }
    Ok(text)
}

fn buffered(bytes: impl Read + Send + 'static) -> Box<dyn BufRead + Send> {
    Box::new(BufReader::with_capacity(READ_BYTES, bytes))
}

/// Fails on bytes that are not of the encoding, where the reader of `encoding_rs_io` would put U+FFFD.
struct Decoded {
    bytes: Box<dyn BufRead + Send>,
    /// None once the file has ended.
    decoder: Option<Decoder>,
}

impl Read for Decoded {
    fn read(&mut self, text: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = &mut self.decoder {
            let bytes = self.bytes.fill_buf()?;
            let is_last = bytes.is_empty();
            let (outcome, read, written) = decoder.decode_to_utf8_without_replacement(bytes, text, is_last);
            self.bytes.consume(read);
            if let DecoderResult::Malformed(..) = outcome {
                return Err(io::Error::other(format!("it is not in {}", decoder.encoding().name())));
            }
            self.decoder.take_if(|_| is_last);
            if written > 0 {
                return Ok(written);
            }
        }
        Ok(0)
    }
}
