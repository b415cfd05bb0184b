//! Decodes bytes that a text spells out in rows, whatever separates the rows: base64, base32,
//! base85, hexadecimal, dumps, lists of decimal numbers, and escape sequences.
//!
//! Each result is a guess, since other text can look the same.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use data_encoding::{BASE32_NOPAD, BASE64_NOPAD, Encoding};
use regex::bytes::{Captures, Match, Regex};

use super::base64_runs::{IS_DIGIT, add_bytes};
use super::secrets::consists_of_words;
use super::{base85, dumps};

/// The length of the shortest key.
pub(super) const MIN_KEY_BYTES: usize = 48;
/// The most text between two rows of one value.
pub(super) const MAX_SEPARATOR_BYTES: usize = 256;
/// The fewest digits in each line of base64 or base32 but the first and the last.
const MIN_LINE_WIDTH: usize = 16;
/// A longer sequence of rows is decoded in parts.
const MAX_BUFFER_BYTES: usize = 32 << 20;
/// A value that continues has a row in so many bytes at the end of the buffer.
const TAIL_BYTES: usize = 4 * MAX_SEPARATOR_BYTES;

/// An offset and up to 16 bytes. Unlike [`dumps`], it needs no consistent offsets, and ignores the rest of the line.
static OFFSET_ROW: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?m-u)^H{6,16}:?(?:(?: {1,2}HH\b){1,16}|(?: HHHH\b){1,8}(?: HH\b)?)";
    Regex::new(&pattern.replace('H', "[0-9A-Fa-f]")).expect("the pattern is valid")
});
/// A row of hexadecimal bytes, or one of decimal bytes.
static NUMBER_ROW: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u)
        \b(?:(?:0[xX])?HH[\s,:]*){8,}
        | \b(?:[0-9]{1,3}\s*,\s*){8,}[0-9]{0,3}";
    Regex::new(&pattern.replace('H', "[0-9A-Fa-f]")).expect("the pattern is valid")
});
const NUMERIC_ESCAPE_PATTERN: &str = r"(?:\\x|\\u00|%)([0-9A-Fa-f]{2})|&#([0-9]{2,3});";
static NUMERIC_ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(NUMERIC_ESCAPE_PATTERN).expect("the pattern is valid"));

/// Decoded bytes, with the indexes at which another value may start.
#[derive(Default)]
pub(super) struct Transcription {
    pub(super) bytes: Vec<u8>,
    pub(super) value_starts: Vec<usize>,
}

/// Keeps the text of a stream until no value continues at its end.
#[derive(Default)]
pub(super) struct TranscriptionCollector(Vec<u8>);

impl TranscriptionCollector {
    /// Returns the text that is ready for [`decode_text`].
    pub(super) fn push_text(&mut self, text: &[u8]) -> Vec<u8> {
        self.0.extend_from_slice(text);
        let tail_start = self.0.len().saturating_sub(TAIL_BYTES);
        if self.0.len() < MAX_BUFFER_BYTES && has_row(&self.0[tail_start..]) {
            return Vec::new();
        }
        let tail = self.0[tail_start..].to_vec();
        std::mem::replace(&mut self.0, tail)
    }

    pub(super) fn finish(self) -> Vec<u8> {
        self.0
    }
}

fn has_row(text: &[u8]) -> bool {
    let ranges = list_number_ranges(text);
    find_long_words(text, is_digit).next().is_some()
        || [&NUMBER_ROW, &OFFSET_ROW]
            .iter()
            .any(|pattern| find_number_rows(pattern, text, &ranges).next().is_some())
        || NUMERIC_ESCAPE.is_match(text)
        || dumps::has_line(text)
        || base85::has_line(text)
}

pub(super) fn decode_text(text: &[u8]) -> impl Iterator<Item = Transcription> {
    // This skips binary data quickly.
    let is_text = |block: &[u8]| block.iter().all(|byte| (b'\t'..=b'~').contains(byte));
    let has_text = text.len() >= MIN_KEY_BYTES && text.chunks_exact(MIN_LINE_WIDTH).any(is_text);
    let text = if has_text { text } else { &[] };
    let number_ranges = list_number_ranges(text);
    // `od -t x1z` prints each row again as characters.
    let number_rows = find_number_rows(&NUMBER_ROW, text, &number_ranges).filter(|row| {
        !text[..row.start()].ends_with(b"  >") || !text[row.end()..].starts_with(b"<")
    });
    let mut transcriptions =
        join_rows(number_rows.map(|row| (row.range(), decode_numbers(row.as_bytes()))));
    let offset_rows = find_number_rows(&OFFSET_ROW, text, &number_ranges).map(|row| {
        let digits = row
            .as_bytes()
            .iter()
            .take_while(|byte| byte.is_ascii_hexdigit());
        (
            row.range(),
            decode_numbers(&row.as_bytes()[digits.count()..]),
        )
    });
    transcriptions.extend(join_rows(offset_rows));
    let [literals, lines] = [true, false]
        .map(|splits_literals| Vec::from_iter(find_escaped_rows(text, splits_literals)));
    if lines != literals {
        transcriptions.extend(join_rows(lines.into_iter()));
    }
    transcriptions.extend(join_rows(literals.into_iter()));
    for lines in list_columns(find_long_words(text, is_digit)) {
        transcriptions.extend(decode_column(text, &lines));
    }
    transcriptions.extend(dumps::decode_text(text, &number_ranges));
    let transcriptions = transcriptions.into_iter().chain(base85::decode_text(text));
    transcriptions.filter(|transcription| transcription.bytes.len() >= MIN_KEY_BYTES)
}

/// Concatenates the bytes of adjacent `rows`, each with its range in the text.
fn join_rows(rows: impl Iterator<Item = (Range<usize>, Vec<u8>)>) -> Vec<Transcription> {
    let mut transcriptions = vec![Transcription::default()];
    let mut previous_end = 0;
    let mut previous_length = 0;
    for (range, bytes) in rows {
        if range.start > previous_end + MAX_SEPARATOR_BYTES {
            transcriptions.push(Transcription::default());
        }
        let transcription = transcriptions.last_mut().expect("the list is not empty");
        if bytes.len() != previous_length || bytes.len() >= MIN_KEY_BYTES {
            transcription.value_starts.push(transcription.bytes.len());
        }
        previous_end = range.end;
        previous_length = bytes.len();
        transcription.bytes.extend(bytes);
    }
    transcriptions
}

fn parse_byte(digits: &[u8], radix: u32) -> Option<u8> {
    u8::from_str_radix(str::from_utf8(digits).ok()?, radix).ok()
}

pub(super) fn split_words(row: &[u8]) -> impl Iterator<Item = &[u8]> {
    let words = row.split(|byte| !byte.is_ascii_alphanumeric());
    words.filter(|word| !word.is_empty())
}

/// `row` is a match of [`NUMBER_ROW`], or one of [`OFFSET_ROW`] without its offset.
fn decode_numbers(row: &[u8]) -> Vec<u8> {
    if row.contains(&b',')
        && let Some(bytes) = split_words(row).map(|word| parse_byte(word, 10)).collect()
    {
        return bytes;
    }
    let pairs = split_words(row).flat_map(|word| word.chunks_exact(2));
    pairs.filter_map(|pair| parse_byte(pair, 16)).collect()
}

/// Returns each string literal, or else each line, that has a numeric escape sequence, without its escapes.
/// Without `splits_literals`, a line has one literal between its outermost quotes, so its data may have quotes.
fn find_escaped_rows(
    text: &[u8],
    splits_literals: bool,
) -> impl Iterator<Item = (Range<usize>, Vec<u8>)> {
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(&format!(r"(?-u){NUMERIC_ESCAPE_PATTERN}|\\(.)")).expect("the pattern is valid")
    });
    static STRING_LITERAL: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?-u)"(?:[^"\\]|\\.)*"?|'(?:[^'\\]|\\.)*'?"#).expect("the pattern is valid")
    });
    let decode_escape = |captures: &Captures| match [1, 2, 3].map(|index| captures.get(index)) {
        [Some(digits), ..] => Vec::from_iter(parse_byte(digits.as_bytes(), 16)),
        [_, Some(digits), _] => Vec::from_iter(parse_byte(digits.as_bytes(), 10)),
        _ => match captures[3][0] {
            b'n' => vec![b'\n'],
            b'r' => vec![b'\r'],
            b't' => vec![b'\t'],
            byte => vec![byte],
        },
    };
    let mut start = 0;
    let mut line_end = 0;
    std::iter::from_fn(move || {
        let index = NUMERIC_ESCAPE.find_at(text, start)?.start();
        if index >= line_end {
            let is_boundary = |byte: &u8| !(b' '..=b'~').contains(byte);
            let line_start = text[..index].iter().rposition(is_boundary);
            start = line_start.map_or(0, |index| index + 1);
            let length = text[index..].iter().position(is_boundary);
            line_end = length.map_or(text.len(), |length| index + length);
        }
        let literals = STRING_LITERAL.find_iter(&text[start..line_end]);
        let literal = literals
            .map(|literal| start + literal.start()..start + literal.end())
            .find(|literal| literal.end > index)
            .filter(|literal| literal.start < index);
        let range = match literal {
            _ if !splits_literals => {
                let line_start = std::mem::replace(&mut start, line_end);
                let offset = memchr::memchr2(b'"', b'\'', &text[line_start..index]);
                offset.map_or(line_start..line_end, |offset| {
                    let length = memchr::memrchr(text[line_start + offset], &text[index..line_end]);
                    line_start + offset + 1..length.map_or(line_end, |length| index + length)
                })
            }
            Some(literal) => {
                start = literal.end;
                let is_closed = text[literal.end - 1] == text[literal.start];
                literal.start + 1..literal.end - usize::from(is_closed)
            }
            None => std::mem::replace(&mut start, line_end)..line_end,
        };
        let row = &text[range.clone()];
        // In a bytes literal, `%41` is three bytes.
        let is_bytes_literal = splits_literals && memchr::memmem::find(row, br"\x").is_some();
        let bytes = ESCAPE.replace_all(row, |captures: &Captures| {
            if is_bytes_literal && captures[0][0] != b'\\' {
                return captures[0].to_vec();
            }
            decode_escape(captures)
        });
        Some((range, bytes.into_owned()))
    })
}

fn is_digit(byte: u8) -> bool {
    IS_DIGIT[usize::from(byte)]
}

fn is_number_byte(byte: u8) -> bool {
    const IS_NUMBER_BYTE: [bool; 256] =
        add_bytes([false; 256], b"0123456789ABCDEFabcdefxX,: \t\r\n");
    IS_NUMBER_BYTE[usize::from(byte)]
}

/// Returns the longest range around `index` whose bytes satisfy `is_member`.
fn find_word(text: &[u8], index: usize, is_member: impl Fn(u8) -> bool) -> Range<usize> {
    let preceding = text[..index].iter().rev();
    let following = text[index..].iter();
    index - preceding.take_while(|byte| is_member(**byte)).count()
        ..index + following.take_while(|byte| is_member(**byte)).count()
}

/// Returns the ranges of at least [`MIN_LINE_WIDTH`] bytes that satisfy `is_member`. It reads few of the other bytes.
pub(super) fn find_long_words(
    text: &[u8],
    is_member: impl Fn(u8) -> bool,
) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        while let Some(index) = text
            .get(start..start + MIN_LINE_WIDTH)?
            .iter()
            .rposition(|byte| !is_member(*byte))
        {
            start += index + 1;
        }
        let word = find_word(text, start, &is_member);
        start = word.end;
        Some(word)
    })
}

/// Returns the ranges that may have rows of numbers, whose patterns are too slow for the whole text.
fn list_number_ranges(text: &[u8]) -> Vec<Range<usize>> {
    let ranges = find_long_words(text, is_number_byte);
    Vec::from_iter(ranges.filter(|range| text[range.clone()].trim_ascii().len() > 8))
}

fn find_number_rows<'a>(
    pattern: &Regex,
    text: &'a [u8],
    ranges: &[Range<usize>],
) -> impl Iterator<Item = Match<'a>> {
    ranges.iter().cloned().flat_map(move |mut range| {
        let text = &text[..text.len().min(range.end + 1)];
        std::iter::from_fn(move || {
            pattern
                .find_at(text, range.start)
                .inspect(|row| range.start = row.end())
        })
    })
}

/// Returns the sequences of `words` that have one width, and at most a separator between them.
pub(super) fn list_columns(words: impl Iterator<Item = Range<usize>>) -> Vec<Vec<Range<usize>>> {
    let mut columns = Vec::new();
    let mut open_columns = BTreeMap::<usize, Vec<Range<usize>>>::new();
    let has_key_length =
        |lines: &[Range<usize>]| (lines.len() + 1) * lines[0].len() > MIN_KEY_BYTES * 4 / 3;
    for word in words {
        let lines = open_columns.entry(word.len()).or_default();
        if lines
            .last()
            .is_some_and(|line| word.start > line.end + MAX_SEPARATOR_BYTES)
        {
            columns.extend(has_key_length(lines).then(|| lines.clone()));
            lines.clear();
        }
        lines.push(word);
    }
    columns.extend(
        open_columns
            .into_values()
            .filter(|lines| has_key_length(lines)),
    );
    columns
}

fn count_equal_bytes<'a>(
    left: impl IntoIterator<Item = &'a u8>,
    right: impl IntoIterator<Item = &'a u8>,
) -> usize {
    let pairs = left.into_iter().zip(right).take(MAX_SEPARATOR_BYTES);
    pairs.take_while(|(left, right)| left == right).count()
}

/// Returns the word at one of `indexes` with the highest positive score, and the first among equals.
fn select_word(
    text: &[u8],
    is_digit: impl Fn(u8) -> bool + Copy,
    indexes: impl DoubleEndedIterator<Item = usize>,
    compute_score: impl Fn(&Range<usize>) -> usize,
) -> Option<&[u8]> {
    let ends_word = |index: &usize| {
        is_digit(text[*index]) && text.get(index + 1).is_none_or(|byte| !is_digit(*byte))
    };
    let words = indexes.rev().filter(ends_word);
    let word = words
        .map(|index| find_word(text, index, is_digit))
        .max_by_key(&compute_score)?;
    (compute_score(&word) > 0).then(|| &text[word])
}

/// Returns the line before `lines` and the line after them, which have another width, and the same text beside them.
pub(super) fn select_outer_lines<'a>(
    text: &'a [u8],
    lines: &[Range<usize>],
    is_digit: impl Fn(u8) -> bool + Copy,
) -> [Option<&'a [u8]>; 2] {
    let first = &lines[0];
    let last = &lines[lines.len() - 1];
    let indexes = first.start.saturating_sub(MAX_SEPARATOR_BYTES)..first.start;
    let first_line = select_word(text, is_digit, indexes.rev(), |word| {
        count_equal_bytes(&text[word.end..], &text[first.end..])
    });
    let indexes = last.end..text.len().min(last.end + MAX_SEPARATOR_BYTES + last.len());
    let last_line = select_word(text, is_digit, indexes, |word| {
        1 + count_equal_bytes(
            text[..word.start].iter().rev(),
            text[..last.start].iter().rev(),
        )
    });
    [first_line, last_line]
}

/// `lines` have one width.
fn decode_column(text: &[u8], lines: &[Range<usize>]) -> Vec<Transcription> {
    // Most identifiers have no decimal digit.
    let has_decimal_digit = |line: &Range<usize>| text[line.clone()].iter().any(u8::is_ascii_digit);
    if !lines.iter().any(has_decimal_digit) {
        return Vec::new();
    }
    let words = Vec::from_iter(lines.iter().map(|line| &text[line.clone()]));
    let first = &lines[0];
    // Digits that every line has at its start or its end may belong to the separator.
    let count_common_digits = |count: fn(&[u8], &[u8]) -> usize| {
        let counts = words.windows(2).map(|pair| count(pair[0], pair[1]));
        counts
            .min()
            .filter(|count| *count < first.len() / 2)
            .unwrap_or(0)
    };
    let prefix = &words[0][..count_common_digits(|left, right| count_equal_bytes(left, right))];
    let suffix_length =
        count_common_digits(|left, right| count_equal_bytes(left.iter().rev(), right.iter().rev()));
    let suffix = &words[0][first.len() - suffix_length..];
    let digits = words.concat();
    let is_base32 = digits
        .iter()
        .all(|digit| matches!(digit, b'A'..=b'Z' | b'2'..=b'7'));
    let has_both_cases =
        digits.iter().any(u8::is_ascii_lowercase) && digits.iter().any(u8::is_ascii_uppercase);
    if !is_base32 && (!has_both_cases || consists_of_words(&digits)) {
        return Vec::new();
    }
    let [first_line, last_line] = select_outer_lines(text, lines, is_digit);
    // `base64_runs` decodes these.
    let is_plain_base64 = !is_base32
        && match lines {
            [line] => last_line.is_none() || text.get(line.end) == Some(&b'='),
            _ => lines
                .windows(2)
                .all(|pair| text[pair[0].end..pair[1].start].trim_ascii().is_empty()),
        };
    let mut affixes = Vec::from_iter((!is_plain_base64).then_some((&[][..], &[][..])));
    affixes.extend((prefix.len() + suffix.len() > 0).then_some((prefix, suffix)));
    let mut transcriptions = Vec::new();
    for (prefix, suffix) in affixes {
        for first_line in [None].into_iter().chain(first_line.map(Some)) {
            let lines = first_line.iter().chain(&words).chain(&last_line);
            let lines = lines.map(|line| line.strip_prefix(prefix).unwrap_or(line));
            let lines = lines.map(|line| line.strip_suffix(suffix).unwrap_or(line));
            let encoding = if is_base32 {
                &BASE32_NOPAD
            } else {
                &BASE64_NOPAD
            };
            transcriptions.push(Transcription {
                bytes: decode_digits(encoding, lines.flatten().copied()),
                value_starts: Vec::new(),
            });
        }
    }
    transcriptions
}

/// Decodes `digits` up to the first invalid one.
fn decode_digits(encoding: &Encoding, digits: impl Iterator<Item = u8>) -> Vec<u8> {
    let mut digits = Vec::from_iter(digits.map(|digit| match digit {
        b'-' => b'+',
        b'_' => b'/',
        digit => digit,
    }));
    // Eight digits are a whole number of bytes in both encodings.
    digits.resize(digits.len().next_multiple_of(8), b'A');
    let mut bytes = vec![0; digits.len() * encoding.bit_width() / 8];
    if let Err(partial) = encoding.decode_mut(&digits, &mut bytes) {
        bytes.truncate(partial.written);
    }
    bytes
}
