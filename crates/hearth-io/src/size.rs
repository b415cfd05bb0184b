//! Sizes in the files that users type: a number of bytes, or a text such as `"20 GiB"`.

use std::num::NonZeroU64;

use bytesize::ByteSize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// In a configuration, a smaller number without a unit was meant as mebibytes or gibibytes.
const MIN_UNITLESS_BYTES: u64 = 100_000;

/// Refuses a number without a unit that is above 0 and below `min_unitless_bytes`.
pub fn parse_size(value: &toml::Value, min_unitless_bytes: u64) -> Result<u64, String> {
    let text = value
        .as_str()
        .map_or_else(|| value.to_string(), |text| text.trim().to_owned())
        .replace(char::is_whitespace, " ");
    let unitless_range = f64::MIN_POSITIVE..min_unitless_bytes as f64;
    if text
        .parse()
        .is_ok_and(|number| unitless_range.contains(&number))
    {
        return Err(format!(
            "invalid size {text}, which has no unit: expected a value such as \"{text} GiB\""
        ));
    }
    text.parse().map(|ByteSize(size)| size).map_err(|_| {
        format!("invalid size {value}: expected a number and a unit, such as \"8 GiB\"")
    })
}

/// The type of a field that holds a size.
pub trait SizeField: Sized {
    /// Returns `None` if `size` is 0 and must not be.
    fn from_size(size: u64) -> Option<Self>;
}

impl SizeField for u64 {
    fn from_size(size: u64) -> Option<Self> {
        Some(size)
    }
}

impl<T: SizeField> SizeField for Option<T> {
    fn from_size(size: u64) -> Option<Self> {
        T::from_size(size).map(Some)
    }
}

impl SizeField for NonZeroU64 {
    fn from_size(size: u64) -> Option<Self> {
        Self::new(size)
    }
}

fn convert_value<T: SizeField, E: Error>(value: &toml::Value) -> Result<T, E> {
    let size = parse_size(value, MIN_UNITLESS_BYTES).map_err(E::custom)?;
    T::from_size(size).ok_or_else(|| E::custom("invalid size 0: expected at least 1 byte"))
}

/// For `#[serde(deserialize_with)]`.
pub fn deserialize_size<'de, D: Deserializer<'de>, T: SizeField>(
    deserializer: D,
) -> Result<T, D::Error> {
    convert_value(&toml::Value::deserialize(deserializer)?)
}

/// [`deserialize_size`] for the space of data that can be evicted. Like 0, a plain 1 keeps none of it.
pub fn deserialize_retained_size<'de, D: Deserializer<'de>, T: SizeField>(
    deserializer: D,
) -> Result<T, D::Error> {
    match toml::Value::deserialize(deserializer)? {
        toml::Value::Integer(1) => convert_value(&"1 B".into()),
        value => convert_value(&value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_needs_a_unit_unless_it_is_zero_or_large() {
        for (text, expected) in [
            ("'20 GiB'", Ok(20 << 30)),
            ("' 1.5gb '", Ok(1_500_000_000)),
            ("'20\u{a0}B'", Ok(20)),
            ("'20 B'", Ok(20)),
            ("0", Ok(0)),
            ("100_000", Ok(100_000)),
            ("9007199254740993", Ok(9_007_199_254_740_993)),
            ("20", Err("no unit")),
            ("'16384'", Err("no unit")),
            ("0.5", Err("no unit")),
            ("-1", Err("a number and a unit")),
            ("'1,5 GB'", Err("a number and a unit")),
            ("true", Err("a number and a unit")),
        ] {
            match (
                parse_size(&text.parse().unwrap(), MIN_UNITLESS_BYTES),
                expected,
            ) {
                (Ok(size), Ok(expected)) => assert_eq!(size, expected),
                (Err(message), Err(expected)) => assert!(message.contains(expected), "{message}"),
                (result, _) => panic!("{text}: {result:?}"),
            }
        }
    }
}
