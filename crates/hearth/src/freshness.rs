//! Tells the user how recent the evidence behind an answer is.

use std::time::Duration;

use anyhow::anyhow;
use hearth_client::get_unix_seconds;
use hearth_core::ChannelName;
use hearth_verify::{CosignedTime, Freshness, VerifiedGraph};

use crate::context::Context;
use crate::exit::ExitStatus;

pub(crate) const NOT_KNOWN_HINT: &str = "retry when the log and a current mirror are reachable; \
    with `--no-mirrors --source SOURCE`, an answer is as of that source's time";

/// The error for an answer that the log did not confirm. `question` starts with "whether".
pub(crate) fn create_not_known_error(question: &str, cosigned_at: CosignedTime) -> anyhow::Error {
    let error = anyhow!(
        "it is not known {question}: the log did not confirm the evidence of {}",
        format_time(cosigned_at)
    );
    ExitStatus::Unavailable.wrap_with_hint(error, NOT_KNOWN_HINT)
}

pub(crate) fn print_graph_freshness(graph: &VerifiedGraph, context: &Context) {
    let release = (&graph.release.channel, graph.release.sequence);
    print_freshness(release, graph.freshness, graph.cosigned_at, context);
}

/// Prints the time of evidence that is neither confirmed nor current.
pub(crate) fn print_freshness(
    (channel, sequence): (&ChannelName, u64),
    freshness: Freshness,
    cosigned_at: CosignedTime,
    context: &Context,
) {
    let time = format_time(cosigned_at);
    match freshness {
        Freshness::Confirmed | Freshness::Current => {}
        Freshness::AsOf => context.print_progress(format_args!("This answer is as of {time}")),
        Freshness::Old => context.print_warning(format_args!(
            "the newest evidence for {channel} is of {time}, and the log did not answer; release \
             {sequence} may have been replaced or yanked"
        )),
        Freshness::Outdated => context.print_warning(format_args!(
            "the log has a newer release of {channel} than {sequence} or a newer advisory, which no \
             source serves; the newest evidence is of {time}"
        )),
    }
}

pub(crate) fn format_time(time: CosignedTime) -> String {
    match time
        .0
        .and_then(|seconds| get_unix_seconds().checked_sub(seconds))
    {
        Some(age) => format!(
            "{time} ({} ago)",
            indicatif::HumanDuration(Duration::from_secs(age))
        ),
        None => time.to_string(),
    }
}
