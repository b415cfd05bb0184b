//! How long builds take, as the scheduler measured it. It is only shown to people, and not verified.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::{Job, Recipe, Scheduler};
use hearth_io::HttpClient;
use hearth_io::wire::{encode, fetch_borsh};

/// `POST`: at most [`MAX_BUILD_TIME_COUNT`] `(TrustDomain, PackageName)`s to one `Option<u32>` each: the seconds
/// that the package's latest build takes on the median machine.
pub const BUILD_TIMES_PATH: &str = "/v1/build-times";
pub const MAX_BUILD_TIME_COUNT: usize = 10_000;
const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the expected seconds of one build of each of `recipes`. That is
/// [`Recipe::estimate_build_seconds`] unless one of `schedulers` has measured the package's command.
pub async fn fetch_build_seconds(
    http: &HttpClient,
    schedulers: &[Scheduler],
    recipes: &[&Recipe],
) -> Vec<u64> {
    let mut seconds = Vec::from_iter(recipes.iter().map(|recipe| recipe.estimate_build_seconds()));
    let commands = Vec::from_iter(
        (0..recipes.len()).filter(|&index| matches!(recipes[index].job, Job::Command(_))),
    );
    for indexes in commands.chunks(MAX_BUILD_TIME_COUNT) {
        let get_key =
            |recipe: &Recipe| (recipe.get_domain().unwrap_or_default(), recipe.name.clone());
        let body = encode(&Vec::from_iter(
            indexes.iter().map(|&index| get_key(recipes[index])),
        ));
        let ask_scheduler = |scheduler: &Scheduler| {
            let request = http.post([&scheduler.url, BUILD_TIMES_PATH].concat());
            fetch_borsh::<Vec<Option<u32>>>(
                request.body(body.clone()).timeout(SCHEDULER_TIMEOUT),
                8 * (indexes.len() + 1),
            )
        };
        let mut responses = FuturesUnordered::from_iter(schedulers.iter().map(ask_scheduler));
        // A node that does not plan has an older copy of the times, or none.
        while let Some(response) = responses.next().await {
            let mut measured_count = 0;
            for (&index, measured) in indexes.iter().zip(response.unwrap_or_default()) {
                if let Some(measured) = measured {
                    seconds[index] = measured.into();
                    measured_count += 1;
                }
            }
            if measured_count == indexes.len() {
                break;
            }
        }
    }
    seconds
}
