//! The subcommands of `hearth import` for toolchains and the registries of languages.

use std::path::PathBuf;

use anyhow::Context as _;
use hearth_import::{ImportReport, Importer, PackageRequest, Toolchain};
use hearth_io::HttpUrl;

use crate::context::Context;
use crate::format::{format_count, format_table};

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Import a toolchain, or replace it. The other importers add the toolchains that a collection lacks.
    Toolchain {
        /// `base` is a shell, GCC, Git and Python from Debian 12. The others are copies of those in PATH.
        name: ToolchainName,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Write recipes that build Rust programs with the crates of their Cargo.lock.
    Cargo(RegistryArguments),
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum ToolchainName {
    #[value(alias = "python")]
    Base,
    Rust,
    Node,
}

#[derive(clap::Args)]
pub(super) struct RegistryArguments {
    /// The registry's packages.
    #[arg(value_name = "NAME[@VERSION]", required_unless_present = "lock")]
    packages: Vec<PackageRequest>,
    /// Import a project's lock file instead.
    #[arg(long, value_name = "FILE", conflicts_with = "packages")]
    lock: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(super) struct OutputArguments {
    /// The collection's directory.
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The Debian mirror for the base toolchain [default: that of this machine's apt].
    #[arg(
        long,
        env = "DEBIAN_MIRROR",
        hide_env_values = true,
        value_name = "URL"
    )]
    debian_mirror: Option<HttpUrl>,
}

impl Command {
    fn get_output(&self) -> &OutputArguments {
        match self {
            Self::Toolchain { output, .. } => output,
            Self::Cargo(registry) => &registry.output,
        }
    }

    async fn import_packages(&self, importer: &Importer<'_>) -> anyhow::Result<ImportReport> {
        let mut report = ImportReport::default();
        match self {
            Self::Toolchain { name, .. } => {
                let toolchain = match name {
                    ToolchainName::Base => Toolchain::Base,
                    ToolchainName::Rust => Toolchain::Rust,
                    ToolchainName::Node => Toolchain::Node,
                };
                report
                    .packages
                    .push(importer.import_toolchain(toolchain).await?);
            }
            Self::Cargo(registry) => {
                if let Some(path) = &registry.lock {
                    report.packages = importer.import_cargo_project(path).await?;
                }
                for request in &registry.packages {
                    let result = importer.import_crate(request).await;
                    report
                        .packages
                        .push(result.with_context(|| format!("cannot import {request}"))?);
                }
            }
        }
        Ok(report)
    }
}

pub(super) fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let output = command.get_output();
    let on_progress = |message| context.print_progress(message);
    let importer = Importer::new(
        &output.output_directory,
        output.debian_mirror.clone(),
        &on_progress,
    )?;
    let report = context.block_on(command.import_packages(&importer))?;
    context.print_report(&report, format_report)
}

fn format_report(report: &ImportReport) -> String {
    let mut text = format!(
        "Imported {}:\n",
        format_count(report.packages.len(), "package")
    );
    let packages = report.packages.iter();
    text +=
        &format_table(packages.map(|package| [package.name.to_string(), package.version.clone()]));
    if !report.skipped.is_empty() {
        text += &format!(
            "\nSkipped {}:\n",
            format_count(report.skipped.len(), "package")
        );
        text += &format_table(
            report
                .skipped
                .iter()
                .map(|(name, reason)| [name.clone(), reason.clone()]),
        );
    }
    text
}
