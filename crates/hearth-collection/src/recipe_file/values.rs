//! Values whose likely mistakes would otherwise give a valid recipe with another meaning.

use serde::Deserialize;

/// A smaller number without a unit was meant as mebibytes or gibibytes.
const MIN_UNITLESS_BYTES: u64 = 1 << 20;

/// A number of bytes.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(super) struct Size(pub(super) u64);

impl TryFrom<toml::Value> for Size {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        hearth_io::parse_size(&value, MIN_UNITLESS_BYTES).map(Self)
    }
}

/// A literal path below `$out`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct OutputPath(pub(super) String);

impl TryFrom<String> for OutputPath {
    type Error = String;

    fn try_from(path: String) -> Result<Self, String> {
        let has_pair = |[open, close]: [char; 2]| path.contains(open) && path.contains(close);
        if path.contains(['*', '?'])
            || has_pair(['[', ']'])
            || has_pair(['{', '}'])
            || path.starts_with('$')
        {
            return Err(format!(
                "invalid output path {path:?}, which is not expanded: expected one file or directory, relative to $out"
            ));
        }
        if path.contains('\\') || path.trim() != path {
            return Err(format!(
                "invalid output path {path:?}: expected no backslash, and no white space at either end"
            ));
        }
        Ok(Self(path))
    }
}
