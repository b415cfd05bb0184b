//! Charts of the queue, the throughput and the reproducibility.

use std::time::{Duration, UNIX_EPOCH};

use axum::extract::Query;
use maud::{Markup, html};
use serde::Deserialize;

use super::State;
use super::frame::{Page, PageError, PageResult};
use crate::observations::get_unix_ms;
use crate::trends::{PERIODS, Sample};

#[derive(Deserialize)]
pub(super) struct TrendsQuery {
    /// The default is the shortest.
    period: Option<String>,
}

struct Chart {
    title: &'static str,
    /// The CSS class that gives the color.
    color: &'static str,
    unit: &'static str,
    decimal_count: usize,
}

const THROUGHPUT: Chart = Chart {
    title: "Throughput: builds recorded per minute",
    color: "building",
    unit: "",
    decimal_count: 0,
};
const QUEUE: Chart = Chart {
    title: "Queue: the peak number of packages that wait or are being built",
    color: "blocked",
    unit: "",
    decimal_count: 0,
};
const REPRODUCIBILITY: Chart = Chart {
    title: "Reproducibility: built packages whose outputs all reproduce",
    color: "installable",
    unit: "%",
    decimal_count: 2,
};

fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

impl Chart {
    /// Draws one bar for each bucket that has a value.
    fn render(
        &self,
        buckets: &[(u64, Option<Sample>)],
        get_value: impl Fn(&Sample) -> Option<f64>,
    ) -> Markup {
        let values = buckets
            .iter()
            .enumerate()
            .filter_map(|(index, (time, sample))| {
                Some((index, *time, get_value(sample.as_ref()?)?))
            });
        let values = Vec::from_iter(values);
        let max_value = values.iter().fold(0.0, |max, (.., value)| value.max(max));
        let full_scale = if self.unit == "%" {
            100.0
        } else {
            max_value.max(1.0)
        };
        let format_value = |value: f64| format!("{value:.*}{}", self.decimal_count, self.unit);
        html! {
            h3 { (self.title) }
            @if let Some((.., latest)) = values.last() {
                div.muted { "Latest " b { (format_value(*latest)) } ", highest " b { (format_value(max_value)) } }
                figure.trend.(self.color) {
                    svg viewBox={ "0 0 " (buckets.len()) " 100" } preserveAspectRatio="none" role="img" aria-label=(self.title) {
                        @for (index, time, value) in &values {
                            @let height = 100.0 * value / full_scale;
                            g {
                                title { (format_time(*time)) ": " (format_value(*value)) }
                                rect.observed x=(index) width="1" height="100" {}
                                rect x=(index) y=(format!("{:.2}", 100.0 - height)) width="0.9" height=(format!("{height:.2}")) {}
                            }
                        }
                    }
                    figcaption.muted { span { (format_time(buckets[0].0)) } span { "now" } }
                }
            } @else { p.muted { "Nothing was observed in this period." } }
        }
    }
}

pub(super) async fn show_trends(dashboard: State, Query(query): Query<TrendsQuery>) -> PageResult {
    let name = query.period.as_deref().unwrap_or(PERIODS[0].name);
    let index = PERIODS
        .iter()
        .position(|period| period.name == name)
        .ok_or_else(|| {
            PageError::not_found(format!(
                "there is no period {name:?}; the periods are {}",
                PERIODS.map(|period| period.name).join(", ")
            ))
        })?;
    let buckets = dashboard
        .observations
        .lock()
        .trends
        .list_buckets(index, get_unix_ms());
    let body = html! {
        p.links {
            "The last "
            @for period in &PERIODS { @if period.name == name { b.option { (name) } } @else { a href={ "?period=" (period.name) } { (period.name) } } " " }
        }
        p.muted { "A time without shading was not observed: the dashboard was stopped, or behind the log." }
        section {
            h2 { "The network" }
            (THROUGHPUT.render(&buckets, |sample| (sample.duration_ms > 0).then(|| 60_000.0 * sample.record_count as f64 / sample.duration_ms as f64)))
        }
        @for channel in dashboard.list_channels() {
            section {
                h2 { a href={ "/channels/" (channel) } { (channel) } }
                (QUEUE.render(&buckets, |sample| Some(sample.channels.get(&channel)?.open_count.into())))
                (REPRODUCIBILITY.render(&buckets, |sample| {
                    let counts = sample.channels.get(&channel)?.reproducibility;
                    (counts.built_count > 0).then(|| 100.0 * f64::from(counts.reproduced_count) / f64::from(counts.built_count))
                }))
            }
        }
    };
    Ok(Page::new("Trends", body))
}
