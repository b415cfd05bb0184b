//! Text formatting that several commands share.

use hearth_core::{ChannelName, OperatorName};
use hearth_io::hint::escape_control_characters;

/// A longer cell overflows its column instead of padding every other row.
const MAX_COLUMN_WIDTH: usize = 72;
/// The number of operators that a line of text names.
const MAX_SHOWN_NAME_COUNT: usize = 6;

/// Formats `1 package` or `2 packages`.
pub(crate) fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Aligns `rows` in columns. Line breaks inside a cell are escaped, so a cell cannot forge a row.
pub(crate) fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let escape_cell = |cell: String| {
        escape_control_characters(&cell)
            .replace('\n', "\\n")
            .replace('\t', " ")
    };
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(escape_cell)).collect();
    let widths: [usize; N] = std::array::from_fn(|index| {
        let lengths = rows.iter().map(|row| row[index].chars().count());
        lengths.max().unwrap_or(0).min(MAX_COLUMN_WIDTH)
    });
    let format_row = |row: &[String; N]| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}

pub(crate) fn format_operators(operators: &[OperatorName]) -> String {
    format_names(operators)
}

/// Formats `a, b, c`, or `a, b and 7 more`.
pub(crate) fn format_names(items: &[impl ToString]) -> String {
    let names: Vec<_> = items
        .iter()
        .take(MAX_SHOWN_NAME_COUNT)
        .map(ToString::to_string)
        .collect();
    match items.len() - names.len() {
        0 => names.join(", "),
        hidden_count => format!("{} and {hidden_count} more", names.join(", ")),
    }
}

/// The options, each after a space, with which a suggested command stays on the same release.
pub(crate) fn format_release_options(
    channel: Option<&ChannelName>,
    sequence: Option<u64>,
) -> String {
    let channel = channel.map(|channel| format!(" --channel {channel}"));
    channel
        .into_iter()
        .chain(sequence.map(|sequence| format!(" --release {sequence}")))
        .collect()
}

/// Formats a probability as `1.2e-9`, or as `0`.
pub(crate) fn format_risk(risk: f64) -> String {
    format!("{risk:.1e}").replace("0.0e0", "0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_cell_cannot_add_a_row() {
        let rows = [["a", "1\nb  2\x1b[2J"], ["long", "3"]].map(|row| row.map(str::to_owned));
        assert_eq!(format_table(rows), "a     1\\nb  2\\u{1b}[2J\nlong  3\n");
    }
}
