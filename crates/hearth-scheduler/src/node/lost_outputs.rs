//! Asks the mirrors which accepted outputs they cannot get, and has those built again.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::mirror::{HAS_BLOBS_PATH, LOST_OUTPUTS_PATH, LostOutput, MAX_LOST_OUTPUT_COUNT};
use hearth_io::wire::{encode, fetch_borsh};

use super::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 4 + MAX_LOST_OUTPUT_COUNT * size_of::<LostOutput>();
/// The most runs that one poll starts for outputs that no mirror claims to hold.
const MAX_RESTORED_COUNT: usize = 1_000;
/// The same for outputs that one mirror lists and another claims to hold. Either may lie, so these
/// are rebuilt too, but slowly.
const MAX_DOUBTFUL_RESTORED_COUNT: usize = 2;

pub(super) async fn restore_outputs_forever(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let urls = node.call(|state| {
            state
                .planner
                .as_ref()
                .map(|_| state.ledger.get_charter().services.mirror_urls.clone())
        });
        let urls: Vec<_> = urls
            .await
            .iter()
            .flatten()
            .map(|url| node.config.url_overrides.resolve_url(url))
            .collect();
        let lists = join_all(urls.iter().map(|url| {
            let request = node
                .http
                .get([url, LOST_OUTPUTS_PATH].concat())
                .timeout(REQUEST_TIMEOUT);
            fetch_borsh::<Vec<LostOutput>>(request, MAX_RESPONSE_BYTES)
        }));
        for outputs in lists
            .await
            .into_iter()
            .flatten()
            .filter(|outputs| !outputs.is_empty())
        {
            restore_outputs(node, &urls, outputs).await;
        }
    }
}

async fn restore_outputs(node: &Node, mirror_urls: &[String], outputs: Vec<LostOutput>) {
    let body = bytes::Bytes::from(encode(
        &outputs
            .iter()
            .map(|lost| lost.output.id)
            .collect::<Vec<_>>(),
    ));
    let answers = join_all(mirror_urls.iter().map(|url| {
        let request = node
            .http
            .post([url, HAS_BLOBS_PATH].concat())
            .timeout(REQUEST_TIMEOUT);
        fetch_borsh::<Vec<bool>>(request.body(body.clone()), MAX_RESPONSE_BYTES)
    }));
    let answers: Vec<_> = answers.await.into_iter().flatten().collect();
    node.call(move |state| {
        let Some(planner) = &mut state.planner else {
            return;
        };
        let is_held = |index: usize| {
            answers
                .iter()
                .any(|answer| answer.get(index) == Some(&true))
        };
        let mut actions: Vec<_> = (outputs.iter().enumerate())
            .filter_map(|(index, lost)| {
                Some((
                    state.ledger.find_action_index(&lost.action)?,
                    lost.action,
                    is_held(index),
                ))
            })
            .collect();
        // Inputs are scheduled before their dependents, and must be restored before them.
        actions.sort_unstable();
        let mut budgets = [MAX_RESTORED_COUNT, MAX_DOUBTFUL_RESTORED_COUNT];
        for (_, action, is_doubtful) in actions {
            let budget = &mut budgets[usize::from(is_doubtful)];
            if *budget > 0 && planner.restore_output(state.now, &state.ledger, action) {
                *budget -= 1;
                state.metrics.restored_outputs.inc();
            }
        }
    })
    .await;
}
