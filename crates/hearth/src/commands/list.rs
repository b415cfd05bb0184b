use std::path::PathBuf;

use hearth_client::{
    ClientError, InstalledPackage, InstalledRoot, Manifest, Profile, Store, get_unix_seconds,
};
use hearth_core::{ActionId, BlobRef, PackageName};
use serde::Serialize;

use crate::client::{ProfileArguments, convert_client_error};
use crate::context::Context;
use crate::format::format_table;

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
    version: &'a str,
    /// `waived` if an action of the build graph is waived, or else `accepted`.
    status: &'static str,
    action: ActionId,
    output: BlobRef,
    path: PathBuf,
    is_stale: bool,
    /// Absent for a package that is only a dependency.
    #[serde(flatten)]
    root: Option<&'a InstalledRoot>,
}

#[derive(Serialize)]
struct GenerationRow {
    number: u64,
    is_current: bool,
    packages: Vec<PackageName>,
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
    let mut rows = list_packages(&manifest, &Store::new(&context.get_directories()?.data));
    rows.retain(|row| arguments.all || row.root.is_some());
    if rows.is_empty() {
        context.print_progress(format_args!(
            "Profile {} has no packages",
            profile.get_name()
        ));
    }
    context.print_report(&rows, |rows| format_table(rows.iter().map(format_package)))
}

fn list_packages<'a>(manifest: &'a Manifest, store: &Store) -> Vec<PackageRow<'a>> {
    let now = get_unix_seconds();
    let create_row = |(id, package): (_, &'a InstalledPackage)| {
        let root = manifest
            .roots
            .get(&package.name)
            .filter(|root| &root.closure_id == id);
        let is_waived = package.waived_by.is_some()
            || root.is_some_and(|root| !root.waived_packages.is_empty());
        PackageRow {
            name: &package.name,
            version: &package.version,
            status: if is_waived { "waived" } else { "accepted" },
            action: package.action,
            output: package.output,
            path: store.get_path(package.output.id),
            is_stale: root.is_some_and(|root| now > root.expires_at),
            root,
        }
    };
    let mut rows: Vec<_> = manifest.packages.iter().map(create_row).collect();
    rows.sort_by_key(|row| (row.name, row.root.is_none()));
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
    [
        row.name.to_string(),
        row.version.to_owned(),
        row.status.to_owned(),
        origin,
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
    let names: Vec<_> = row.packages.iter().map(PackageName::as_str).collect();
    [
        row.number.to_string(),
        if row.is_current { "current" } else { "" }.to_owned(),
        names.join(" "),
    ]
}
