//! Collects the runs of base64 in a text, whatever their length and the width of their lines.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use tempfile::SpooledTempFile;

use super::input::CHUNK_BYTES;
use super::search::MAX_SPOOL_MEMORY_BYTES;

/// The shortest key has this many digits.
const MIN_RUN_LENGTH: u64 = 64;
/// After this many digits a space is a line break, as in `echo $(base64 FILE)`, and any punctuation
/// may surround a line break.
const MIN_FOLDED_LINE_LENGTH: u64 = 40;
/// Each line of a segment but the last has this many digits.
const MIN_SEGMENT_LINE_LENGTH: u64 = 60;
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    NO_PAD.with_decode_allow_trailing_bits(true),
);
/// The digits of both alphabets of RFC 4648.
pub(super) const IS_DIGIT: [bool; 256] = create_byte_set(b"+/-_");
const IS_DIGIT_OR_SEPARATOR: [bool; 256] = create_byte_set(b"+/-_\\\n\r \t\"'#*>");

/// The result has the letters, the decimal digits and `others`.
const fn create_byte_set(others: &[u8]) -> [bool; 256] {
    let mut table = [false; 256];
    let mut byte = 0u8;
    while byte < 128 {
        table[byte as usize] = byte.is_ascii_alphanumeric();
        byte += 1;
    }
    add_bytes(table, others)
}

pub(super) const fn add_bytes(mut table: [bool; 256], mut bytes: &[u8]) -> [bool; 256] {
    while let [byte, rest @ ..] = bytes {
        table[*byte as usize] = true;
        bytes = rest;
    }
    table
}

/// Where in a run the decoding starts.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RunStart {
    Block,
    /// The first line may be a label that happens to have the width of the block.
    SecondLine,
    /// The preceding digits may belong to another value.
    Segment,
    /// No encoded file starts here.
    Misaligned,
}

pub(super) type RunVisitor<'a> = dyn FnMut(&mut dyn Read, RunStart) -> io::Result<()> + 'a;

/// What follows the last digit.
#[derive(Default, Clone, Copy, PartialEq)]
enum Separator {
    #[default]
    None,
    /// Spaces, quotes or comment markers.
    Decoration,
    LineBreak,
}

/// A run is a sequence of lines of digits, so it also has the adjacent words of other text. A block
/// is a part of it that one encoder may have written: lines of one width, and a shorter one. A
/// segment is a part that is base64 under the strictest reading: long lines in the standard alphabet,
/// with only line breaks and indentation between them.
#[derive(Default)]
pub(super) struct RunCollector {
    /// The digits before `digits`.
    spool: Option<SpooledTempFile>,
    digits: Vec<u8>,
    length: u64,
    line_start: u64,
    first_line_length: u64,
    block_start: u64,
    /// It is 0 after a block's last line.
    block_width: u64,
    blocks: Vec<Range<u64>>,
    segment_start: u64,
    segment_follows_backslash: bool,
    segments: Vec<Range<u64>>,
    separator: Separator,
    previous_byte: u8,
    is_in_hunk: bool,
    is_within_line: bool,
}

impl RunCollector {
    /// In a hunk of a patch, the `+` or `-` before each line is no digit.
    pub(super) fn push_text(&mut self, text: &[u8], visit: &mut RunVisitor) -> io::Result<()> {
        let mut start = 0;
        let first_index = (!self.is_within_line).then_some(0);
        let line_indexes = memchr::memchr_iter(b'\n', text).map(|index| index + 1);
        for index in first_index.into_iter().chain(line_indexes) {
            match text[index..] {
                [b'@'] | [b'@', b'@', ..] => self.is_in_hunk = true,
                [b'+' | b'-', ..] if self.is_in_hunk => {
                    self.push_bytes(&text[start..index], visit)?;
                    self.finish_segment(self.length);
                    start = index + 1;
                }
                [] | [b' ' | b'\\' | b'\n', ..] => {}
                _ => self.is_in_hunk = false,
            }
        }
        self.is_within_line = !text.ends_with(b"\n");
        self.push_bytes(&text[start..], visit)
    }

    fn push_bytes(&mut self, mut text: &[u8], visit: &mut RunVisitor) -> io::Result<()> {
        while let Some(&byte) = text.first() {
            let is_escaped = self.previous_byte == b'\\';
            let mut ends_segment = self.ends_segment(byte);
            self.previous_byte = byte;
            let mut byte_count = 1;
            match byte {
                b'\\' => {}
                b'\n' | b'\r' => self.separator = Separator::LineBreak,
                b'n' | b'r' if is_escaped => self.separator = Separator::LineBreak,
                b't' if is_escaped => self.push_decoration(),
                // It concatenates string literals.
                b'+' if self.separator == Separator::Decoration => {}
                b' ' => self.push_space(),
                b'\t' | b'"' | b'\'' | b'#' | b'*' | b'>' => self.push_decoration(),
                _ if IS_DIGIT[usize::from(byte)] => {
                    byte_count = text
                        .iter()
                        .take_while(|byte| IS_DIGIT[usize::from(**byte)])
                        .count();
                    match std::mem::take(&mut self.separator) {
                        Separator::None => {}
                        Separator::Decoration => self.finish_run(visit)?,
                        Separator::LineBreak => self.finish_line(),
                    }
                    if std::mem::take(&mut ends_segment) {
                        self.finish_segment(self.length);
                        self.segment_follows_backslash = is_escaped;
                    }
                    for index in memchr::memchr2_iter(b'-', b'_', &text[..byte_count]) {
                        self.finish_segment(self.length + index as u64);
                        self.segment_start += 1;
                    }
                    self.digits.extend_from_slice(&text[..byte_count]);
                    self.length += byte_count as u64;
                }
                _ if byte != b'=' && self.length - self.line_start >= MIN_FOLDED_LINE_LENGTH => {
                    self.push_decoration();
                }
                _ => {
                    byte_count += find_possible_run(&text[1..]);
                    self.finish_run(visit)?;
                }
            }
            if ends_segment {
                self.finish_segment(self.length);
            }
            text = &text[byte_count..];
        }
        if self.digits.len() >= CHUNK_BYTES {
            self.spool_digits()?;
        }
        Ok(())
    }

    fn ends_segment(&self, byte: u8) -> bool {
        let line_length = self
            .length
            .saturating_sub(self.line_start.max(self.segment_start));
        match (self.previous_byte, byte) {
            (b' ' | b'\t', b'\n' | b'\r' | b'\\') | (b'\\', b'\n' | b'\r') => true,
            (b'\\', b'n' | b'r') | (_, b'\n' | b'\r') => line_length < MIN_SEGMENT_LINE_LENGTH,
            (b'\\' | b'\r', _) => true,
            (_, b' ' | b'\t') => self.separator != Separator::LineBreak,
            _ => byte != b'\\' && !IS_DIGIT[usize::from(byte)],
        }
    }

    fn finish_segment(&mut self, end: u64) {
        // An escape sequence such as `\x22` has up to three digits.
        let follows_backslash = std::mem::take(&mut self.segment_follows_backslash);
        let starts = (self.segment_start..).take(if follows_backslash { 4 } else { 1 });
        let starts = starts.filter(|start| start + MIN_SEGMENT_LINE_LENGTH <= end);
        self.segments.extend(starts.map(|start| start..end));
        self.segment_start = end;
    }

    fn push_decoration(&mut self) {
        if self.separator == Separator::None {
            self.separator = Separator::Decoration;
        }
    }

    fn push_space(&mut self) {
        if self.separator != Separator::None {
            return;
        }
        let line_length = self.length - self.line_start;
        let line = &self.digits[self.digits.len().saturating_sub(line_length as usize)..];
        self.separator = if matches!(line, b"//" | b"///" | b"+" | b"--") {
            // The line starts with a comment marker or an operator.
            self.length -= line.len() as u64;
            self.segment_start = self.segment_start.min(self.length);
            self.digits.truncate(self.digits.len() - line.len());
            Separator::LineBreak
        } else if line_length >= MIN_FOLDED_LINE_LENGTH {
            Separator::LineBreak
        } else {
            Separator::Decoration
        };
    }

    fn finish_line(&mut self) {
        let width = self.length - self.line_start;
        if self.line_start == 0 {
            self.first_line_length = width;
        }
        if width > self.block_width {
            self.finish_block(self.line_start);
            self.block_width = width;
        } else if (1..self.block_width).contains(&width) {
            self.block_width = 0;
        }
        self.line_start = self.length;
    }

    fn finish_block(&mut self, end: u64) {
        if end - self.block_start >= MIN_RUN_LENGTH {
            self.blocks.push(self.block_start..end);
        }
        self.block_start = end;
    }

    fn spool_digits(&mut self) -> io::Result<()> {
        // A label such as `sha512-` or `KEY_` may precede digits of the standard alphabet.
        if self.spool.is_none()
            && let Some(index) = memchr::memrchr2(b'-', b'_', &self.digits)
            && index < MIN_RUN_LENGTH as usize
        {
            self.blocks.push(index as u64 + 1..u64::MAX);
        }
        for digit in &mut self.digits {
            *digit = match *digit {
                b'-' => b'+',
                b'_' => b'/',
                digit => digit,
            };
        }
        self.spool
            .get_or_insert_with(|| SpooledTempFile::new(MAX_SPOOL_MEMORY_BYTES))
            .write_all(&self.digits)?;
        self.digits.clear();
        Ok(())
    }

    /// Passes each block and segment to `visit`, and the whole run in each alignment.
    pub(super) fn finish_run(&mut self, visit: &mut RunVisitor) -> io::Result<()> {
        // Hexadecimal numbers, rules and most identifiers have letters of one case.
        let has_both_cases = |digits: &[u8]| {
            digits.iter().any(u8::is_ascii_uppercase) && digits.iter().any(u8::is_ascii_lowercase)
        };
        if self.length >= MIN_RUN_LENGTH && (self.spool.is_some() || has_both_cases(&self.digits)) {
            self.visit_run(visit)?;
        }
        self.digits.clear();
        self.blocks.clear();
        self.segments.clear();
        self.segment_start = 0;
        self.segment_follows_backslash = false;
        self.length = 0;
        self.line_start = 0;
        self.block_start = 0;
        self.block_width = 0;
        self.separator = Separator::None;
        Ok(())
    }

    fn visit_run(&mut self, visit: &mut RunVisitor) -> io::Result<()> {
        self.finish_line();
        self.finish_block(self.length);
        self.finish_segment(self.length);
        self.spool_digits()?;
        let mut spool = self.spool.take().expect("the digits are spooled");
        let blocks = self
            .blocks
            .iter()
            .map(|block| (block.start..block.end.min(self.length), RunStart::Block));
        let alignments = (1..4).map(|start| (start..self.length, RunStart::Misaligned));
        let whole_run = (0..self.length, RunStart::Block);
        let second_line = self.first_line_length..self.length;
        let second_line = (second_line.end - second_line.start >= MIN_RUN_LENGTH
            && self.first_line_length < MIN_RUN_LENGTH)
            .then_some((second_line, RunStart::SecondLine));
        let segments = self
            .segments
            .iter()
            .map(|range| (range.clone(), RunStart::Segment));
        let mut ranges = Vec::from_iter(
            blocks
                .chain([whole_run])
                .chain(second_line)
                .chain(segments)
                .chain(alignments),
        );
        // The sort is stable, so each range keeps its strictest start.
        ranges.sort_by_key(|(range, _)| (range.start, range.end));
        ranges.dedup_by_key(|(range, _)| range.clone());
        for (range, start) in ranges {
            let length = range.end - range.start;
            spool.seek(SeekFrom::Start(range.start))?;
            // A single digit holds no byte.
            let digits = Read::by_ref(&mut spool).take(length - u64::from(length % 4 == 1));
            visit(
                &mut base64::read::DecoderReader::new(digits, &BASE64),
                start,
            )?;
        }
        Ok(())
    }
}

/// Returns an index in `text` before which no run starts. It reads few bytes of binary data.
fn find_possible_run(text: &[u8]) -> usize {
    let mut start = 0;
    while let Some(window) = text.get(start..start + MIN_FOLDED_LINE_LENGTH as usize)
        && let Some(index) = window
            .iter()
            .rposition(|byte| !IS_DIGIT_OR_SEPARATOR[usize::from(*byte)])
    {
        start += index + 1;
    }
    start
}
