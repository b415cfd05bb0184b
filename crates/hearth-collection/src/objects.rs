//! Finds the recipes and trie nodes that the log lacks, and groups them into entries.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt};
use hearth_api::{LogClient, LogError};
use hearth_core::{MAX_OBJECT_BATCH_BYTES, Object, ObjectId, ObjectSource};

use crate::Collection;
use crate::trie_difference::get_link_id;

/// The number of trie levels that one round of queries covers. The 255 ids below one node fit
/// in TCP's initial congestion window.
const LEVELS_PER_QUERY: u32 = 8;
const MAX_IDS_PER_QUERY: usize = 4096;
const MAX_CONCURRENT_QUERIES: usize = 8;

/// Returns the objects that the log lacks, children before parents. The log admits a node only
/// after its children, so the search never descends below a node that the log holds.
pub(crate) async fn list_missing_objects(
    log: &LogClient,
    collection: &Collection,
) -> Result<Vec<Object>, LogError> {
    let list_children = |ids: &[ObjectId]| -> Vec<ObjectId> {
        let nodes = ids.iter().filter_map(|id| collection.get_node(id).ok());
        nodes
            .flat_map(|node| node.children)
            .filter_map(get_link_id)
            .collect()
    };
    let mut missing_ids = HashSet::new();
    let mut level: Vec<_> = get_link_id(collection.get_root()).into_iter().collect();
    while !level.is_empty() {
        let mut ids = level.clone();
        for _ in 1..LEVELS_PER_QUERY {
            level = list_children(&level);
            ids.extend(&level);
        }
        let queries: Vec<_> = ids
            .chunks(MAX_IDS_PER_QUERY)
            .map(|chunk| log.check_objects(chunk))
            .collect();
        let flags = futures::stream::iter(queries)
            .buffered(MAX_CONCURRENT_QUERIES)
            .try_concat()
            .await?;
        missing_ids.extend(
            ids.into_iter()
                .zip(flags)
                .filter_map(|(id, is_held)| (!is_held).then_some(id)),
        );
        level.retain(|id| missing_ids.contains(id));
        level = list_children(&level);
    }
    // The reverse of a preorder lists every child before its parent.
    let mut objects = Vec::new();
    let mut stack = vec![collection.get_root()];
    while let Some(link) = stack.pop() {
        let id = get_link_id(link).filter(|id| missing_ids.contains(id));
        let object = id.and_then(|id| collection.get_object(&id));
        if let Some(Object::Node(node)) = &object {
            stack.extend(node.children);
        }
        objects.extend(object);
    }
    objects.reverse();
    Ok(objects)
}

/// Splits `objects`, in order, into batches that each fit in one log entry.
pub(crate) fn split_batches(objects: Vec<Object>) -> Vec<Vec<Object>> {
    let mut batches = Vec::<Vec<Object>>::new();
    let mut free_bytes = 0;
    for object in objects {
        let size = borsh::object_length(&object).expect("a validated recipe has a small encoding");
        match batches.last_mut() {
            Some(batch) if size <= free_bytes => batch.push(object),
            _ => {
                batches.push(vec![object]);
                free_bytes = MAX_OBJECT_BATCH_BYTES;
            }
        }
        free_bytes -= size;
    }
    batches
}
