//! The date of the newest `InRelease` of each suite that an output directory has seen.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hearth_io::WithHint;
use hearth_io::fs::{ignore_not_found, write_durable};

use crate::Archive;
use crate::archive::Suite;

/// An older `InRelease` is still validly signed, and would take back the updates of its suite.
#[derive(Default)]
pub struct SuiteDates {
    path: PathBuf,
    /// By the requested name, and by the pair of `Suite` and `Codename`. Suites may share a codename.
    unix_seconds: BTreeMap<String, u64>,
}

fn format_key(suite: &Suite) -> String {
    suite.signed_names.join(" ")
}

impl SuiteDates {
    pub fn read(output_directory: &Path) -> anyhow::Result<Self> {
        let path = output_directory.join("debian/suite-dates.json");
        let unix_seconds = match ignore_not_found(fs_err::read(&path))? {
            Some(bytes) => serde_json::from_slice(&bytes)
                .with_context(|| format!("cannot parse {}", path.display()))
                .with_hint("delete the file, and import again")?,
            None => BTreeMap::new(),
        };
        Ok(Self { path, unix_seconds })
    }

    pub(crate) fn check_suite(&self, suite: &Suite) -> anyhow::Result<()> {
        // A release of Debian changes the pair, so the state before it is found by the requested name.
        let key = format_key(suite);
        let min_seconds =
            [&key, &suite.name].map(|key| self.unix_seconds.get(key).copied().unwrap_or(0));
        let min_seconds = min_seconds[0].max(min_seconds[1]);
        ensure!(
            suite.unix_seconds >= min_seconds,
            "the InRelease of {} at {} is older by {} s than the one that {} records; use a current \
             mirror, or delete that file to go back",
            suite.name,
            suite.mirror_url,
            min_seconds - suite.unix_seconds,
            self.path.display()
        );
        Ok(())
    }

    /// Raises the dates of `output_directory` to those of `archive`.
    pub fn record_archive(output_directory: &Path, archive: &Archive) -> anyhow::Result<()> {
        Self::read(output_directory)?.record_suites(&archive.suites)
    }

    fn record_suites(&self, suites: &[Suite]) -> anyhow::Result<()> {
        let mut dates = self.unix_seconds.clone();
        for suite in suites {
            for key in [format_key(suite), suite.name.clone()] {
                let seconds = dates.entry(key).or_default();
                *seconds = suite.unix_seconds.max(*seconds);
            }
        }
        if dates != self.unix_seconds {
            write_durable(&self.path, &serde_json::to_vec_pretty(&dates)?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_suite(name: &str, signed_names: [&str; 2], day: u8) -> Suite {
        let [suite, codename] = signed_names;
        let text = format!(
            "Suite: {suite}\nCodename: {codename}\nDate: Mon, {day:02} Jan 2024 00:00:00 UTC\nSHA256:\n"
        );
        Suite::parse(&text, "", name, 0).unwrap()
    }

    #[test]
    fn suites_with_one_codename_have_separate_dates() {
        let directory = tempfile::tempdir().unwrap();
        let read_dates = || SuiteDates::read(directory.path()).unwrap();
        let create_main = |day| create_suite("main", ["main", "main"], day);
        let updates = create_suite("main-updates", ["main-updates", "main"], 9);
        read_dates()
            .record_suites(&[create_main(5), updates])
            .unwrap();
        let is_accepted = |day| read_dates().check_suite(&create_main(day)).is_ok();
        assert_eq!([4, 5].map(is_accepted), [false, true]);
        let renamed = create_suite("main", ["testing", "main"], 4);
        assert!(read_dates().check_suite(&renamed).is_err());
    }

    #[test]
    fn each_suite_only_advances_under_either_name() {
        let directory = tempfile::tempdir().unwrap();
        let read_dates = || SuiteDates::read(directory.path()).unwrap();
        let security_names = ["stable-security", "trixie-security"];
        let create_updates = |day| create_suite("updates", ["updates", "updates"], day);
        for day in [5, 4] {
            let security = create_suite("trixie-security", security_names, day);
            let suites = [security, create_updates(9)];
            read_dates().record_suites(&suites).unwrap();
        }
        for name in security_names {
            let is_accepted = |day| {
                let suite = create_suite(name, security_names, day);
                read_dates().check_suite(&suite).is_ok()
            };
            assert_eq!([4, 5, 6].map(is_accepted), [false, true, true]);
        }
        assert!(read_dates().check_suite(&create_updates(8)).is_err());
    }
}
