use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use hearth_debian::{Archive, ImportReport, RebuildPolicy, Selection, SuiteDates, import_sources};
use hearth_io::HttpUrl;

use crate::context::Context;
use crate::format::{format_count, format_table};

/// Write recipes for the packages of another distribution or of a language's registry.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write recipes that build Debian sources with their own debian/rules.
    ///
    /// Each source becomes a package, and each of its .deb files an output. Sources that the directory
    /// already has are updated. Build dependencies that are not selected, or that are in a cycle, are
    /// pinned binaries of the archive.
    Debian(DebianArguments),
    #[command(flatten)]
    Language(super::import_language::Command),
}

#[derive(clap::Args)]
pub(super) struct DebianArguments {
    /// The names of source packages. `SOURCE/SUITE` takes one from a suite such as `trixie-backports`.
    #[arg(value_name = "SOURCE")]
    sources: Vec<String>,
    /// Also import this source or binary, and the sources that directly depend on it. Repeatable.
    #[arg(long, value_name = "NAME")]
    dependents_of: Vec<String>,
    /// Import every source that has a binary for amd64.
    #[arg(long)]
    all: bool,
    /// Which sources an update of the archive rebuilds: those that it changes, also those that
    /// directly depend on them, or all with a changed input [default: that of the previous import,
    /// or else transitive].
    #[arg(
        long,
        value_name = "POLICY",
        value_parser = PossibleValuesParser::new(RebuildPolicy::ALL.map(RebuildPolicy::as_str))
            .try_map(|text| RebuildPolicy::parse(&text).ok_or("unknown policy")),
    )]
    rebuild: Option<RebuildPolicy>,
    /// Give this source a current root, even if --rebuild would keep its recipe. Repeatable.
    #[arg(long, value_name = "SOURCE")]
    refresh: Vec<String>,
    /// The collection's directory. The recipes go into its subdirectory `debian`.
    #[arg(long, value_name = "DIRECTORY")]
    pub(super) output_directory: PathBuf,
    #[command(flatten)]
    pub(super) archive: ArchiveArguments,
}

#[derive(clap::Args)]
pub(super) struct ArchiveArguments {
    /// The suite or its codename, such as `trixie`. Repeat it to add `trixie-security` or `trixie-updates`.
    #[arg(long, required = true)]
    suite: Vec<String>,
    /// The URL of a Debian mirror: the directory that has `dists` and `pool`. Repeatable: a suite comes from
    /// the first mirror that has it.
    #[arg(long, value_name = "URL", required = true)]
    mirror: Vec<HttpUrl>,
    /// The binary OpenPGP keyring with the archive's signing keys.
    #[arg(
        long,
        value_name = "FILE",
        default_value = "/usr/share/keyrings/debian-archive-keyring.gpg"
    )]
    keyring: PathBuf,
}

impl ArchiveArguments {
    pub(super) async fn open_archive(&self) -> anyhow::Result<Archive> {
        Archive::open(
            &self.mirror,
            &self.suite,
            &self.keyring,
            &SuiteDates::default(),
        )
        .await
    }
}

impl DebianArguments {
    /// Takes no suite in an older state than the output directory has seen.
    /// The mirror `first_index` is asked first.
    pub(super) async fn open_current_archive(&self, first_index: usize) -> anyhow::Result<Archive> {
        let archive = &self.archive;
        let mut mirror_urls = archive.mirror.clone();
        mirror_urls.rotate_left(first_index);
        let dates = SuiteDates::read(&self.output_directory)?;
        Archive::open(&mirror_urls, &archive.suite, &archive.keyring, &dates).await
    }

    pub(super) fn count_mirrors(&self) -> usize {
        self.archive.mirror.len()
    }

    pub(super) fn to_selection(&self) -> Selection {
        Selection {
            sources: self.sources.clone(),
            dependents_of: self.dependents_of.clone(),
            includes_all: self.all,
            rebuild_policy: self.rebuild,
            refreshed_sources: self.refresh.clone(),
            ..Selection::default()
        }
    }

    pub(super) async fn import_selection(
        &self,
        archive: &Archive,
        selection: &Selection,
        context: &Context,
    ) -> anyhow::Result<ImportReport> {
        let report = import_sources(archive, selection, &self.output_directory).await?;
        if let Some(url) = self.archive.mirror.iter().find(|url| url.has_credentials()) {
            context.print_warning(format_args!(
                "the recipes omit the credentials of {url}; `build` and `publish` read them from ~/.netrc or $NETRC"
            ));
        }
        Ok(report)
    }
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let arguments = match arguments.command {
        Command::Debian(arguments) => arguments,
        Command::Language(command) => return super::import_language::run(command, context),
    };
    let report = context.block_on(async {
        let archive = arguments.open_current_archive(0).await?;
        arguments
            .import_selection(&archive, &arguments.to_selection(), context)
            .await
    })?;
    context.print_report(&report, format_report)
}

pub(super) fn format_report(report: &ImportReport) -> String {
    let mut text = format!(
        "Imported {} and {}: wrote {}, removed {}\n",
        format_count(report.source_count, "source"),
        format_count(report.pinned_binary_count, "pinned binary package"),
        format_count(report.written_file_count, "file"),
        report.removed_file_count,
    );
    for (action, reasons) in [("import", &report.unresolved), ("update", &report.outdated)] {
        if !reasons.is_empty() {
            text += &format!(
                "\nCannot {action} {}:\n",
                format_count(reasons.len(), "source")
            );
            text += &format_table(
                reasons
                    .iter()
                    .map(|(name, reason)| [name.clone(), reason.clone()]),
            );
        }
    }
    text
}
