//! Compares a published archive with its rebuild.

use serde::Serialize;

use crate::archive::{FileDifference, read_tar_gz};
use crate::published::Registry;
use crate::pypi::wheel::{is_metadata_file, is_pure_wheel, read_wheel};

/// From best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The same bytes.
    Identical,
    /// The same members, with the same contents and the same executable, set-id and sticky bits.
    Equivalent,
    NotCovered,
    Differs,
}

impl Verdict {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Identical => "identical",
            Self::Equivalent => "equivalent",
            Self::NotCovered => "not covered",
            Self::Differs => "differs",
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub verdict: Verdict,
    pub reason: Option<String>,
    pub differences: Vec<FileDifference>,
    /// The sdist or the Git commit that the witnesses built.
    pub source: Option<String>,
}

impl Finding {
    fn new(verdict: Verdict) -> Self {
        Self {
            verdict,
            reason: None,
            differences: Vec::new(),
            source: None,
        }
    }

    pub(super) fn with_reason(verdict: Verdict, reason: impl ToString) -> Self {
        Self {
            reason: Some(reason.to_string()),
            ..Self::new(verdict)
        }
    }
}

/// Whether another compiler, or auditwheel, explains a difference in `path`.
fn is_native_build_result(path: &str) -> bool {
    path.ends_with(".so")
        || path.contains(".so.") && path.ends_with(|last: char| last.is_ascii_digit())
        || path.contains(".dist-info/sboms/")
        || is_metadata_file(path, "WHEEL")
        || is_metadata_file(path, "RECORD")
}

pub(super) fn compare_archives(
    registry: Registry,
    file_name: &str,
    published: &[u8],
    rebuilt: &[u8],
) -> Finding {
    let read_archive = |bytes| match registry {
        Registry::Pypi => read_wheel(bytes),
        Registry::Npm => read_tar_gz(bytes, &[]),
    };
    if published == rebuilt {
        return Finding::new(Verdict::Identical);
    }
    // An unreadable published archive must not get the milder verdict, which CI may allow.
    let mut differences = match (read_archive(published), read_archive(rebuilt)) {
        (Ok(published), Ok(rebuilt)) => published.list_differences(&rebuilt),
        (Err(error), _) => {
            return Finding::with_reason(
                Verdict::Differs,
                format!("the published archive is refused: {error:#}"),
            );
        }
        (_, Err(error)) => {
            return Finding::with_reason(
                Verdict::Differs,
                format!("the rebuilt archive is refused: {error:#}"),
            );
        }
    };
    if differences.is_empty() {
        return Finding::new(Verdict::Equivalent);
    }
    if registry == Registry::Pypi && !is_pure_wheel(file_name) {
        differences.retain(|difference| !is_native_build_result(&difference.path));
        if differences.is_empty() {
            return Finding::with_reason(
                Verdict::NotCovered,
                "its native code is not reproduced; its other files match",
            );
        }
    }
    Finding {
        differences,
        ..Finding::new(Verdict::Differs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::zip::tests::create_zip;

    const PURE_WHEEL: &str = "a-1-py3-none-any.whl";
    const NATIVE_WHEEL: &str = "a-1-cp311-cp311-manylinux_2_28_x86_64.whl";
    const CODE: (&str, &str) = ("a.py", "x = 1\n");
    const LIBRARY: (&str, &str) = ("a.so", "1");

    fn compare_wheel(file_name: &str, published: &[(&str, &str)]) -> (Verdict, Vec<String>) {
        let finding = compare_archives(
            Registry::Pypi,
            file_name,
            &create_zip(published),
            &create_zip(&[CODE, LIBRARY]),
        );
        (
            finding.verdict,
            finding
                .differences
                .iter()
                .map(ToString::to_string)
                .collect(),
        )
    }

    #[test]
    fn the_order_of_members_is_no_difference() {
        assert_eq!(
            compare_wheel(PURE_WHEEL, &[CODE, LIBRARY]).0,
            Verdict::Identical
        );
        assert_eq!(
            compare_wheel(PURE_WHEEL, &[LIBRARY, CODE]).0,
            Verdict::Equivalent
        );
    }

    #[test]
    fn planted_added_and_missing_files_are_listed() {
        let (verdict, differences) = compare_wheel(
            PURE_WHEEL,
            &[("a.py", "x = 1\nimport planted\n"), ("b.pth", "")],
        );
        assert_eq!(verdict, Verdict::Differs);
        assert_eq!(
            differences,
            [
                "a.py (changed)",
                "a.so (only rebuilt)",
                "b.pth (only published)"
            ]
        );
    }

    #[test]
    fn native_code_is_not_covered_and_hides_no_other_difference() {
        assert_eq!(
            compare_wheel(NATIVE_WHEEL, &[CODE, ("a.so", "2")]).0,
            Verdict::NotCovered
        );
        assert_eq!(
            compare_wheel(PURE_WHEEL, &[CODE, ("a.so", "2")]).0,
            Verdict::Differs
        );
        let planted = compare_wheel(NATIVE_WHEEL, &[CODE, ("a.so", "2"), ("a.so.pth", "")]);
        assert_eq!(
            planted,
            (
                Verdict::Differs,
                vec!["a.so.pth (only published)".to_owned()]
            )
        );
    }

    #[test]
    fn an_ambiguous_published_archive_differs() {
        assert_eq!(
            compare_wheel(PURE_WHEEL, &[("./a.py", CODE.1), LIBRARY]).0,
            Verdict::Differs
        );
    }
}
