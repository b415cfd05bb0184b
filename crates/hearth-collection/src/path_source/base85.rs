//! Decodes Ascii85, Z85, and the base85 of RFC 1924, which Python and Git's binary patches use.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use regex::bytes::Regex;

use super::transcriptions::{Transcription, find_long_words, list_columns, select_outer_lines};

const GROUP_DIGITS: usize = 5;
/// The shortest key has this many digits.
const WINDOW_DIGITS: usize = 60;
/// A label such as `KEY=` may consist of digits, so a value may start in any of this many bytes.
const MAX_LABEL_BYTES: usize = 64;
/// A longer line is a whole value, unless another line has its width.
const MAX_LINE_WIDTH: usize = 1024;
/// A line of Git's binary patches has a letter for its length, and at most 13 groups.
const MAX_GIT_LINE_WIDTH: usize = 66;
const NO_DIGIT: u8 = u8::MAX;
/// The value of Ascii85's `z`, which abbreviates a group of zeros.
const ZERO_GROUP: u8 = 85;

static ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"\\([\\"'])"#).expect("the pattern is valid"));

/// The value of each byte.
struct Alphabet([u8; 256]);

static ALPHABETS: [Alphabet; 3] = [
    Alphabet::new(
        b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    ),
    Alphabet::new(
        b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
    ),
    Alphabet::new(
        b"!\"#$%&'()*+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[\\]^_`abcdefghijklmnopqrstuz",
    ),
];

impl Alphabet {
    const fn new(digits: &[u8]) -> Self {
        let mut values = [NO_DIGIT; 256];
        let mut index = 0;
        while index < digits.len() {
            values[digits[index] as usize] = index as u8;
            index += 1;
        }
        Self(values)
    }

    fn is_digit(&self, byte: u8) -> bool {
        self.0[usize::from(byte)] != NO_DIGIT
    }

    fn list_values<'a>(&self, lines: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut values = Vec::new();
        for digit in lines.flatten() {
            match self.0[usize::from(*digit)] {
                ZERO_GROUP => values.extend([0; GROUP_DIGITS]),
                value => values.push(value),
            }
        }
        values
    }

    /// `lines` have one width.
    fn decode_column(&self, text: &[u8], lines: &[Range<usize>]) -> Vec<Transcription> {
        let words = || lines.iter().map(|line| &text[line.clone()]);
        let digits = concatenate_words(text, lines);
        // This test is cheaper than the search for the outer lines.
        if !has_random_window(&digits, digits.len().min(WINDOW_DIGITS)) {
            return Vec::new();
        }
        let width = lines[0].len();
        // The `>` of Ascii85's terminator `~>` is no line.
        let end = lines[lines.len() - 1].end;
        let mut following_bytes = text[end..].iter().take(MAX_LINE_WIDTH);
        let length = following_bytes.position(|byte| *byte == b'~' && !self.is_digit(*byte));
        let text = length.map_or(text, |length| &text[..end + length]);
        let [first_line, last_line] = select_outer_lines(text, lines, |byte| self.is_digit(byte));
        let all_lines = [
            first_line.unwrap_or_default(),
            &digits,
            last_line.unwrap_or_default(),
        ];
        if digits.len() < WINDOW_DIGITS && !has_random_window(&all_lines.concat(), WINDOW_DIGITS) {
            return Vec::new();
        }
        let mut candidates = Vec::new();
        if lines.len() == 1 {
            candidates.push(self.list_values(words()));
            // Ascii85 has quotes and the backslash, which a string literal escapes.
            if let Cow::Owned(digits) = ESCAPE.replace_all(&digits, b"$1") {
                candidates.push(self.list_values([&digits[..]].into_iter()));
            }
        }
        if lines.len() > 1 || width <= MAX_LINE_WIDTH && first_line.or(last_line).is_some() {
            candidates.push(self.list_values(all_lines.into_iter()));
        }
        let mut transcriptions = Vec::new();
        for values in candidates {
            let label_bytes = first_line.map_or(0, <[u8]>::len) + MAX_LABEL_BYTES;
            transcriptions.extend((0..GROUP_DIGITS).map(|start| {
                let bytes = decode_groups(&values[start..]);
                let value_starts = (0..bytes.len().min(label_bytes)).step_by(4).collect();
                Transcription {
                    bytes,
                    value_starts,
                }
            }));
        }
        // A zlib stream is recognized only at the start of a transcription.
        let is_git_patch = width <= MAX_GIT_LINE_WIDTH && width % GROUP_DIGITS == 1;
        for start in 0..=usize::from(is_git_patch) {
            let values = self.list_values(words().chain(last_line).map(|line| &line[start..]));
            transcriptions.push(Transcription {
                bytes: decode_groups(&values),
                value_starts: Vec::new(),
            });
        }
        transcriptions
    }
}

/// A group that overflows is other text, and wraps around.
fn decode_groups(values: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(values.len());
    for group in values.chunks(GROUP_DIGITS) {
        let padded_group = group.iter().chain(&[84; GROUP_DIGITS]).take(GROUP_DIGITS);
        let number = padded_group.fold(0u64, |number, value| number * 85 + u64::from(*value));
        bytes.extend_from_slice(&(number as u32).to_be_bytes()[..group.len() - 1]);
    }
    bytes
}

/// Whether `length` consecutive `digits` are as varied as the encoding of a key, which has 43 distinct
/// digits in 60 on average. Source code has fewer, and base64 lacks the punctuation.
fn has_random_window(digits: &[u8], length: usize) -> bool {
    const fn create_mask(digits: &[u8]) -> u128 {
        match digits {
            [digit, rest @ ..] => 1 << *digit | create_mask(rest),
            [] => 0,
        }
    }
    const UPPERCASE_LETTERS: u128 = create_mask(b"ABCDEFGHIJKLMNOPQRSTUVWXYZ");
    const PUNCTUATION: u128 = create_mask(b"!\"#$%&'()*,.:;<>?@[\\]^`{|}~");
    let has_varied_digits = |window: &[u8]| {
        let mask = window.iter().fold(0u128, |mask, digit| mask | 1 << digit);
        mask.count_ones() as usize >= length / 2
            && (mask & UPPERCASE_LETTERS).count_ones() as usize >= length / 15
            && (mask & PUNCTUATION).count_ones() as usize >= length / 30
    };
    // The top bits tell lowercase letters, uppercase letters and the rest apart. They differ in 2 of 3 random pairs.
    let has_short_runs = |window: &[u8]| {
        let pairs = window.iter().zip(&window[1..]);
        pairs
            .map(|(left, right)| u8::from(left ^ right >= 32))
            .sum::<u8>() as usize
            >= length / 3
    };
    let mut windows = digits.windows(length).step_by(length / 4);
    windows.any(|window| has_short_runs(window) && has_varied_digits(window))
}

fn find_graphic_words(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    find_long_words(text, |byte| byte.is_ascii_graphic())
}

fn concatenate_words(text: &[u8], words: &[Range<usize>]) -> Vec<u8> {
    Vec::from_iter(words.iter().map(|word| &text[word.clone()])).concat()
}

pub(super) fn has_line(text: &[u8]) -> bool {
    let words = Vec::from_iter(find_graphic_words(text));
    has_random_window(&concatenate_words(text, &words), WINDOW_DIGITS)
}

/// Decodes one column at a time, because each has up to 17 transcriptions.
pub(super) fn decode_text(text: &[u8]) -> impl Iterator<Item = Transcription> {
    // One pass for all alphabets discards most text. A key fills a window of this length at any index.
    let mut columns = list_columns(find_graphic_words(text));
    columns.retain(|words| {
        let digits = concatenate_words(text, words);
        has_random_window(&digits, digits.len().min(WINDOW_DIGITS * 3 / 4))
    });
    let mut graphic_words = columns.concat();
    graphic_words.sort_unstable_by_key(|word| word.start);
    ALPHABETS.iter().flat_map(move |alphabet| {
        let words = graphic_words.iter().flat_map(|range| {
            find_long_words(&text[range.clone()], |byte| alphabet.is_digit(byte))
                // The text of another alphabet splits into short words.
                .filter(|word| word.len() >= WINDOW_DIGITS.min(range.len() / 2))
                .map(|word| range.start + word.start..range.start + word.end)
        });
        let columns = list_columns(words).into_iter();
        columns.flat_map(|lines| alphabet.decode_column(text, &lines))
    })
}
