//! Shows a client's progress on stderr, and asks for consent to local builds.

use std::io::{IsTerminal, Write};
use std::time::Duration;

use hearth_client::{LocalBuildPlan, Reporter};
use hearth_core::PackageName;
use indicatif::{DecimalBytes, HumanDuration};
use parking_lot::Mutex;

use crate::context::{Context, YELLOW, print_labeled, print_on_stderr};
use crate::format::{format_count, format_table};
use crate::progress::ProgressBar;

pub(crate) struct ProgressReporter {
    bar: Mutex<ProgressBar>,
    is_quiet: bool,
}

impl ProgressReporter {
    pub(crate) fn new(context: &Context) -> Self {
        let bar = context.create_progress_bar();
        Self {
            is_quiet: matches!(bar, ProgressBar::Hidden),
            bar: Mutex::new(bar),
        }
    }
}

fn has_terminal() -> bool {
    std::io::stdin().is_terminal() && std::io::stderr().is_terminal()
}

impl Reporter for ProgressReporter {
    fn report_lock_wait(&self) {
        if !self.is_quiet {
            print_on_stderr("Waiting for another hearth process to release the store");
        }
    }

    fn report_warning(&self, message: &str) {
        print_labeled("warning", YELLOW, message);
    }

    fn report_download(&self, verified_bytes: u64, total_bytes: u64) {
        let message = format!(
            "{} of {} fetched and verified",
            DecimalBytes(verified_bytes),
            DecimalBytes(total_bytes)
        );
        self.bar
            .lock()
            .update(verified_bytes, total_bytes, &message);
    }

    fn report_local_plan(&self, plan: &LocalBuildPlan) {
        if self.is_quiet && !has_terminal() {
            return;
        }
        // Replacing the bar erases it.
        *self.bar.lock() = ProgressBar::new(self.is_quiet);
        let format_seconds = |seconds: u64| {
            format!(
                "roughly {}",
                HumanDuration(Duration::from_secs(seconds.max(1)))
            )
        };
        let rows = plan.builds.iter().map(|build| {
            let purpose = if build.is_installed {
                ""
            } else {
                "needed to build another"
            };
            [
                format!("  {}", build.name),
                build.version.clone(),
                format_seconds(build.expected_seconds),
                purpose.to_owned(),
            ]
        });
        print_on_stderr(&format!(
            "Operators built different outputs for {}, which this machine must build itself:\n{}\n\
             The install downloads {}, and the builds take {}.",
            format_count(plan.builds.len(), "package"),
            format_table(rows).trim_end(),
            DecimalBytes(plan.download_bytes),
            format_seconds(plan.expected_seconds),
        ));
    }

    fn confirm_local_builds(&self) -> bool {
        let mut answer = String::new();
        has_terminal()
            && write!(std::io::stderr(), "Build locally? [y/N] ").is_ok()
            && std::io::stdin().read_line(&mut answer).is_ok()
            && matches!(answer.trim().to_lowercase().as_str(), "y" | "yes")
    }

    fn report_local_builds(
        &self,
        finished_count: usize,
        total_count: usize,
        running: &[&PackageName],
    ) {
        if !running.is_empty() {
            let names = Vec::from_iter(running.iter().map(|name| name.as_str())).join(", ");
            let message =
                format!("{finished_count} of {total_count} built locally; building {names}");
            self.bar
                .lock()
                .update(finished_count as u64, total_count as u64, &message);
        }
    }
}
