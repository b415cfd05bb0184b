//! Keeps an installed or locked fix: only a yank returns a closure to the version that was replaced in it.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{ChannelName, OutputRef, PackageName};
use hearth_verify::Query;

use super::{BaseConstraint, ClosureSource, InstalledReplacement};
use crate::project::LockFile;
use crate::{Client, ClientError, Yank};

impl Client {
    /// Fails if the closure of `name` in `source`, from `channel`, has a library version that one of `fixes` has replaced.
    pub(crate) async fn check_reversion(
        &self,
        source: ClosureSource<'_>,
        name: &OutputRef,
        channel: &ChannelName,
        fixes: Vec<&InstalledReplacement>,
    ) -> Result<(), ClientError> {
        if fixes.is_empty() {
            return Ok(());
        }
        let closure = source.to_closure_of([name])?;
        for fix in fixes {
            if let Some(library) = fix.find_reverted_library(&closure)
                && !self.is_withdrawn(channel, fix).await?
            {
                return Err(ClientError::UnusableReplacement(format!(
                    "{name} would go back to {} {} from {}, which no yank has withdrawn",
                    library.name, library.old_version, library.new_version
                )));
            }
        }
        Ok(())
    }

    async fn is_withdrawn(
        &self,
        root_channel: &ChannelName,
        fix: &InstalledReplacement,
    ) -> Result<bool, ClientError> {
        for channel in BTreeSet::from([root_channel, &fix.check_channel]) {
            let head = self.fetch_graph(Query::new(channel.clone(), [])).await?;
            let mut yanks = head.advisories.values().map(Yank::from);
            match yanks.find(|yank| fix.is_yanked(root_channel, yank)) {
                Some(_) if head.freshness.is_conclusive() => return Ok(true),
                Some(yank) => return Err(ClientError::UnconfirmedYank(Box::new(yank))),
                None => {}
            }
        }
        Ok(false)
    }

    /// Returns the usable replacement of each of `names` that `lock` has one for. A lock names only its base.
    pub(crate) async fn fetch_locked_replacements(
        &self,
        lock: &LockFile,
        names: &BTreeSet<OutputRef>,
    ) -> Result<BTreeMap<OutputRef, InstalledReplacement>, ClientError> {
        let get_constraint = |package: &PackageName| lock.get_base_constraint(package, false);
        let is_replaced = |name: &&OutputRef| {
            matches!(get_constraint(&name.package), BaseConstraint::Exact { .. })
        };
        let query = Query {
            release_sequence: Some(lock.release),
            roots: names.iter().filter(is_replaced).cloned().collect(),
            ..Query::new(lock.channel.clone(), [])
        };
        let mut replacements = BTreeMap::new();
        if let Some(graph) = self.fetch_present_roots(query.clone()).await? {
            let plan = self.plan_replacements(&query, &graph, get_constraint).await;
            let mut errors = plan.failures.into_iter().map(|(_, error)| error);
            if let Some(error) =
                errors.find(|error| !matches!(error, ClientError::UnusableReplacement(_)))
            {
                return Err(error);
            }
            for group in &plan.groups {
                let roots = group.roots.iter();
                replacements
                    .extend(roots.map(|root| (root.clone(), group.describe_replacement(root))));
            }
        }
        Ok(replacements)
    }
}
