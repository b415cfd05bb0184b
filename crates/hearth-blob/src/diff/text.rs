//! The lines in which two text files differ.

use std::time::Duration;

use similar::TextDiff;

const MAX_TEXT_BYTES: usize = 1 << 20;
/// A file with a longer line is described by its byte ranges.
const MAX_LINE_BYTES: usize = 1000;
const MAX_LISTED_LINE_COUNT: usize = 100;
const CONTEXT_LINE_COUNT: usize = 2;
/// After this time, the difference is still correct but no longer minimal.
const DIFF_TIMEOUT: Duration = Duration::from_millis(50);

fn parse_text(bytes: &[u8]) -> Option<&str> {
    let is_text = bytes.len() <= MAX_TEXT_BYTES
        && !bytes.contains(&0)
        && bytes
            .split(|byte| *byte == b'\n')
            .all(|line| line.len() <= MAX_LINE_BYTES);
    is_text.then(|| str::from_utf8(bytes).ok())?
}

fn escape_line(line: &str) -> String {
    let mut escaped = String::new();
    for character in line.chars() {
        match character {
            ' '..='~' => escaped.push(character),
            _ => escaped.extend(character.escape_default()),
        }
    }
    escaped
}

/// Returns the lines of a unified diff, or `None` unless both files are text.
pub(super) fn diff_text(left: &[u8], right: &[u8]) -> Option<Vec<String>> {
    let difference = TextDiff::configure()
        .timeout(DIFF_TIMEOUT)
        .diff_lines(parse_text(left)?, parse_text(right)?);
    let text = difference
        .unified_diff()
        .context_radius(CONTEXT_LINE_COUNT)
        .to_string();
    let mut remaining_lines = text.split_terminator('\n');
    let mut lines = Vec::from_iter(
        remaining_lines
            .by_ref()
            .take(MAX_LISTED_LINE_COUNT)
            .map(escape_line),
    );
    match remaining_lines.count() {
        0 => {}
        count => lines.push(format!("and {count} more lines")),
    }
    Some(lines)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_aligned_escaped_and_limited() {
        let lines = diff_text(b"a \"b\"\nc\n", b"\x1b[2J\na \"b\"\nc\r\n").unwrap();
        assert_eq!(
            lines,
            ["@@ -1,2 +1,3 @@", "+\\u{1b}[2J", " a \"b\"", "-c", "+c\\r"]
        );
        let lines = diff_text(b"", "line\n".repeat(150).as_bytes()).unwrap();
        assert_eq!(lines[MAX_LISTED_LINE_COUNT..], ["and 51 more lines"]);
        assert_eq!(diff_text(b"a\n", b"a\0\n"), None);
    }
}
