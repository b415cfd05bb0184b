use std::path::PathBuf;

use hearth_client::{
    ClientError, InstalledPackage, InstalledReplacement, InstalledRoot, Manifest, Profile, Store,
    Yank, get_unix_seconds,
};
use hearth_core::{ActionId, BlobRef, OutputName, OutputRef, PackageName};
use serde::Serialize;

use crate::client::{ProfileArguments, convert_client_error, warn_of_yanks};
use crate::context::Context;
use crate::format::format_table;
use crate::replacement::format_replacement;

/// List the packages of a profile. It uses no network connection.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Also list the packages that are installed only as dependencies.
    #[arg(long)]
    all: bool,
    /// List the profile's generations instead.
    #[arg(long, conflicts_with = "all")]
    generations: bool,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Serialize)]
struct PackageRow<'a> {
    name: &'a PackageName,
    output_name: &'a OutputName,
    version: &'a str,
    /// `built_locally`, else `waived` if it depends on a waiver, else `replaced` if it runs on another
    /// library than it was built against, or else `accepted`.
    status: &'static str,
    action: ActionId,
    /// Both are `None` if the output has no files.
    output: Option<BlobRef>,
    path: Option<PathBuf>,
    is_yanked: bool,
    is_stale: bool,
    /// Absent for a package that is only a dependency.
    #[serde(flatten)]
    root: Option<&'a InstalledRoot>,
}

#[derive(Serialize)]
struct GenerationRow {
    number: u64,
    is_current: bool,
    packages: Vec<OutputRef>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let profile = arguments.profile.open_profile(context)?;
    if arguments.generations {
        let rows = list_generations(&profile).map_err(convert_client_error)?;
        return context.print_report(&rows, |rows| {
            format_table(rows.iter().map(format_generation))
        });
    }
    let manifest = profile
        .read_current()
        .map_err(convert_client_error)?
        .manifest;
    let yanks = warn_of_yanks(&manifest, context)?;
    for (name, root) in &manifest.roots {
        let is_earlier_build = |replacement: &InstalledReplacement| {
            replacement
                .packages
                .iter()
                .all(|package| package.name != name.package)
        };
        if root.replacement.as_ref().is_some_and(is_earlier_build) {
            context.print_warning(format_args!(
                "{name} may embed replaced code until it is rebuilt"
            ));
        }
    }
    let mut rows = list_packages(
        &manifest,
        &yanks,
        &Store::new(&context.get_directories()?.data),
    );
    rows.retain(|row| arguments.all || row.root.is_some());
    if rows.is_empty() {
        context.print_progress(format_args!(
            "Profile {} has no packages",
            profile.get_name()
        ));
    }
    context.print_report(&rows, |rows| format_table(rows.iter().map(format_package)))
}

fn list_packages<'a>(manifest: &'a Manifest, yanks: &[Yank], store: &Store) -> Vec<PackageRow<'a>> {
    let now = get_unix_seconds();
    let replaced_actions = manifest.list_replaced_actions();
    let create_row = |(package, root): (&'a InstalledPackage, Option<&'a InstalledRoot>)| {
        let is_waived = package.waived_by.is_some()
            || root.is_some_and(|root| !root.waived_packages.is_empty());
        PackageRow {
            name: &package.name,
            version: &package.version,
            output_name: &package.output_name,
            status: match (package.local_run.is_some(), is_waived) {
                (true, _) => "built_locally",
                (_, true) => "waived",
                _ if root.map_or(replaced_actions.contains(&package.action), |root| {
                    root.replacement.is_some()
                }) =>
                {
                    "replaced"
                }
                _ => "accepted",
            },
            action: package.action,
            output: package.output,
            path: package.get_tree_id().map(|id| store.get_path(id)),
            is_yanked: yanks.iter().any(|yank| yank.covers_package(package)),
            is_stale: root.is_some_and(|root| now > root.expires_at),
            root,
        }
    };
    let mut rows: Vec<_> = manifest
        .list_packages()
        .into_iter()
        .map(create_row)
        .collect();
    rows.sort_by_key(|row| {
        (
            row.name,
            !row.output_name.is_default(),
            row.output_name,
            row.root.is_none(),
            row.version,
        )
    });
    rows
}

fn format_package(row: &PackageRow) -> [String; 4] {
    let origin = match row.root {
        Some(root) => format!(
            "{} release {}{}{}",
            root.channel,
            root.release_sequence,
            if root.is_pinned { " (pinned)" } else { "" },
            if row.is_stale { " (stale)" } else { "" }
        ),
        None => "dependency".to_owned(),
    };
    let name = OutputRef {
        package: row.name.clone(),
        output: row.output_name.clone(),
    };
    let replacement = row.root.and_then(|root| root.replacement.as_ref());
    let replacement =
        replacement.map(|replacement| format!(" ({})", format_replacement(replacement)));
    [
        name.to_string(),
        row.version.to_owned(),
        row.status.to_owned(),
        origin + if row.is_yanked { " (yanked)" } else { "" } + &replacement.unwrap_or_default(),
    ]
}

fn list_generations(profile: &Profile) -> Result<Vec<GenerationRow>, ClientError> {
    let current_number = profile.read_current()?.number;
    let create_row = |number| {
        let packages = profile
            .read_generation(number)?
            .manifest
            .roots
            .into_keys()
            .collect();
        Ok(GenerationRow {
            number,
            is_current: number == current_number,
            packages,
        })
    };
    profile
        .list_generation_numbers()?
        .into_iter()
        .map(create_row)
        .collect()
}

fn format_generation(row: &GenerationRow) -> [String; 3] {
    let names: Vec<_> = row.packages.iter().map(OutputRef::to_string).collect();
    [
        row.number.to_string(),
        if row.is_current { "current" } else { "" }.to_owned(),
        names.join(" "),
    ]
}
