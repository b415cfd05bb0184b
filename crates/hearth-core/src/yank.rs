//! What the version of an advisory covers. The log stores advisories by that text, and never
//! interprets it.

use crate::{Advisory, BlobRef, PackageName};

const FILE_MARKER: &str = "+build.";
const FILE_DIGIT_COUNT: usize = 16;
const PATCH_MARKER: &str = "+patch.";
const PATCH_DIGIT_COUNT: usize = 8;

/// The builds of one package that an advisory covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum YankScope<'a> {
    /// `VERSION+build.DIGITS`: the output whose blob id starts with these digits, in any version.
    File(&'a str),
    /// `VERSION+patch.DIGITS`: every version that ends with this digest of a patch.
    Patch(&'a str),
    Version(&'a str),
}

impl<'a> YankScope<'a> {
    pub fn parse(yanked_version: &'a str) -> Self {
        let find_digits = |marker, digit_count| {
            let (_, digits) = yanked_version.rsplit_once(marker)?;
            (digits.len() == digit_count && digits.bytes().all(|each| each.is_ascii_hexdigit()))
                .then_some(digits)
        };
        (find_digits(FILE_MARKER, FILE_DIGIT_COUNT).map(Self::File))
            .or_else(|| find_digits(PATCH_MARKER, PATCH_DIGIT_COUNT).map(Self::Patch))
            .unwrap_or(Self::Version(yanked_version))
    }
}

/// Returns the version of the advisory that yanks only `blob`, an output of a recipe with `version`.
pub fn format_file_yank_version(version: &str, blob: BlobRef) -> String {
    format!("{version}{FILE_MARKER}{:.FILE_DIGIT_COUNT$}", blob.id)
}

/// Returns the end of the version of a recipe whose patch has the hexadecimal `digest`.
pub fn format_patch_suffix(digest: &str) -> String {
    format!("{PATCH_MARKER}{digest:.PATCH_DIGIT_COUNT$}")
}

/// Whether the yank of `yanked_version` covers the output `blob` of the same package's `version`.
pub fn is_covered_by_yank(yanked_version: &str, version: &str, blob: Option<BlobRef>) -> bool {
    yanked_version == version
        || match YankScope::parse(yanked_version) {
            YankScope::File(digits) => {
                blob.is_some_and(|blob| blob.id.to_string().starts_with(digits))
            }
            scope => scope == YankScope::parse(version),
        }
}

impl Advisory {
    /// `blob` is `None` for an output that has no accepted files.
    pub fn covers_output(&self, name: &PackageName, version: &str, blob: Option<BlobRef>) -> bool {
        self.package == *name && is_covered_by_yank(&self.version, version, blob)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let actual = is_covered_by_yank(yanked_version, version, blob);
            assert_eq!(actual, expected, "{yanked_version} {version}");
        }
    }
}
