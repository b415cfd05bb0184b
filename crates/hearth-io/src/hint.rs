//! Hints: one line beside an error that tells the user what to do next.

use std::error::Error;
use std::fmt;

use crate::Diagnostic;

/// Displays exactly as the wrapped error, so a hint never changes a message.
#[derive(Debug)]
struct HintedError {
    error: anyhow::Error,
    hint: String,
}

impl fmt::Display for HintedError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.error)
    }
}

impl Error for HintedError {
    fn source(&self) -> Option<&(dyn Error + 'static)> {
        self.error.source()
    }
}

/// Attaches `hint` to `error`. Downcast before this call: it hides the outermost error's type.
pub fn add_hint(error: impl Into<anyhow::Error>, hint: impl Into<String>) -> anyhow::Error {
    HintedError {
        error: error.into(),
        hint: hint.into(),
    }
    .into()
}

/// [`add_hint`] for results.
pub trait WithHint<T> {
    fn with_hint(self, hint: impl Into<String>) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> WithHint<T> for Result<T, E> {
    fn with_hint(self, hint: impl Into<String>) -> anyhow::Result<T> {
        self.map_err(|error| add_hint(error, hint))
    }
}

/// Returns the outermost hint in the chain of `error`, including that of a [`Diagnostic`].
pub fn get_hint(error: &anyhow::Error) -> Option<&str> {
    error
        .chain()
        .find_map(|cause| match cause.downcast_ref::<HintedError>() {
            Some(hinted) => Some(hinted.hint.as_str()),
            None => cause.downcast_ref::<Diagnostic>()?.hint.as_deref(),
        })
}

/// Escapes control and bidirectional-override characters, so untrusted text cannot drive a terminal.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_override = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_override || (character.is_control() && !matches!(character, '\n' | '\t')) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats `error: cause: cause` and an optional `hint:` line, safe to print on a terminal.
pub fn format_error(error: &anyhow::Error) -> String {
    escape_control_characters(&match get_hint(error) {
        Some(hint) => format!("error: {error:#}\nhint: {hint}"),
        None => format!("error: {error:#}"),
    })
}
