//! Groups failed packages by the error in their logs.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;
use std::time::Duration;

use futures::StreamExt;
use hearth_api::status::PackageReport;
use hearth_core::{BlobRef, PackageName};
use hearth_transfer::Fetcher;
use parking_lot::Mutex;
use regex::Regex;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use crate::fetch_log;

const MAX_CONCURRENT_DOWNLOADS: usize = 8;
/// The number of operators' logs that are tried for one package.
const MAX_ATTEMPT_COUNT: usize = 2;
/// The number of lines at the end of a log that are searched.
const MAX_SEARCHED_LINE_COUNT: usize = 300;
const MAX_LINE_CHARACTERS: usize = 300;
const MAX_CACHED_LINE_COUNT: usize = 10_000;

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// Matches a line that only passes on the failure of another program, or reports none.
static SECONDARY_LINE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?x) ^$ | ^hearth:\ .*\ exited\ with\ code | (returned|with)\ (non-zero\ )?exit\ (code|status)
        | ^g?make(\[\d+\])?:\ (\*\*\*\ (\[|Waiting)|Leaving|Entering) | ^collect2: | ^ninja:\ build\ stopped
        | ^compilation\ terminated | ^error:\ (could\ not\ compile|aborting\ due) | ^E:\ pybuild
        | ^tar:\ Exiting | ^Errors\ were\ encountered | ^Execution\ halted | compilation\ aborted\ at | ^Compilation\ failed\ in
        | (?i:warning:) | ^\d*\ *\| | ^\d+\ errors?\ generated",
    )
});
static ERROR_LINE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?x) ^hearth: | ^E: | (^|\ )(?i:error|fatal)([:\[]|\ at\ |\ TS\d) | (Error|Exception): | \[ERROR\] | \*\*\*\ \w
        | undefined\ reference | not\ found$ | No\ such\ file | Can't\ locate | :\ [Cc]annot\ | \bFAIL(ED)?\b | Segmentation\ fault",
    )
});
static ESCAPE_SEQUENCE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"\x1b\[[0-9;]*[mK]"));
/// Matches what differs between two occurrences of one error: a source location, a path in the build's
/// own directories, or a number. The group `kept` is a number that names the cause.
static VARIABLE_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?<kept>\b(code|status|signal) \d+\b)|^\S+:\d+(:\d+)?: ?|\S+ line \d+|/(build|tmp)/\S*|\b(0x[0-9a-f]+|\d+)\b",
    )
});

/// Packages that fail with the same error.
#[derive(Debug, PartialEq, Serialize)]
pub struct FailureGroup {
    /// That of the first package, or `None` if no log is available. Escape it before display.
    pub error_line: Option<String>,
    pub packages: Vec<PackageName>,
}

impl FailureGroup {
    pub fn get_cause(&self) -> &str {
        let error_line = self.error_line.as_deref();
        error_line.unwrap_or("no mirror has supplied a log")
    }
}

/// Returns the last line of `log` that states an error of its own, or else its last informative line.
pub fn extract_error_line(log: &str) -> String {
    let lines = log.lines().rev().take(MAX_SEARCHED_LINE_COUNT).map(|line| {
        let line = ESCAPE_SEQUENCE.replace_all(line, "");
        String::from_iter(line.trim().chars().take(MAX_LINE_CHARACTERS))
    });
    let lines = Vec::from_iter(lines);
    let mut primary_lines = lines.iter().filter(|line| !SECONDARY_LINE.is_match(line));
    let error_line = primary_lines.clone().find(|line| ERROR_LINE.is_match(line));
    let line = error_line.or(primary_lines.next()).or(lines.first());
    line.cloned().unwrap_or_default()
}

/// Returns the words of `line` that are equal in two occurrences of one error.
pub fn normalize_error_line(line: &str) -> String {
    let line = VARIABLE_TEXT.replace_all(line, " $kept ");
    let is_name_character = |character: char| character.is_alphanumeric() || character == '-';
    let words = line.split(|character| !is_name_character(character));
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}

/// Returns for each package a key that is equal for those that fail with the same error. A package's
/// own name is part of its error only if another package reports that error with the same name.
pub fn list_cause_keys<'a>(
    lines: impl Iterator<Item = (&'a PackageName, Option<&'a str>)>,
) -> Vec<Option<String>> {
    let lines = Vec::from_iter(lines.map(|(name, line)| (name, line.map(normalize_error_line))));
    let mut foreign_lines = HashSet::new();
    for (name, line) in &lines {
        let lacks_name = |line: &&String| line.split(' ').all(|word| word != name.as_str());
        foreign_lines.extend(line.as_ref().filter(lacks_name));
    }
    let create_key = |(name, line): &(&PackageName, Option<String>)| {
        let line = line.as_ref()?;
        let keeps_name = foreign_lines.contains(line);
        let words = line.split(' ');
        Some(Vec::from_iter(words.filter(|word| keeps_name || *word != name.as_str())).join(" "))
    };
    lines.iter().map(create_key).collect()
}

/// Returns the largest group first.
fn group_lines(lines: Vec<(PackageName, Option<String>)>) -> Vec<FailureGroup> {
    let mut groups = Vec::new();
    let mut group_indexes = HashMap::new();
    let keys = list_cause_keys(lines.iter().map(|(name, line)| (name, line.as_deref())));
    for ((package, error_line), key) in lines.into_iter().zip(keys) {
        let index = *group_indexes.entry(key).or_insert(groups.len());
        if index == groups.len() {
            groups.push(FailureGroup {
                error_line,
                packages: Vec::new(),
            });
        }
        groups[index].packages.push(package);
    }
    groups.sort_by_key(|group| Reverse(group.packages.len()));
    groups
}

/// Downloads failure logs, and caches their error lines.
#[derive(Default)]
pub struct FailureCauses {
    error_lines: Mutex<HashMap<BlobRef, String>>,
}

impl FailureCauses {
    /// Groups those of `packages` that have a failure log. A log that takes longer than `timeout` counts
    /// as unavailable.
    pub async fn group_failures(
        &self,
        fetcher: &Fetcher,
        packages: &[PackageReport],
        timeout: Duration,
    ) -> Vec<FailureGroup> {
        let deadline = Instant::now() + timeout;
        let mut requests = Vec::new();
        for package in packages
            .iter()
            .filter(|package| !package.failures.is_empty())
        {
            requests.push(async move {
                let line = timeout_at(deadline, self.fetch_error_line(fetcher, package)).await;
                (package.name.clone(), line.ok().flatten())
            });
        }
        let lines = futures::stream::iter(requests).buffered(MAX_CONCURRENT_DOWNLOADS);
        group_lines(lines.collect().await)
    }

    async fn fetch_error_line(&self, fetcher: &Fetcher, package: &PackageReport) -> Option<String> {
        for failure in package.failures.iter().take(MAX_ATTEMPT_COUNT) {
            if let Some(line) = self.error_lines.lock().get(&failure.blob) {
                return Some(line.clone());
            }
            if let Ok(log) = fetch_log(fetcher, failure.blob).await {
                let line = extract_error_line(&log);
                let mut error_lines = self.error_lines.lock();
                if error_lines.len() >= MAX_CACHED_LINE_COUNT {
                    error_lines.clear();
                }
                error_lines.insert(failure.blob, line.clone());
                return Some(line);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_with_five_causes_form_five_groups() {
        let format_log = |index: usize, name: &str| {
            let cause = match index % 5 {
                0 => format!(
                    "src/{name}.c:{index}:10: \x1b[31mfatal error:\x1b[m popt.h: No such file or directory\n   \
                     {index} | #include <popt.h>\n      |          ^~~~~~~~\ncompilation terminated."
                ),
                1 => format!(
                    "  File \"/build/{name}/setup.py\", line {index}\nModuleNotFoundError: No module named 'imp'\n\
                     E: pybuild pybuild:389: build: plugin distutils failed with: exit code=1"
                ),
                2 => format!(
                    "/build/{name}.o:(.text+0x{index:x}): undefined reference to `crypt'\n\
                     collect2: error: ld returned 1 exit status"
                ),
                3 => format!(
                    "Can't locate Module/Build.pm in @INC at {name}.PL line {index}.\n\
                     BEGIN failed--compilation aborted at {name}.PL line {index}."
                ),
                _ => format!("the license of {name} has expired"),
            };
            format!(
                "checking for gcc... gcc -Werror\n{cause}\nmake[1]: *** [Makefile:{index}: {name}] Error 1\n\
                 make[1]: Leaving directory '/build/{name}'\n\
                 dh_auto_build: error: make -j4 returned exit code 2\n\
                 dpkg-buildpackage: error: debian/rules binary subprocess returned exit status 2\n\
                 hearth: the build exited with code 2\n"
            )
        };
        let lines = (0..200).map(|index| {
            let name = format!("package{index}");
            let line = extract_error_line(&format_log(index, &name));
            (name.parse().unwrap(), Some(line))
        });
        let groups = group_lines(lines.collect());
        assert!(
            groups.iter().all(|group| group.packages.len() == 40),
            "{groups:?}"
        );
        assert_eq!(
            Vec::from_iter(groups.iter().flat_map(|group| &group.error_line)),
            [
                "src/package0.c:0:10: fatal error: popt.h: No such file or directory",
                "ModuleNotFoundError: No module named 'imp'",
                "/build/package2.o:(.text+0x2): undefined reference to `crypt'",
                "Can't locate Module/Build.pm in @INC at package3.PL line 3.",
                "the license of package4 has expired",
            ]
        );
    }

    #[test]
    fn log_without_an_error_gives_its_last_line() {
        let line = "hearth: the build exited with code 1";
        assert_eq!(extract_error_line(&format!("{line}\n")), line);
        assert_eq!(extract_error_line(""), "");
    }
}
