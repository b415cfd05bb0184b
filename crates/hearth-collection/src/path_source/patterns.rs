//! The lists of patterns in `exclude` and `allow`, which have the syntax of gitignore(5).

use std::collections::BTreeSet;
use std::path::Path;

use ignore::gitignore::{Gitignore, GitignoreBuilder};
use serde::Deserialize;

use super::gitignore::escape_braces;

/// A pattern that can match a path relative to the source.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Pattern(String);

impl TryFrom<String> for Pattern {
    type Error = String;

    /// Refuses the forms that would silently match nothing, and so publish the file that they mean.
    fn try_from(text: String) -> Result<Self, String> {
        let path = text.strip_prefix('!').unwrap_or(&text);
        let path = path.strip_prefix('/').unwrap_or(path);
        let path = path.strip_suffix('/').unwrap_or(path);
        let expected = if text.trim() != text || text.contains(char::is_control) {
            "one pattern, without white space at either end".to_owned()
        } else if text.contains('\\') {
            "`/` between names, and `[*]` for a literal `*`".to_owned()
        } else if text.contains("[[:") || text.contains("***") {
            "a range such as `[0-9]` for a named class, and at most two adjacent `*`".to_owned()
        } else if text.starts_with('#') {
            "no comment; write `[#]` for a literal `#`".to_owned()
        } else if path.split('/').any(|name| matches!(name, "" | "." | "..")) {
            "a path below the source, without `.`, `..` or an empty name".to_owned()
        } else {
            let mut builder = GitignoreBuilder::new(".");
            builder.allow_unclosed_class(false);
            match builder.add_line(None, &text) {
                Ok(_) => return Ok(Self(text)),
                Err(error) => format!("a glob ({error})"),
            }
        };
        Err(format!("invalid pattern {text:?}: expected {expected}"))
    }
}

impl Pattern {
    /// Whether it starts with the source's own `path`, as if it were relative to the recipe's file.
    pub(crate) fn repeats_source_path(&self, path: &Path) -> bool {
        let path = path.strip_prefix(".").unwrap_or(path);
        Path::new(&self.0)
            .strip_prefix(path)
            .is_ok_and(|rest| !rest.as_os_str().is_empty())
    }
}

pub(super) struct PatternSet(Gitignore);

impl PatternSet {
    pub(super) fn compile(patterns: &[Pattern]) -> std::io::Result<Self> {
        let mut builder = GitignoreBuilder::new(".");
        for pattern in patterns {
            // Braces hold alternatives for `GitignoreBuilder`, and are literal for Git.
            for line in BTreeSet::from([pattern.0.clone(), escape_braces(&pattern.0)]) {
                builder
                    .add_line(None, &line)
                    .map_err(std::io::Error::other)?;
            }
        }
        builder.build().map(Self).map_err(std::io::Error::other)
    }

    /// Whether the patterns select `relative_path` or a directory above it.
    pub(super) fn is_match(&self, relative_path: &Path, is_directory: bool) -> bool {
        self.0
            .matched_path_or_any_parents(relative_path, is_directory)
            .is_ignore()
    }
}
