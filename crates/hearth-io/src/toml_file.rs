//! Loads the TOML files that users write, with `file:line:column` diagnostics.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

/// Largest TOML file accepted. A roster of 25,000 operators is about 5 MiB.
const MAX_TOML_BYTES: u64 = 64 << 20;
const MAX_SUGGESTION_BYTES: usize = 256;

/// A problem in a user's file. Its hint is shown by [`crate::format_error`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Diagnostic {
    pub path: PathBuf,
    /// Line and column, both starting at 1.
    pub position: Option<(usize, usize)>,
    pub message: String,
    pub hint: Option<String>,
}

impl Diagnostic {
    pub fn new(path: &Path, message: impl Into<String>) -> Self {
        Self {
            path: path.to_owned(),
            position: None,
            message: message.into(),
            hint: None,
        }
    }

    #[must_use]
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self {
            hint: Some(hint.into()),
            ..self
        }
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A user may have given a URL in place of a path.
        formatter.write_str(&crate::redact_credentials(&self.path.to_string_lossy()))?;
        if let Some((line, column)) = self.position {
            write!(formatter, ":{line}:{column}")?;
        }
        write!(formatter, ": {}", self.message)
    }
}

impl std::error::Error for Diagnostic {}

/// A file's text, kept so that later checks can point at a `toml::Spanned` value.
#[derive(Debug, Clone)]
pub struct TomlFile {
    pub path: PathBuf,
    /// Without a byte order mark, and with CRLF replaced by LF, also inside multi-line strings.
    pub text: String,
}

impl TomlFile {
    pub fn new(path: &Path, text: &str) -> Self {
        let text = text
            .strip_prefix('\u{feff}')
            .unwrap_or(text)
            .replace("\r\n", "\n");
        Self {
            path: path.to_owned(),
            text,
        }
    }

    pub fn read(path: &Path) -> Result<Self, Diagnostic> {
        let bytes = crate::fs::read_limited(path, MAX_TOML_BYTES).map_err(|error| {
            let message = match error.kind() {
                std::io::ErrorKind::NotFound => "no such file".to_owned(),
                _ => error.to_string(),
            };
            Diagnostic::new(path, message)
        })?;
        match std::str::from_utf8(&bytes) {
            Ok(text) => Ok(Self::new(path, text)),
            Err(error) => {
                let prefix = Self::new(
                    path,
                    &String::from_utf8_lossy(&bytes[..error.valid_up_to()]),
                );
                let span = prefix.text.len()..prefix.text.len();
                Err(prefix
                    .create_diagnostic(span, "invalid UTF-8")
                    .with_hint("save the file as UTF-8"))
            }
        }
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, Diagnostic> {
        toml::from_str(&self.text).map_err(|error| {
            let message = &crate::redact_credentials(error.message().trim());
            let span = error.span().unwrap_or(0..0);
            let rest = self.text.get(span.start..).unwrap_or_default();
            let hint = match rest.chars().next() {
                Some(character) if character.is_whitespace() && !character.is_ascii() => {
                    format!("replace U+{:04X} with an ASCII space", u32::from(character))
                }
                _ if self.text.trim_start().starts_with("```") => {
                    "remove the ``` lines around the text".to_owned()
                }
                _ => derive_hint(message),
            };
            self.create_diagnostic(span, message).with_hint(hint)
        })
    }

    /// Fails if a top-level key has a blank string, as an unset variable in a template leaves.
    pub fn check_blank_values(&self) -> Result<(), Diagnostic> {
        let table: BTreeMap<toml::Spanned<String>, toml::Value> = self.parse()?;
        match table
            .iter()
            .find(|(_, value)| value.as_str().is_some_and(|text| text.trim().is_empty()))
        {
            Some((key, _)) => Err(self
                .create_diagnostic(key.span(), format!("`{key}` is empty"))
                .with_hint("give it a value, or remove the line")),
            None => Ok(()),
        }
    }

    /// Creates a diagnostic at the byte range `span` of [`Self::text`].
    pub fn create_diagnostic(&self, span: Range<usize>, message: impl Into<String>) -> Diagnostic {
        let prefix = self.text.get(..span.start).unwrap_or(&self.text);
        let line = prefix.matches('\n').count() + 1;
        let column = prefix
            .rsplit('\n')
            .next()
            .unwrap_or_default()
            .chars()
            .count()
            + 1;
        Diagnostic {
            position: Some((line, column)),
            ..Diagnostic::new(&self.path, message)
        }
    }
}

/// Reads and parses `path`.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Diagnostic> {
    TomlFile::read(path)?.parse()
}

/// Serde quotes the offending name first and the expected names after it.
fn derive_hint(message: &str) -> String {
    let mut names = message.split('`').skip(1).step_by(2);
    let is_unknown_name =
        message.starts_with("unknown field") || message.starts_with("unknown variant");
    match names.next() {
        Some(name) if is_unknown_name => match find_closest_name(name, names) {
            Some(closest) => format!("did you mean `{closest}`?"),
            None => format!("remove `{name}`, or use one of the expected names"),
        },
        Some(name) if message.starts_with("missing field") => {
            format!("add `{name} = ...` to this table")
        }
        _ if message.starts_with("duplicate key") => "define each key and table once".to_owned(),
        _ if message.starts_with("carriage return") => {
            "save the file with LF or CRLF line endings".to_owned()
        }
        _ if message.starts_with("invalid type: string") => {
            "remove the quotes from a number or a boolean, and put a list in [brackets]".to_owned()
        }
        _ if message.starts_with("invalid type") => {
            "write a value of the expected type; strings need quotes".to_owned()
        }
        _ if message.starts_with("invalid ") && message.contains(": expected ") => {
            "correct the value".to_owned()
        }
        _ => "check the value and the TOML syntax at this position; strings need quotes".to_owned(),
    }
}

/// Returns the candidate that `name` most likely misspells, if any is close.
pub fn find_closest_name<'a>(
    name: &str,
    candidates: impl IntoIterator<Item = &'a str>,
) -> Option<&'a str> {
    if name.len() > MAX_SUGGESTION_BYTES {
        return None;
    }
    let max_distance = (name.len() / 3).max(1);
    candidates
        .into_iter()
        .filter(|candidate| candidate.len().abs_diff(name.len()) <= max_distance)
        .map(|candidate| (strsim::osa_distance(name, candidate), candidate))
        .filter(|(distance, _)| *distance <= max_distance)
        .min()
        .map(|(_, candidate)| candidate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_name_the_cause_of_a_badly_saved_file() {
        for (text, expected) in [
            ("count = '4'", "remove the quotes"),
            ("count = 4\rother = 5", "line endings"),
            ("```toml\ncount = 4\n```", "remove the ```"),
        ] {
            let error = TomlFile::new(Path::new("a.toml"), text)
                .parse::<BTreeMap<String, u32>>()
                .unwrap_err();
            assert!(error.hint.as_ref().unwrap().contains(expected), "{error:?}");
        }
    }

    #[test]
    fn blank_value_is_reported_at_its_key() {
        let file = TomlFile::new(
            Path::new("a.toml"),
            "count = 4\nurl = ' '\n[limits]\nsize = 1",
        );
        assert_eq!(
            file.check_blank_values().unwrap_err().to_string(),
            "a.toml:2:1: `url` is empty"
        );
    }
}
