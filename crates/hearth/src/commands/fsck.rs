use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::anyhow;
use hearth_api::read_trust_file;
use hearth_io::load_toml;
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{capabilities, set_capabilities, set_thread_res_gid, set_thread_res_uid};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::format_count;

/// Recompute and check the data of a client store, a stopped log replica, a mirror or a cache.
///
/// The exit status is 3 if there is a problem.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// What to check.
    #[arg(default_value = "client", requires_ifs = [("log", "config"), ("mirror", "config"), ("cache", "config")])]
    role: Role,
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE", requires = "role")]
    config: Option<PathBuf>,
    /// Remove damaged data that can be fetched or derived again.
    #[arg(long)]
    repair: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Client,
    Log,
    Mirror,
    Cache,
}

/// The part of a node's configuration that the check of a mirror or a cache reads.
#[derive(Deserialize)]
struct NodePaths {
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    data_directory: PathBuf,
    #[serde(default, deserialize_with = "hearth_io::deserialize_path")]
    trust_file: Option<PathBuf>,
    url: Option<String>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments {
        role,
        config,
        repair,
    } = arguments;
    match (role, config) {
        (Role::Client, None) => {
            let report = hearth_client::check_store(&context.get_directories()?, repair)
                .map_err(convert_client_error)?;
            let scope = format!(
                "{} and {}",
                format_count(report.tree_count, "output"),
                format_count(report.generation_count, "generation")
            );
            let hint = "for an output, run `hearth fsck --repair` and then `hearth upgrade`; for a damaged `state` file, \
                 delete it and install next from a mirror that is current; see \"Repair\" in docs/developers.md";
            print_problems(context, &report, &scope, &report.problems, hint)
        }
        (Role::Client, Some(_)) | (_, None) => Err(ExitStatus::InvalidInput.wrap_error(anyhow!(
            "--config goes with the roles log, mirror and cache"
        ))),
        (Role::Log, Some(config_path)) => check_replica(&config_path, repair, context),
        (Role::Mirror | Role::Cache, Some(config_path)) => {
            check_mirror(role, &config_path, repair, context)
        }
    }
}

/// Makes the files that root creates on this thread, and on those that it spawns, belong to the owner
/// of `directory`, so that the node can use them. Root keeps its capabilities.
pub(super) fn act_as_owner(directory: &Path) -> anyhow::Result<()> {
    if let Ok(metadata) = directory.metadata()
        && geteuid().is_root()
        && metadata.uid() != 0
    {
        let switch_user = || {
            let root_capabilities = capabilities(None)?;
            set_thread_res_gid(None, Gid::from_raw(metadata.gid()), None)?;
            set_thread_res_uid(None, Uid::from_raw(metadata.uid()), None)?;
            set_capabilities(None, root_capabilities)
        };
        switch_user().map_err(|error| {
            anyhow!(
                "cannot act as the owner of {}: {error}",
                directory.display()
            )
        })?;
    }
    Ok(())
}

/// A cache's directory is a mirror's without the evidence and the tables.
fn check_mirror(
    role: Role,
    config_path: &Path,
    repair: bool,
    context: &Context,
) -> anyhow::Result<()> {
    let (paths, base): (NodePaths, _) = (load_toml(config_path)?, config_path.with_file_name(""));
    let directory = base.join(paths.data_directory);
    act_as_owner(&directory)?;
    let blobs = hearth_mirror::check_directory(&directory, repair)?;
    let blob_count = blobs.blob_count as usize + blobs.damaged_blobs.len();
    let (mut problems, mut leaf_count): (Vec<_>, _) =
        (blobs.damaged_blobs.into_values().collect(), 0);
    if let (Role::Mirror, Some(trust_file)) = (role, paths.trust_file) {
        let genesis = read_trust_file(&base.join(trust_file))?;
        match hearth_evidence::check_directory(&directory, &genesis) {
            Ok(0) => problems.push("evidence: the head is missing".into()),
            Ok(count) => {
                leaf_count = count;
                let charter = hearth_evidence::Snapshot::read_charter(&directory, &genesis)?;
                let url = paths.url.as_deref();
                problems.extend(hearth_mirror::check_table(
                    &directory, &genesis, charter, url, repair,
                )?);
            }
            Err(error) => problems.push(format!("evidence: {:#}", anyhow!(error))),
        }
    }
    let report = json!({"blob_count": blob_count, "leaf_count": leaf_count, "problems": problems});
    let scope = format!(
        "{} and evidence of size {leaf_count}",
        format_count(blob_count, "blob")
    );
    let hint = "run with --repair, then restart the node: it fetches the damaged data again";
    print_problems(context, &report, &scope, &problems, hint)
}

fn check_replica(config_path: &Path, repair: bool, context: &Context) -> anyhow::Result<()> {
    let (config, base): (hearth_log::Config, _) =
        (load_toml(config_path)?, config_path.with_file_name(""));
    let genesis = read_trust_file(&base.join(config.trust_file))?;
    let directory = base.join(config.data_directory);
    act_as_owner(&directory)?;
    let report = hearth_log::check_directory(&directory, &genesis, repair)?;
    let scope = format!(
        "a log of size {} and {}",
        report.leaf_count,
        format_count(report.blob_count, "blob")
    );
    let hint =
        "run with --repair, then start the replica: it restores its data from the other replicas";
    print_problems(context, &report, &scope, &report.problems, hint)
}

fn print_problems(
    context: &Context,
    report: &impl Serialize,
    scope: &str,
    problems: &[String],
    hint: &str,
) -> anyhow::Result<()> {
    context.print_report(report, |_| {
        let lines = problems.iter().cloned().chain([format!("Checked {scope}")]);
        lines.collect::<Vec<_>>().join("\n")
    })?;
    if problems.is_empty() {
        return Ok(());
    }
    let error = anyhow!("found {}", format_count(problems.len(), "problem"));
    Err(ExitStatus::Refused.wrap_with_hint(error, hint))
}
