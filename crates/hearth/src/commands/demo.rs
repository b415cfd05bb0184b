use std::path::Path;
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context as _, ensure};
use hearth_blob::BlobDirectory;
use hearth_devnet::{Devnet, DevnetOptions, Role};

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::sample::{CORE_FILE_NAME, write_sample_collection};

/// Roll out a change on a temporary local network, showing each command.
#[derive(clap::Args)]
pub(crate) struct Arguments {}

pub(crate) fn run(_: Arguments, context: &Context) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let directory = tempfile::Builder::new().prefix("hearth-demo-").tempdir()?;
    let demo = Demo {
        directory: directory.path(),
        context,
    };
    let result = context.block_on(async {
        tokio::select! {
            result = demo.show_rollout() => result,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        }
    });
    hearth_io::remove_tree(&directory.keep())?;
    result?;
    let seconds = started_at.elapsed().as_secs_f64();
    context.print_report(&serde_json::json!({"elapsed_seconds": seconds}), |_| {
        format!(
            "\nStopped the network after {seconds:.1} s. `hearth devnet up` starts one to keep."
        )
    })
}

struct Demo<'a> {
    directory: &'a Path,
    context: &'a Context,
}

impl Demo<'_> {
    async fn show_rollout(&self) -> anyhow::Result<()> {
        let options = DevnetOptions::new(self.directory, std::env::current_exe()?);
        self.print_step(&format!(
            "Start {} log replicas, a scheduler, {} mirrors and the builders of {} operators",
            options.replica_count, options.mirror_count, options.operator_count
        ));
        let devnet = Devnet::launch(options).await?;

        self.print_step("A maintainer publishes the sample collection");
        let collection = self.directory.join("collection");
        write_sample_collection(&collection)?;
        let publish = "publish collection --channel stable --key-file keys/publisher.key --wait";
        self.run_hearth(publish, None).await?;

        self.print_step("The core library changes, and everything above it is rebuilt");
        let core_path = collection.join(CORE_FILE_NAME);
        fs_err::write(
            &core_path,
            fs_err::read_to_string(&core_path)?.replace("\"1.0\"", "\"1.1\""),
        )?;
        self.run_hearth(publish, None).await?;

        self.print_step(
            "A developer installs; the first source corrupts every blob and is bypassed",
        );
        let mirror = &devnet.nodes[devnet.list_indexes(Role::Mirror)[0]];
        copy_blobs_corrupted(
            &mirror.get_data_directory(),
            &self.directory.join("corrupt-cache"),
        )?;
        self.run_hearth(
            "init --trust-file trust.toml --channel stable --source corrupt-cache",
            None,
        )
        .await?;
        self.run_hearth("install hello", None).await?;
        self.run_hearth("run hello", None).await?;

        self.print_step(
            "A dependency of `clock` never reproduces, so the client trusts no builder's copy",
        );
        self.run_hearth("install clock", Some(ExitStatus::Refused))
            .await?;
        self.print_step("With the developer's consent, the client builds that one package itself");
        self.run_hearth("install clock --build-locally", None)
            .await?;
        self.run_hearth("why clock", None).await
    }

    fn print_step(&self, description: &str) {
        self.context
            .print_progress(format_args!("\n== {description}"));
    }

    /// Runs this program with `arguments`, and checks that it fails with `expected_failure` or
    /// succeeds. Its output goes to stderr, with the progress messages.
    async fn run_hearth(
        &self,
        arguments: &str,
        expected_failure: Option<ExitStatus>,
    ) -> anyhow::Result<()> {
        self.context
            .print_progress(format_args!("$ hearth {arguments}"));
        let status = tokio::process::Command::new(std::env::current_exe()?)
            .args(arguments.split(' '))
            .current_dir(self.directory)
            .env("HEARTH_HOME", self.directory.join("home"))
            .env("HEARTH_TRUST_FILE", "trust.toml")
            .stdin(Stdio::null())
            .stdout(std::io::stderr())
            .kill_on_drop(true)
            .status()
            .await?;
        let expected_code = expected_failure.map_or(0, |failure| failure as i32);
        ensure!(
            status.code() == Some(expected_code),
            "`hearth {arguments}` ended with {status}, not {expected_code}"
        );
        Ok(())
    }
}

/// Copies a mirror's blobs with one bit flipped in each.
fn copy_blobs_corrupted(mirror_directory: &Path, destination: &Path) -> anyhow::Result<()> {
    let mirror = BlobDirectory::open_read_only(mirror_directory);
    for id in mirror.list_ids()? {
        let mut bytes = fs_err::read(mirror.get_path(id))?;
        *bytes.last_mut().context("a stored blob is empty")? ^= 1;
        hearth_io::fs::write_atomic(&destination.join(hearth_blob::get_blob_path(id)), &bytes)?;
    }
    Ok(())
}
