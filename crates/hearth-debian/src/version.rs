//! The syntax of the versions that apt sees. `journal/debian-versions.md` has the reasons.
//!
//! apt upgrades only to a higher version, and only the finished build shows whether a `.deb` has
//! changed. So the client appends a *revision*, `+~rSEQUENCE`, which names the release that changed it,
//! to the *base version*, which is that of the archive's binary.

use hearth_core::YankScope;

use crate::patch::PATCH_MARKER;
use crate::version_order::Version;

/// Sorts after the version itself, and before Debian's `+b1`, `+deb13u1` and `.1`.
const REVISION_MARKER: &str = "+~r";
/// Sorts after every revision, and before Debian's suffixes too.
pub(crate) const REVISION_BOUND: &str = "+~s";
/// The revision of a file from the archive. No release has this sequence.
pub(crate) const ARCHIVE_REVISION: &str = "+~r0";
/// Marks a file whose `Replaces` covers every version of a binary, since dpkg ignores `Provides` there.
pub(crate) const REPLACES_MARKER: &str = "+~x";
/// Separates the installed version from the file's in an alias.
const ALIAS_MARKER: &str = "+~really";
/// In the versions of earlier methods, it marks a relation to a sibling that had a patch's version.
const SIBLING_BOUND_MARKER: &str = "+~w";

/// The versions that the method writes to a file's control member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VersionLabel {
    pub version: String,
    /// The versions of its own name that the file provides. The last is its base version. An empty list
    /// stands for the built version.
    pub provided_versions: Vec<String>,
}

impl VersionLabel {
    /// Parses `VERSION[=PROVIDED_VERSION...]`, the form in a file name.
    pub(crate) fn parse(text: &str) -> Self {
        let mut versions = text.split('=').map(str::to_owned);
        Self {
            version: versions.next().unwrap_or_default(),
            provided_versions: versions.collect(),
        }
    }
}

impl std::fmt::Display for VersionLabel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.version)?;
        self.provided_versions
            .iter()
            .try_for_each(|version| write!(formatter, "={version}"))
    }
}

pub(crate) fn append_revision(version: &str, sequence: u64) -> String {
    format!("{version}{REVISION_MARKER}{sequence}")
}

/// Whether `version` is `base_version` with revisions only.
pub(crate) fn is_revision_of(version: &str, base_version: &str) -> bool {
    strip_revisions(version) == base_version && !version.contains(SIBLING_BOUND_MARKER)
}

/// Returns the *alias* under which the index lists the file `version`, so that apt takes it for an
/// upgrade of the higher `installed_version`. dpkg records `version`.
pub(crate) fn format_alias(installed_version: &str, version: &str) -> String {
    let suffix = version.replace([':', '-'], ".");
    format!("{installed_version}{ALIAS_MARKER}{suffix}")
}

pub(crate) fn is_alias_of(alias: &str, version: &str) -> bool {
    alias.contains(ALIAS_MARKER) && alias.ends_with(&format_alias("", version))
}

/// Returns the source's version in that of an imported recipe, `VERSION[+bN][+patch.DIGEST]`.
pub(crate) fn strip_recipe_suffixes(version: &str) -> &str {
    let (version, _) = split_patch_suffix(version);
    version
        .rsplit_once("+b")
        .filter(|(_, number)| number.parse::<u32>().is_ok())
        .map_or(version, |(base, _)| base)
}

/// Splits a recipe's version before the suffix of its patch, which is empty if it has none.
pub(crate) fn split_patch_suffix(version: &str) -> (&str, &str) {
    // An upstream version may have the marker too, as `1.4.5+patch1` does.
    let has_digest = matches!(YankScope::parse(version), YankScope::Patch(_));
    let index = version.rfind(PATCH_MARKER).filter(|_| has_digest);
    version.split_at(index.unwrap_or(version.len()))
}

pub(crate) fn strip_revisions(version: &str) -> &str {
    version
        .split_once(REVISION_MARKER)
        .map_or(version, |(base, _)| base)
}

pub(crate) fn strip_epoch(version: &str) -> &str {
    version.split_once(':').map_or(version, |(_, rest)| rest)
}

pub(crate) fn parse_version(text: &str) -> Option<Version> {
    text.parse().ok()
}

/// Whether `left` precedes `right` in dpkg's order.
pub(crate) fn is_lower(left: &str, right: &str) -> bool {
    parse_version(left) < parse_version(right)
}

/// Returns `version` without its revision, and the release that the revision names.
pub(crate) fn split_revision(version: &str) -> (&str, Option<u64>) {
    version
        .rsplit_once(REVISION_MARKER)
        .and_then(|(base, sequence)| Some((base, Some(sequence.parse().ok()?))))
        .unwrap_or((version, None))
}

/// Whether `version` names a later upstream release than `archive_version`, and not a local change of it.
pub(crate) fn is_later_upstream(version: &str, archive_version: &str) -> bool {
    fn get_upstream_version(version: &str) -> &str {
        version
            .rsplit_once('-')
            .map_or(version, |(upstream, _)| upstream)
    }
    let version = strip_epoch(version);
    let archive_version = strip_epoch(archive_version);
    let archive_upstream = get_upstream_version(archive_version);
    // The native `1.2+deb13u1` is an update of the upstream release `1.2`.
    let native_upstream = ["+deb", "~deb", "+nmu"]
        .into_iter()
        .filter_map(|marker| Some(archive_version.split_once(marker)?.0))
        .min()
        .filter(|_| archive_upstream == archive_version);
    let suffix = version
        .strip_prefix(archive_version)
        .or_else(|| version.strip_prefix(native_upstream?))
        .unwrap_or("0");
    // `1.2.1` is a later upstream release of the native `1.2`.
    let suffix = suffix.strip_prefix('.').unwrap_or(suffix);
    is_lower(archive_upstream, get_upstream_version(version))
        && suffix.starts_with(|first: char| first.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_update_by_debian_is_higher_than_a_revision() {
        let revised = append_revision("2-1", 999);
        assert!(is_lower("2-1", &revised));
        for update in ["2-1+b1", "2-1+deb13u1", "2-1.1", "2-2~deb13u1", "2.1-0"] {
            assert!(is_lower(&revised, update), "{update}");
        }
    }

    #[test]
    fn only_a_digest_is_the_suffix_of_a_patch() {
        for version in ["1-1", "1.4.5+patch1-1", "1+patch.2", "1+patched-1+b1"] {
            for suffix in ["", "+patch.0123abcd"] {
                let recipe_version = [version, suffix].concat();
                assert_eq!(split_patch_suffix(&recipe_version), (version, suffix));
            }
        }
    }

    #[test]
    fn alias_is_above_the_installed_version_and_names_one_file() {
        for installed_version in ["1-1+local1", "1.2+local1", "1:2-1+~r3"] {
            let alias = format_alias(installed_version, "1:1-1+~r2");
            assert!(is_lower(installed_version, &alias), "{alias}");
            assert!(is_alias_of(&alias, "1:1-1+~r2"));
            assert!(!is_alias_of(&alias, "1-1+~r2"));
        }
    }

    #[test]
    fn only_a_new_upstream_number_is_a_later_upstream_release() {
        for (version, archive_version, expected) in [
            ("2-1", "1-1", true),
            ("1.2.1", "1.2", true),
            ("0~20240101", "0~20230101", true),
            ("1.2+local1", "1.2", false),
            ("1.2local1", "1.2", false),
            ("1.2+local1", "1.2+deb13u1", false),
            ("1-1+local1", "1-1", false),
            ("1-1.1", "1-1", false),
            ("1:1-1", "1-1", false),
            ("1:0.9-1", "1-1", false),
        ] {
            assert_eq!(
                is_later_upstream(version, archive_version),
                expected,
                "{version}"
            );
        }
    }
}
