//! What the version of an advisory covers. The log stores advisories by that text, and never
//! interprets it.

use std::collections::BTreeSet;

use crate::{Advisory, BlobId, BlobRef, PackageName};

const FILE_MARKER: &str = "+build.";
const FILE_DIGIT_COUNT: usize = 16;
const LIBRARY_MARKER: &str = "+for.";
const LIBRARY_DIGIT_COUNT: usize = 8;
const PATCH_MARKER: &str = "+patch.";
const PATCH_DIGIT_COUNT: usize = 8;
const SIBLING_MARKER: &str = "+with.";

/// The builds of one package that an advisory covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum YankScope<'a> {
    /// `VERSION+build.DIGITS`: the output whose blob id starts with these digits, in any version.
    File(&'a str),
    /// `VERSION+patch.DIGITS`: every version that ends with this digest of a patch.
    Patch(&'a str),
    /// `VERSION[+build.DIGITS]+with.DIGITS.DIGITS...`: that output, or else every output, of each
    /// build that has a blob id for all of `siblings`, in any version.
    Combination {
        version: &'a str,
        file: Option<&'a str>,
        siblings: &'a str,
    },
    Version(&'a str),
}

impl<'a> YankScope<'a> {
    pub fn parse(yanked_version: &'a str) -> Self {
        let split_digits = |text: &'a str, marker, digit_count| {
            text.rsplit_once(marker)
                .filter(|(_, digits)| is_hex(digits, digit_count))
        };
        if let Some((prefix, siblings)) = yanked_version.rsplit_once(SIBLING_MARKER)
            && siblings
                .split('.')
                .all(|each| is_hex(each, FILE_DIGIT_COUNT))
        {
            let (version, file) = split_digits(prefix, FILE_MARKER, FILE_DIGIT_COUNT).unzip();
            return Self::Combination {
                version: version.unwrap_or(prefix),
                file,
                siblings,
            };
        }
        let find_digits = |marker, count| Some(split_digits(yanked_version, marker, count)?.1);
        find_digits(FILE_MARKER, FILE_DIGIT_COUNT)
            .map(Self::File)
            .or_else(|| find_digits(PATCH_MARKER, PATCH_DIGIT_COUNT).map(Self::Patch))
            .unwrap_or(Self::Version(yanked_version))
    }

    pub fn depends_on_content(self) -> bool {
        matches!(self, Self::File(_) | Self::Combination { .. })
    }
}

/// Returns the version of the advisory that yanks `blob`, or else every output, in each build that has
/// all of `siblings`.
pub fn format_combination_yank_version(
    version: &str,
    blob: Option<BlobRef>,
    siblings: &[BlobRef],
) -> String {
    let prefix = blob.map_or(version.to_owned(), |blob| {
        format_file_yank_version(version, blob)
    });
    let digits = siblings
        .iter()
        .map(|each| format!("{:.FILE_DIGIT_COUNT$}", each.id));
    format!(
        "{prefix}{SIBLING_MARKER}{}",
        Vec::from_iter(digits).join(".")
    )
}

/// Returns the version of the advisory that yanks only `blob`, an output of a recipe with `version`.
pub fn format_file_yank_version(version: &str, blob: BlobRef) -> String {
    format!("{version}{FILE_MARKER}{:.FILE_DIGIT_COUNT$}", blob.id)
}

/// Returns the end of the version of a recipe whose patch has the hexadecimal `digest`.
pub fn format_patch_suffix(digest: &str) -> String {
    format!("{PATCH_MARKER}{digest:.PATCH_DIGIT_COUNT$}")
}

/// Returns the end of the version of a replacement's check, with the hexadecimal digest of each of its
/// libraries. A yank of that version covers every check that has all of them.
pub fn format_library_suffix(digests: impl Iterator<Item = String>) -> String {
    let digits = Vec::from_iter(digests.map(|digest| format!("{digest:.LIBRARY_DIGIT_COUNT$}")));
    format!("{LIBRARY_MARKER}{}", digits.join("."))
}

/// Returns the digests that [`format_library_suffix`] has added to `version`.
pub fn parse_library_suffix(version: &str) -> Option<BTreeSet<&str>> {
    let digests = version.rsplit_once(LIBRARY_MARKER)?.1.split('.');
    digests
        .map(|digits| is_hex(digits, LIBRARY_DIGIT_COUNT).then_some(digits))
        .collect()
}

fn is_hex(digits: &str, digit_count: usize) -> bool {
    digits.len() == digit_count && digits.bytes().all(|each| each.is_ascii_hexdigit())
}

/// Whether the yank of `yanked_version` covers the output `blob` of the same package's `version`.
/// `build` has the known outputs of its build.
pub fn is_covered_by_yank(
    yanked_version: &str,
    version: &str,
    blob: Option<BlobRef>,
    build: &[BlobId],
) -> bool {
    let is_blob = |digits| blob.is_some_and(|blob| blob.id.to_string().starts_with(digits));
    let is_in_build = |digits| build.iter().any(|id| id.to_string().starts_with(digits));
    yanked_version == version
        || parse_library_suffix(yanked_version)
            .zip(parse_library_suffix(version))
            .is_some_and(|(yanked_digests, digests)| yanked_digests.is_subset(&digests))
        || match YankScope::parse(yanked_version) {
            YankScope::File(digits) => is_blob(digits),
            YankScope::Combination { file, siblings, .. } => {
                file.is_none_or(is_blob) && siblings.split('.').all(is_in_build)
            }
            scope => scope == YankScope::parse(version),
        }
}

impl Advisory {
    /// `blob` is `None` for an output that has no accepted files.
    pub fn covers_output(
        &self,
        name: &PackageName,
        version: &str,
        blob: Option<BlobRef>,
        build: &[BlobId],
    ) -> bool {
        self.package == *name && is_covered_by_yank(&self.version, version, blob, build)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn yank_of_a_combination_needs_all_of_its_files() {
        let [tool, data, library] = [b"a", b"b", b"c"].map(|nar| BlobRef::from_nar(nar));
        for (file, blob, build, expected) in [
            (Some(tool), tool, &[data.id, library.id][..], true),
            (Some(tool), tool, &[data.id], false),
            (Some(tool), data, &[data.id, library.id], false),
            (None, data, &[data.id, library.id], true),
            (None, data, &[], false),
        ] {
            let yank = format_combination_yank_version("1+patch.0123abcd", file, &[data, library]);
            assert_eq!(
                is_covered_by_yank(&yank, "2", Some(blob), build),
                expected,
                "{yank}"
            );
        }
    }

    #[test]
    fn yank_of_a_file_or_a_patch_holds_in_every_version() {
        let [blob, other_blob] = [b"a", b"b"].map(|nar| BlobRef::from_nar(nar));
        let file = &*format_file_yank_version("1+patch.0123abcd", blob);
        for (yanked_version, version, blob, expected) in [
            ("1", "1", None, true),
            ("1", "1+patch.0123abcd", None, false),
            (file, "1+b1", Some(blob), true),
            (file, "1+patch.0123abcd", Some(other_blob), false),
            (file, "1", None, false),
            (file, file, None, true),
            ("1+patch.0123abcd", "1+deb13u1+patch.0123abcd", None, true),
            ("1+patch.0123abcd", "1+patch.0123abce", None, false),
            ("1+patch.1", "2+patch.1", None, false),
            ("1+build.", "2", Some(blob), false),
        ] {
            let actual = is_covered_by_yank(yanked_version, version, blob, &[]);
            assert_eq!(actual, expected, "{yanked_version} {version}");
        }
    }
}
