//! Visits the links in which two tries differ, with the reads of later links on other cores.
//!
//! The visits and their order are those of one [`TrieDifference`], so the slices of a release do not
//! depend on what has been read ahead.

use std::sync::Arc;

use hearth_core::{ObjectId, Package, TrieDifference, TrieLink, TriePath};
use hearth_store::Store;

use crate::members::PackageSummary;
use crate::read_ahead::{READ_AHEAD_LENGTH, read_steps};
use crate::release_plan::PlanError;
use crate::{GraphError, State};

/// Nothing is read ahead while this many links wait, which bounds the memory for a deep trie.
const MAX_WAITING_LINK_COUNT: usize = 4_096;

pub(crate) struct VisitedPackage {
    pub(crate) leaf: (TriePath, ObjectId),
    pub(crate) package: Arc<Package>,
    pub(crate) summary: PackageSummary,
}

type Visit = Result<Option<VisitedPackage>, PlanError>;

enum Link {
    /// It has one link to visit next, and the others are below that.
    Unread(TrieDifference),
    Read(Visit),
}

/// The next link is the last.
#[derive(Default)]
pub(crate) struct TrieWalk(Vec<Link>);

/// Returns the children of `link` and then its visit, unless it is read already.
fn read_link(state: &State<impl Store>, link: Link) -> Vec<Link> {
    let Link::Unread(mut difference) = link else {
        return vec![link];
    };
    let mut visit_link = || {
        let visited = state.read_trie(|objects| difference.visit_link(objects))?;
        let summarize = |(leaf, package): (_, Arc<Package>)| VisitedPackage {
            leaf,
            summary: PackageSummary::new(&package),
            package,
        };
        Ok(visited.map_err(GraphError::from)?.map(summarize))
    };
    let visit = Link::Read(visit_link());
    let children = difference.split_subtrees().rev().map(Link::Unread);
    children.chain([visit]).collect()
}

impl TrieWalk {
    pub(crate) fn new(parent: TrieLink, root: TrieLink) -> Self {
        Self(vec![Link::Unread(TrieDifference::new(parent, root))])
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.0.is_empty()
    }

    /// As [`TrieDifference::visit_link`].
    pub(crate) fn visit_link(&mut self, state: &State<impl Store>) -> Visit {
        if let Some(Link::Unread(_)) = self.0.last() {
            let length = match self.0.len() {
                length @ ..MAX_WAITING_LINK_COUNT => length.min(READ_AHEAD_LENGTH),
                _ => 1,
            };
            let links = self.0.split_off(self.0.len() - length);
            let unread_count = links
                .iter()
                .filter(|link| matches!(link, Link::Unread(_)))
                .count();
            let links = read_steps(links, unread_count, |link| read_link(state, link));
            self.0.extend(links.into_iter().flatten());
        }
        match self.0.pop() {
            Some(Link::Read(visit)) => visit,
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{DrawPolicy, Job, OperatorId, Recipe, SyntheticJob};

    use super::*;
    use crate::fixture::UnsignedLog;

    #[test]
    fn reading_ahead_changes_no_visit() {
        let mut log = UnsignedLog::new(&[1], [OperatorId(0)], DrawPolicy::DEFAULT).unwrap();
        let channel = "stable".parse().unwrap();
        let [old_root, new_root] = [(0..3_000, 2), (500..3_500, 3)].map(|(indexes, divisor)| {
            let packages = Vec::from_iter(indexes.map(|index: u32| {
                let name = format!("p{index}").parse().unwrap();
                let job = Job::Synthetic(SyntheticJob::default());
                Arc::new(Recipe::new(name, (index % divisor).to_string(), job).into())
            }));
            log.start_release(&channel, &packages, true).unwrap();
            log.state.get_channels()[&channel].release.body.root
        });
        for (parent, root) in [
            (TrieLink::Empty, old_root),
            (old_root, new_root),
            (new_root, old_root),
        ] {
            let mut difference = TrieDifference::new(parent, root);
            let mut walk = TrieWalk::new(parent, root);
            while !difference.is_finished() {
                assert!(!walk.is_finished());
                let expected = log
                    .state
                    .read_trie(|objects| difference.visit_link(objects));
                let visited = walk.visit_link(&log.state).unwrap();
                assert_eq!(
                    visited.map(|visited| (visited.leaf, visited.package)),
                    expected.unwrap().unwrap()
                );
            }
            assert!(walk.is_finished());
        }
    }
}
