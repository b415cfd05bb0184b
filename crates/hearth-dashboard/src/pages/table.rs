//! Tables with pages. On a narrow screen each row becomes a block whose cells show their headings.

use maud::{Markup, html};

use super::frame::PageResult;

/// The number of rows of a table on one page.
const PAGE_LENGTH: usize = 200;

pub(super) struct Pager<'a> {
    /// The query parameter that holds `index`.
    pub(super) parameter: &'a str,
    pub(super) index: usize,
    /// The other query parameters, already encoded.
    pub(super) query: &'a str,
}

impl Pager<'_> {
    pub(super) fn new(index: usize) -> Self {
        Self {
            parameter: "page",
            index,
            query: "",
        }
    }
}

/// Renders one page of `rows` under `headings`, with links to its neighbors.
pub(super) fn render_table<T, const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    pager: Pager,
    render_cells: impl Fn(T) -> PageResult<[Markup; N]>,
) -> PageResult<Markup> {
    let rows = rows.into_iter();
    let row_count = rows.len();
    let index = pager.index.min(row_count.saturating_sub(1) / PAGE_LENGTH);
    let start = index * PAGE_LENGTH;
    let end = row_count.min((index + 1) * PAGE_LENGTH);
    let format_url = |index| format!("?{}&{}={index}", pager.query, pager.parameter);
    Ok(html! {
        @if row_count == 0 { p.muted { "None." } } @else {
            div.table {
                table {
                    thead { tr { @for heading in headings { th { (heading) } } } }
                    tbody {
                        @for row in rows.skip(start).take(PAGE_LENGTH) {
                            tr { @for (heading, cell) in headings.iter().zip(render_cells(row)?) { td data-label=(heading) { (cell) } } }
                        }
                    }
                }
            }
        }
        @if row_count > PAGE_LENGTH {
            p.pager {
                @if index > 0 { a href=(format_url(index - 1)) { "Previous" } }
                span.muted { (start + 1) " to " (end) " of " (row_count) }
                @if end < row_count { a href=(format_url(index + 1)) { "Next" } }
            }
        }
    })
}
