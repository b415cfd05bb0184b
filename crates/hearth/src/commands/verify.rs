use std::path::PathBuf;

use anyhow::anyhow;
use hearth_import::{EntryReport, LockFile, ReleaseReader, Verdict};
use serde::Serialize;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_names, format_table};
use crate::freshness::{create_not_known_error, print_graph_freshness};
use crate::selection::{ReleaseArguments, convert_fetch_error};

/// Say for each package of a lock file whether witnesses rebuilt it from its source.
///
/// A package is `identical` to its rebuild, `equivalent` with the same files, `differs`, or is
/// `not covered`. The exit status is 3 for the last two.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A uv.lock, pylock.toml or package-lock.json.
    lock_file: PathBuf,
    /// Exit with status 3 only if a package differs.
    #[arg(long)]
    allow_uncovered: bool,
    #[command(flatten)]
    release: ReleaseArguments,
}

#[derive(Serialize)]
struct Report {
    channel: hearth_core::ChannelName,
    release: u64,
    packages: Vec<EntryReport>,
}

impl Report {
    fn count_packages(&self, verdict: Verdict) -> usize {
        self.packages
            .iter()
            .filter(|package| package.finding.verdict == verdict)
            .count()
    }
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let lock = LockFile::read(&arguments.lock_file)?;
    let client = arguments.release.open_client(context)?;
    let channel = client.get_settings().channel.clone();
    let report = context.block_on(async {
        let reader = ReleaseReader::open(&client, arguments.release.query.release).await?;
        print_graph_freshness(&reader.head, context);
        let report = Report {
            channel,
            release: reader.head.release.sequence,
            packages: lock.verify_entries(&reader).await?,
        };
        if report.count_packages(Verdict::NotCovered) > 0 && !reader.head.freshness.is_conclusive()
        {
            return Err(create_not_known_error(
                "whether a later release covers more packages",
                reader.head.cosigned_at,
            ));
        }
        Ok(report)
    });
    let report = report.map_err(convert_fetch_error)?;
    context.print_report(&report, format_report)?;
    let (error, hint) = match [Verdict::Differs, Verdict::NotCovered]
        .map(|verdict| report.count_packages(verdict))
    {
        [0, 0] => return Ok(()),
        [0, _] if arguments.allow_uncovered => return Ok(()),
        [0, count] => (
            anyhow!("no rebuild covers {}", format_count(count, "package")),
            "--allow-uncovered accepts that; the channel's maintainers can add rebuilds with `hearth import`",
        ),
        [count, _] => (
            anyhow!("the rebuild differs for {}", format_count(count, "package")),
            "--json lists every file",
        ),
    };
    Err(ExitStatus::Refused.wrap_with_hint(error, hint))
}

fn format_report(report: &Report) -> String {
    let rows = report.packages.iter().map(
        |EntryReport {
             name,
             version,
             finding,
             ..
         }| {
            let details = finding
                .reason
                .clone()
                .unwrap_or_else(|| format_names(&finding.differences));
            [
                name.clone(),
                version.clone(),
                finding.verdict.as_str().to_owned(),
                details,
            ]
        },
    );
    let verdicts = [
        Verdict::Identical,
        Verdict::Equivalent,
        Verdict::Differs,
        Verdict::NotCovered,
    ];
    let counts =
        verdicts.map(|verdict| format!("{} {}", report.count_packages(verdict), verdict.as_str()));
    format!(
        "{}{} release {}: {}",
        format_table(rows),
        report.channel,
        report.release,
        counts.join(", ")
    )
}
