//! `NAME[@VERSION]` on the command line, and the package name that it gives.

use std::fmt;
use std::str::FromStr;

use hearth_core::PackageName;

/// A registry's package. npm's names may have the form `@SCOPE/NAME`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PackageRequest {
    pub(crate) name: String,
    pub(crate) version: Option<String>,
}

/// Whether `text` is safe as a path component, a URL segment and a program's argument.
pub(crate) fn is_safe_word(text: &str) -> bool {
    text.len() <= 214
        && text.starts_with(|first: char| first.is_ascii_alphanumeric() || first == '_')
        && text
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"._+-!~".contains(&byte))
}

pub(crate) fn is_valid_name(name: &str) -> bool {
    match name.strip_prefix('@').and_then(|rest| rest.split_once('/')) {
        Some((scope, name)) => is_safe_word(scope) && is_safe_word(name),
        None => is_safe_word(name),
    }
}

impl FromStr for PackageRequest {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let (name, version) = match text.split_once("==").or(text.rsplit_once('@')) {
            Some((name, version)) if !name.is_empty() => (name, Some(version)),
            _ => (text, None),
        };
        if !is_valid_name(name) || !version.is_none_or(is_safe_word) {
            return Err("expected NAME or NAME@VERSION, with an exact version".to_owned());
        }
        Ok(Self {
            name: name.to_owned(),
            version: version.map(str::to_owned),
        })
    }
}

impl fmt::Display for PackageRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.version
            .iter()
            .try_for_each(|version| write!(formatter, "@{version}"))
    }
}

impl PackageRequest {
    /// Returns `[SCOPE.]NAME[-VERSION]`, so that a release can hold several versions of a name.
    pub(crate) fn to_package_name(&self) -> anyhow::Result<PackageName> {
        let mut name = self.name.trim_start_matches('@').replace('/', ".");
        name.extend(self.version.iter().map(|version| format!("-{version}")));
        Ok(name.parse()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_and_scopes_are_part_of_the_package_name() {
        for (text, expected) in [
            ("ripgrep", "ripgrep"),
            (" ripgrep@14.1.1 ", "ripgrep-14.1.1"),
            ("flask==3.1.0", "flask-3.1.0"),
            ("@biomejs/biome", "biomejs.biome"),
            ("@types/node@20.1.0", "types.node-20.1.0"),
        ] {
            let request: PackageRequest = text.parse().unwrap();
            assert_eq!(request.to_package_name().unwrap().as_str(), expected);
        }
    }

    #[test]
    fn options_paths_and_ranges_are_refused() {
        for text in [
            "", "--git", "../x", "a/b", "a@", "a@^1", "a b", "@a", "@a/../b",
        ] {
            assert!(text.parse::<PackageRequest>().is_err(), "{text:?}");
        }
    }
}
