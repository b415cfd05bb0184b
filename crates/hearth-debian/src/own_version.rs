//! Translates the versions that patches set in the releases of earlier importers, such as `1.2-3+local1`.
//!
//! Those releases stay in the log, and machines have their builds installed. The current importer
//! writes no such recipe.

use crate::control::Control;
use crate::version::{is_later_upstream, split_patch_suffix, strip_epoch, strip_recipe_suffixes};

/// Returns the version of the archive's binary from which the build `control` of the recipe
/// `recipe_version` derives, or `None` if its patch left that version unchanged.
pub(crate) fn find_archive_version(control: &Control, recipe_version: &str) -> Option<String> {
    let (rebuild_version, patch_suffix) = split_patch_suffix(recipe_version);
    let source_version = strip_recipe_suffixes(recipe_version);
    if patch_suffix.is_empty() || control.get_source_version() == source_version {
        None
    } else if control.get_value("Architecture") == "all" {
        replace_source_version(control, source_version)
    } else {
        replace_source_version(control, rebuild_version)
    }
}

/// Returns the version whose revision apt sees instead of the patch's. That is the archive's, except for
/// a later upstream release: `1.3-1` becomes `1.3-0`, which is below every upload of that release.
pub(crate) fn find_base_version(control: &Control, recipe_version: &str) -> Option<String> {
    let source_version = strip_recipe_suffixes(recipe_version);
    if !is_later_upstream(control.get_source_version(), source_version) {
        return find_archive_version(control, recipe_version);
    }
    let (upstream_version, _) = strip_epoch(control.get_source_version()).rsplit_once('-')?;
    let epoch = source_version.strip_suffix(strip_epoch(source_version))?;
    replace_source_version(control, &format!("{epoch}{upstream_version}-0"))
}

/// Returns the binary's version for the source version `replacement`. `debian/rules` may add an epoch
/// to it, or set an unrelated version, for which the result is `None`.
fn replace_source_version(control: &Control, replacement: &str) -> Option<String> {
    let version = control.get_value("Version");
    if version == control.get_source_version() {
        return Some(replacement.to_owned());
    }
    let (prefix, suffix) = version.rsplit_once(strip_epoch(control.get_source_version()))?;
    Some([prefix, strip_epoch(replacement), suffix].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_version_is_below_the_archives_next_upload() {
        for (fields, archive_version, expected) in [
            ("1-1+local1", "1-1", Some("1-1")),
            ("1-1+local1", "1-1+b2", Some("1-1+b2")),
            ("1-1+local1\nArchitecture: all", "1-1+b2", Some("1-1")),
            ("1:1-1+local1", "1-1", Some("1-1")),
            ("2:1-1.1\nSource: demo (1-1.1)", "1-1", Some("2:1-1")),
            ("14\nSource: demo (1-1+local1)", "1-1", None),
            ("1-1+b2\nSource: demo (1-1)", "1-1+b2", None),
            ("1.2+local1", "1.2+deb13u1", Some("1.2+deb13u1")),
            ("3:2-1+local1", "1:1-1", Some("1:2-0")),
            ("1.2.1", "1.2", None),
        ] {
            let control = Control::parse(&format!("Package: tool\nVersion: {fields}")).unwrap();
            let actual = find_base_version(&control, &format!("{archive_version}+patch.0123abcd"));
            assert_eq!(actual.as_deref(), expected, "{fields}");
        }
    }
}
