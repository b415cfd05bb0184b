//! The subcommands of `hearth import` for toolchains and the registries of languages.

use std::path::PathBuf;

use anyhow::Context as _;
use hearth_import::{ImportReport, Importer, NpmProject, PackageRequest, Toolchain};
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
    /// Write recipes that rebuild wheels from their sdists, for `hearth verify` and `hearth serve pypi`.
    ///
    /// It needs uv. A name includes its dependencies. The lock file is a uv.lock or a pylock.toml.
    Pypi(RegistryArguments),
    /// Write recipes that install Node.js programs with their locked dependencies.
    Npm {
        /// Instead, write recipes that rebuild each tarball, for `hearth verify`. This fetches the Git
        /// repository that each package names.
        #[arg(long)]
        rebuild: bool,
        /// Also fetch from this host, and so publish what it serves without a password. Repeatable.
        #[arg(long = "public-git-host", value_name = "HOST", requires = "rebuild")]
        public_git_hosts: Vec<String>,
        #[command(flatten)]
        registry: RegistryArguments,
    },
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
            Self::Cargo(registry) | Self::Pypi(registry) | Self::Npm { registry, .. } => {
                &registry.output
            }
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
            Self::Pypi(registry) => {
                report = match &registry.lock {
                    Some(path) => importer.import_pypi_lock(path).await?,
                    None => importer.import_pypi_packages(&registry.packages).await?,
                };
            }
            Self::Npm {
                rebuild,
                public_git_hosts,
                registry,
            } => {
                let mut projects = Vec::new();
                if let Some(path) = &registry.lock {
                    projects.push(NpmProject::read(path).await?);
                }
                for request in &registry.packages {
                    projects.push(
                        NpmProject::resolve(request)
                            .await
                            .with_context(|| format!("cannot resolve {request}"))?,
                    );
                }
                if *rebuild {
                    return importer
                        .import_npm_rebuilds(&projects, public_git_hosts)
                        .await;
                }
                for project in &projects {
                    report
                        .packages
                        .push(importer.import_npm_installation(project).await?);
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
        &context.get_directories()?.cache,
        output.debian_mirror.clone(),
        &on_progress,
    )?;
    let report = context.block_on(command.import_packages(&importer))?;
    context.print_report(&report, format_report)?;
    if report.failed.is_empty() {
        return Ok(());
    }
    let error = anyhow::anyhow!(
        "cannot import {}",
        format_count(report.failed.len(), "package")
    );
    Err(hearth_io::hint::add_hint(
        error,
        "the others are in the collection, which can be published",
    ))
}

fn format_report(report: &ImportReport) -> String {
    let mut text = format!(
        "Imported {}:\n",
        format_count(report.packages.len(), "package")
    );
    let packages = report.packages.iter();
    text +=
        &format_table(packages.map(|package| [package.name.to_string(), package.version.clone()]));
    for (heading, reasons) in [
        ("Skipped", &report.skipped),
        ("Cannot import", &report.failed),
    ] {
        if !reasons.is_empty() {
            text += &format!("\n{heading} {}:\n", format_count(reasons.len(), "package"));
            text += &format_table(
                reasons
                    .iter()
                    .map(|(name, reason)| [name.clone(), reason.clone()]),
            );
        }
    }
    text
}
