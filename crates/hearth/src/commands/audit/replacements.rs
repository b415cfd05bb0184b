//! The graphs behind a profile's replaced closures, and the builds that a fix has not reached.

use std::collections::{BTreeMap, BTreeSet};

use hearth_client::{
    AffectedPackage, BaseConstraint, Client, ClientError, Manifest, ReplacedRoots, Store,
};
use hearth_core::{OutputRef, PackageName};
use hearth_verify::{ComposedGraph, Detail, Embedder, Query, VerifiedGraph, get_check_name};

use crate::client::convert_client_error;

#[derive(Default)]
pub(super) struct ReplacementAudit {
    pub(super) groups: Vec<ReplacedRoots>,
    /// The replaced roots that the policy now refuses or resolves differently, with the cause.
    pub(super) changed_packages: BTreeMap<OutputRef, String>,
    embedders: BTreeSet<Embedder>,
}

impl ReplacementAudit {
    /// Composes the closure of each replaced root of `manifest` again.
    pub(super) async fn fetch(
        client: &Client,
        manifest: &Manifest,
        detail: Detail,
    ) -> anyhow::Result<Self> {
        let mut roots_by_release = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, root) in manifest
            .roots
            .iter()
            .filter(|(_, root)| root.replacement.is_some())
        {
            roots_by_release
                .entry((&root.channel, root.release_sequence))
                .or_default()
                .insert(name.clone());
        }
        let get_constraint = |package: &PackageName| {
            let replacement = manifest
                .list_roots_of(package)
                .find_map(|(_, root)| root.replacement.as_ref());
            replacement.map_or(BaseConstraint::Plain, BaseConstraint::from)
        };
        let mut audit = Self::default();
        for ((channel, sequence), roots) in roots_by_release {
            let query = Query {
                release_sequence: Some(sequence),
                detail,
                roots,
                installed_variants: manifest.list_waived_variants(),
                ..Query::new(channel.clone(), [])
            };
            let graph = client
                .fetch_graph(query.clone())
                .await
                .map_err(convert_client_error)?;
            let plan = client
                .plan_replacements(&query, &graph, get_constraint)
                .await;
            for (packages, error) in plan.failures {
                let ClientError::UnusableReplacement(reason) = error else {
                    return Err(convert_client_error(error));
                };
                for name in query
                    .roots
                    .iter()
                    .filter(|name| packages.contains(&name.package))
                {
                    audit.changed_packages.insert(
                        name.clone(),
                        format!("has a replacement that cannot be used, because {reason}"),
                    );
                }
            }
            audit.embedders.extend(plan.embedders);
            audit.groups.extend(plan.groups);
        }
        Ok(audit)
    }

    /// Returns the graph of each check and of each base. The roots of each are those that it built.
    pub(super) fn list_graphs(&self, manifest: &Manifest) -> Vec<VerifiedGraph> {
        let mut graphs = Vec::new();
        for ReplacedRoots { graph, roots, .. } in &self.groups {
            let mut new_graph = graph.replacement.graph.clone();
            let mut base = graph.get_relinked_base().clone();
            (new_graph.roots, base.roots) = roots
                .iter()
                .cloned()
                .partition(|root| graph.replacement.get_new_package(&root.package).is_some());
            manifest.mark_local_builds(&mut base);
            graphs.push(new_graph);
            // A replaced library alone has nothing of its base.
            graphs.extend((!base.roots.is_empty()).then_some(base));
        }
        graphs
    }

    /// Returns the checks and the new libraries that the channel of a root yanks, with the message.
    pub(super) fn list_channel_yanks(&self) -> BTreeMap<PackageName, String> {
        let mut messages = BTreeMap::new();
        for group in &self.groups {
            for advisory_graph in group.list_advisory_graphs(get_check_name()) {
                for package in &group.graph.replacement.graph.packages {
                    let yank = advisory_graph.find_output_yank(
                        &package.recipe.name,
                        &package.recipe.version,
                        package.status.get_blob(),
                    );
                    messages.extend(yank.map(|yank| (yank.package.clone(), yank.message.clone())));
                }
            }
        }
        messages
    }

    /// Adds the builds of the plain closures in `graphs`, which are of one channel, that have a library
    /// which its latest release replaces.
    pub(super) async fn add_plain_graphs(
        &mut self,
        client: &Client,
        graphs: &[VerifiedGraph],
    ) -> Result<(), ClientError> {
        let query = Query::new(graphs[0].release.channel.clone(), []);
        let latest = client.fetch_graph(query.clone()).await?.release;
        if let Some(check) = client.select_check(&query, &latest).await? {
            for graph in graphs {
                if let Ok(composed) = ComposedGraph::new(graph.clone(), check.replacement.clone()) {
                    self.embedders.extend(composed.list_embedders(&graph.roots));
                }
            }
        }
        Ok(())
    }

    pub(super) fn list_affected_packages(
        &self,
        client: &Client,
        manifest: &Manifest,
    ) -> BTreeSet<AffectedPackage> {
        manifest
            .list_affected_packages(&Store::new(&client.get_directories().data), &self.embedders)
    }
}
