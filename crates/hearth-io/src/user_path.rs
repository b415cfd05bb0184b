//! Paths in the files that users type, which no shell has expanded.

use std::path::PathBuf;

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Replaces a first component `~` with the home directory, and refuses other shell syntax there.
pub fn parse_path(text: &str) -> Result<PathBuf, String> {
    let text = text.trim();
    let (first_component, rest) = text.split_once('/').unwrap_or((text, ""));
    if first_component == "~" {
        let home = std::env::home_dir().ok_or("the home directory is not known")?;
        Ok(home.join(rest.trim_start_matches('/')))
    } else if text.starts_with(['~', '$']) {
        Err(format!(
            "expected a path that starts with /, ./ or ~/, because {first_component} is not expanded"
        ))
    } else {
        Ok(text.into())
    }
}

/// [`parse_path`] for `#[serde(deserialize_with)]`, on a `PathBuf` or an `Option` of one.
pub fn deserialize_path<'de, D: Deserializer<'de>, T: From<PathBuf>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let text = String::deserialize(deserializer)?;
    parse_path(&text)
        .map(T::from)
        .map_err(|cause| D::Error::custom(format!("invalid path {text:?}: {cause}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_home_directory_is_expanded() {
        let home = std::env::home_dir().unwrap();
        assert_eq!(parse_path("~//cache"), Ok(home.join("cache")));
        assert_eq!(parse_path(" ~ "), Ok(home));
        assert_eq!(parse_path("./~/$a"), Ok("./~/$a".into()));
        for text in ["~other/cache", "$HOME/cache", "${HOME}"] {
            assert!(parse_path(text).is_err(), "{text}");
        }
    }
}
