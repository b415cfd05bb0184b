//! Decodes the output of `xxd`, `hexdump`, `od` and the like, whatever text surrounds its lines.

use std::ops::Range;
use std::sync::LazyLock;

use regex::bytes::Regex;

use super::transcriptions::{MAX_SEPARATOR_BYTES, MIN_KEY_BYTES, Transcription, split_words};

/// An offset and its data words. In most formats, two spaces separate them from a column of characters.
static DUMP_LINE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u)
        H{4,}(?::|\x20-)?\x20{1,7}
        (?: HH(?:\x20HH){16,}
          | HH(?:(?:\x20{1,2}|-)HH){0,15}                 # hexdump -C, and other gaps between bytes
          | H{4}(?:\x20{4}H{4})+ | H{6}(?:\x20\x20H{6})+  # hexdump -x and -o
          | (?:H{8}\x20)+\x20{2,6}H{2,6}                  # the last line of xxd -e
          | H{2,}(?:[\x20-]H{2,})* )
        (?:[^0-9A-Za-z:]|$)";
    Regex::new(&pattern.replace('H', "[0-9A-Fa-f]")).expect("the pattern is valid")
});

/// How a word represents bytes.
struct WordFormat {
    radix: u32,
    digits_per_byte: usize,
    is_little_endian: bool,
}

impl WordFormat {
    /// Returns the formats whose words can have `width` digits.
    fn list_formats(width: usize) -> impl Iterator<Item = Self> {
        let formats = [
            (width.is_multiple_of(2), 16, 2, false),
            (matches!(width, 4 | 8 | 16), 16, 2, true),
            (matches!(width, 3 | 6), 8, 3, true),
            (width == 8, 2, 8, false),
        ];
        formats
            .into_iter()
            .filter_map(|(has_width, radix, digits_per_byte, is_little_endian)| {
                has_width.then_some(Self {
                    radix,
                    digits_per_byte,
                    is_little_endian,
                })
            })
    }

    /// Decodes `words` up to the first invalid one.
    fn decode_words(&self, words: &[&[u8]]) -> Vec<u8> {
        let mut bytes = Vec::new();
        // `xxd -g 0` prints a line as one word.
        for digits in words.iter().flat_map(|word| word.chunks(16)) {
            let text = str::from_utf8(digits).unwrap_or_default();
            let Ok(number) = u64::from_str_radix(text, self.radix) else {
                break;
            };
            let word = &mut number.to_le_bytes()[..digits.len() / self.digits_per_byte];
            if !self.is_little_endian {
                word.reverse();
            }
            bytes.extend_from_slice(word);
        }
        bytes
    }
}

struct Dump<'a> {
    last_offset: &'a [u8],
    /// The index after its last line.
    end: usize,
    words: Vec<&'a [u8]>,
}

pub(super) fn has_line(text: &[u8]) -> bool {
    DUMP_LINE.is_match(text)
}

/// The offsets of one dump have one width and increase. Each dump has a line in one of `number_ranges`.
pub(super) fn decode_text(text: &[u8], number_ranges: &[Range<usize>]) -> Vec<Transcription> {
    // The offset of OpenSSL's dumps precedes the range.
    let mut parts = number_ranges
        .iter()
        .map(|range| &text[range.start.saturating_sub(8)..range.end]);
    if !parts.any(has_line) {
        return Vec::new();
    }
    let mut dumps = Vec::<Dump>::new();
    for line in DUMP_LINE.find_iter(text) {
        let mut words = split_words(line.as_bytes());
        let offset = words.next().expect("the pattern has an offset");
        // A column of characters may look like a line of another dump.
        let mut recent_dumps = dumps.iter_mut().rev().take(4);
        let dump = recent_dumps.find(|dump| dump.last_offset.len() == offset.len());
        // That column has up to 256 bytes.
        match dump.filter(|dump| {
            dump.last_offset < offset && line.start() <= dump.end + 2 * MAX_SEPARATOR_BYTES
        }) {
            Some(dump) => {
                dump.last_offset = offset;
                dump.end = line.end();
                dump.words.extend(words);
            }
            None => dumps.push(Dump {
                last_offset: offset,
                end: line.end(),
                words: words.collect(),
            }),
        }
    }
    let mut transcriptions = Vec::new();
    for dump in dumps {
        let values = WordFormat::list_formats(dump.words[0].len())
            .map(|format| format.decode_words(&dump.words));
        transcriptions.extend(
            values
                .filter(|bytes| bytes.len() >= MIN_KEY_BYTES)
                .map(|bytes| Transcription {
                    bytes,
                    value_starts: Vec::new(),
                }),
        );
    }
    transcriptions
}
