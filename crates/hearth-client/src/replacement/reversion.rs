//! Keeps an installed fix: only a yank returns a closure to the version that was replaced in it.

use std::collections::BTreeSet;

use hearth_core::OutputRef;
use hearth_verify::Query;

use super::ClosureSource;
use crate::{Client, ClientError, InstalledRoot, Yank};

impl Client {
    /// Fails if the closure of `name` in `source` has a library version that `installed` has replaced.
    pub(crate) async fn check_reversion(
        &self,
        source: ClosureSource<'_>,
        name: &OutputRef,
        installed: &InstalledRoot,
    ) -> Result<(), ClientError> {
        let Some(replacement) = &installed.replacement else {
            return Ok(());
        };
        let closure = source.to_closure_of([name])?;
        let Some(library) = replacement.packages.iter().find(|package| {
            replacement.libraries.contains(&package.name)
                && package.old_version != package.new_version
                && closure.iter().any(|output| {
                    (&output.name, &output.version) == (&package.name, &package.old_version)
                })
        }) else {
            return Ok(());
        };
        for channel in BTreeSet::from([&installed.channel, &replacement.check_channel]) {
            let head = self.fetch_graph(Query::new(channel.clone(), [])).await?;
            let mut yanks = head.advisories.values().map(Yank::from);
            match yanks.find(|yank| installed.is_replacement_yanked(yank)) {
                Some(_) if head.freshness.is_conclusive() => return Ok(()),
                Some(yank) => return Err(ClientError::UnconfirmedYank(Box::new(yank))),
                None => {}
            }
        }
        Err(ClientError::UnusableReplacement(format!(
            "{name} would go back to {} {} from {}, which no yank has withdrawn",
            library.name, library.old_version, library.new_version
        )))
    }
}
