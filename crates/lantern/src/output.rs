//! Tables and JSON on standard output.

use std::io::{self, Write};

use comfy_table::{ContentArrangement, Table, presets};
use serde::Serialize;

const MAX_CELL_CHARACTERS: usize = 120;

/// Prints a table whose cells are shortened and hold no terminal control characters.
pub fn print_table<H: AsRef<str>>(
    header: impl IntoIterator<Item = H>,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> io::Result<()> {
    let mut table = Table::new();
    table
        .load_preset(presets::UTF8_FULL_CONDENSED)
        .set_content_arrangement(ContentArrangement::Dynamic)
        .set_header(header.into_iter().map(|name| format_cell(name.as_ref())));
    for row in rows {
        table.add_row(row.iter().map(|text| format_cell(text)));
    }
    writeln!(io::stdout(), "{table}")
}

fn format_cell(text: &str) -> String {
    let mut characters =
        text.chars().map(|character| if character.is_control() { ' ' } else { character });
    let mut cell: String = characters.by_ref().take(MAX_CELL_CHARACTERS).collect();
    cell.extend(characters.next().map(|_| '…'));
    cell
}

pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string_pretty(value)?)
}

/// Returns whether the reader of standard output has exited, as `head` does.
pub fn is_closed_output(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_hold_no_control_characters_and_are_bounded() {
        assert_eq!(format_cell("a\u{1b}[2J\nb"), "a [2J b");
        assert_eq!(format_cell(&"é".repeat(500)), "é".repeat(MAX_CELL_CHARACTERS) + "…");
    }
}
