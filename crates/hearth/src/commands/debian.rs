mod export;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::anyhow;
use hearth_client::Directories;
use hearth_core::ChannelName;
use hearth_debian::{
    ChannelIndex, Comparison, Verdict, check_apt_files, compare_channel, get_default_apt_home,
    serve_apt_method, serve_apt_worker, set_up_apt,
};

use super::debian_follow;
use super::import::ArchiveArguments;
use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_table};
use crate::freshness::print_graph_freshness;
use crate::selection::QueryArguments;

/// Use a channel of Debian packages: install from it with apt, compare it with the archive, export it, or keep it current.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make apt install from a channel. Run it as root.
    ///
    /// It runs `init` for the client /var/lib/hearth-apt, or that of --home, and writes apt's source
    /// and method. It replaces the source and the pin of an earlier setup.
    SetupApt(Box<super::init::Arguments>),
    Compare(Box<CompareArguments>),
    ExportRepository(Box<export::Arguments>),
    Follow(Box<debian_follow::Arguments>),
    /// Speak apt's method protocol on stdin and stdout.
    ///
    /// apt starts this command through a symlink methods/hearth, for a source of the
    /// form `deb [trusted=yes] hearth:HOME CHANNEL/`.
    AptMethod {
        /// Answer only the requests for this client, as a child process of the method.
        #[arg(long, hide = true)]
        worker_home: Option<PathBuf>,
    },
    /// Fail if a .deb file whose path is on stdin is a build that may not be installed.
    ///
    /// apt runs this command before dpkg, because it takes files from its cache without the method.
    AptHook {
        /// The channel whose builds are checked.
        channel: ChannelName,
    },
}

/// Show which of a channel's .deb files are bit-identical to the archive's.
///
/// It fails if a file differs from the archive's file of the same version.
#[derive(clap::Args)]
struct CompareArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    query: QueryArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    match arguments.command {
        Command::Compare(arguments) => context.block_on(compare_binaries(*arguments, context)),
        Command::ExportRepository(arguments) => {
            context.block_on(export::export_channel(*arguments, context))
        }
        Command::Follow(arguments) => {
            context.block_on(debian_follow::follow_archive(*arguments, context))
        }
        Command::SetupApt(arguments) => set_up_channel(*arguments, context),
        Command::AptHook { channel } => context.block_on(async {
            let warnings =
                check_apt_files(&get_apt_home(context)?, &channel, std::io::stdin().lock()).await?;
            warnings
                .iter()
                .for_each(|warning| context.print_warning(warning));
            Ok(())
        }),
        Command::AptMethod {
            worker_home: Some(home),
        } => context.block_on(serve_apt_worker(
            &home,
            std::io::stdin().lock(),
            std::io::stdout(),
        )),
        Command::AptMethod { worker_home: None } => {
            serve_apt_method(std::io::stdin().lock(), std::io::stdout(), |home| {
                let mut command = std::process::Command::new(get_program_path());
                command
                    .args(["debian", "apt-method", "--worker-home"])
                    .arg(home);
                command
            })
        }
    }
}

/// apt's `argv[0]` need not exist, and `current_exe` needs /proc, which a chroot may lack.
fn get_program_path() -> &'static OsStr {
    OsStr::from_bytes(rustix::param::linux_execfn().to_bytes())
}

fn get_apt_home(context: &Context) -> anyhow::Result<PathBuf> {
    match context.get_home() {
        Some(home) => Ok(std::path::absolute(home)?),
        None => get_default_apt_home(),
    }
}

fn set_up_channel(arguments: super::init::Arguments, context: &Context) -> anyhow::Result<()> {
    let home = get_apt_home(context)?;
    let channel = super::init::initialize_client(arguments, &Directories::under(&home), context)?;
    let source_path = set_up_apt(&home, &channel, &std::path::absolute(get_program_path())?)?;
    context.print_progress(format_args!(
        "Wrote {}; run `apt update`",
        source_path.display()
    ));
    Ok(())
}

async fn compare_binaries(arguments: CompareArguments, context: &Context) -> anyhow::Result<()> {
    let QueryArguments {
        channel,
        release,
        policy,
    } = arguments.query;
    let client = open_client(context, policy.as_deref())?;
    let channel = channel.unwrap_or_else(|| client.get_settings().channel.clone());
    let archive = arguments.archive.open_archive().await?;
    let index = ChannelIndex::fetch(&client, channel, release)
        .await
        .map_err(|error| {
            error
                .downcast()
                .map_or_else(|error| error, convert_client_error)
        })?;
    print_graph_freshness(&index.head, context);
    let comparisons = compare_channel(&index, &archive).await?;
    context.print_report(&comparisons[..], format_comparisons)?;
    match comparisons
        .iter()
        .filter(|each| matches!(each.verdict, Verdict::Different { .. }))
        .count()
    {
        0 => Ok(()),
        count => Err(ExitStatus::Refused.wrap_error(anyhow!(
            "the archive has other bytes for {}",
            format_count(count, "binary package")
        ))),
    }
}

fn format_comparisons(comparisons: &[Comparison]) -> String {
    let format_row = |comparison: &Comparison| {
        let (version, result) = match &comparison.verdict {
            Verdict::Identical { version, .. } => (version.as_str(), "identical"),
            Verdict::Different { version, .. } => (version.as_str(), "different"),
            Verdict::NotInArchive { version } => (version.as_str(), "not in the archive"),
            Verdict::NotInstallable { reason } => ("-", reason.as_str()),
        };
        [
            format!("{}:{}", comparison.source, comparison.binary),
            version.to_owned(),
            result.to_owned(),
        ]
    };
    let identical_count = comparisons
        .iter()
        .filter(|each| matches!(each.verdict, Verdict::Identical { .. }))
        .count();
    format!(
        "{}Identical to the archive: {identical_count} of {}",
        format_table(comparisons.iter().map(format_row)),
        comparisons.len()
    )
}
