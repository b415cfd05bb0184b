//! Transfer rates in the files that users type, such as `"20 Mbit/s"` or `"2.5 MB/s"`.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// 1 Mbit/s. Below it, the requests that share the rate would reach their stall timeouts.
const MIN_BYTES_PER_SECOND: u64 = 125_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct Rate {
    bytes_per_second: u64,
}

impl Rate {
    pub fn get_bytes_per_second(self) -> f64 {
        self.bytes_per_second as f64
    }
}

/// Returns bytes per second. `b/s` is refused, because it is typed for both bits and bytes.
fn parse_rate(text: &str) -> Option<u64> {
    let lowercase = text.to_ascii_lowercase();
    let (size, divisor) = match text.strip_suffix("B/s").or(text.strip_suffix("Bps")) {
        Some(size) => (size, 1),
        None => {
            let strip_suffix = |suffix| lowercase.strip_suffix(suffix);
            let size = ["bit/s", "bits/s", "bit", "bps"]
                .into_iter()
                .find_map(strip_suffix);
            (size?, 8)
        }
    };
    let ByteSize(size) = format!("{}B", size.replace(char::is_whitespace, " "))
        .parse()
        .ok()?;
    Some(size / divisor)
}

impl TryFrom<toml::Value> for Rate {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value.as_str().map(str::trim).and_then(parse_rate) {
            Some(bytes_per_second @ MIN_BYTES_PER_SECOND..) => Ok(Self { bytes_per_second }),
            Some(_) => Err(format!(
                "invalid rate {value}: expected at least \"1 Mbit/s\", or no key for no limit"
            )),
            None => Err(format!(
                "invalid rate {value}: expected bits as in \"20 Mbit/s\", or bytes as in \"2.5 MB/s\""
            )),
        }
    }
}

impl From<Rate> for String {
    fn from(rate: Rate) -> Self {
        format!("{} B/s", rate.bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_in_bits_or_bytes_and_never_guessed() {
        for (text, expected) in [
            ("'20 Mbit/s'", Ok(2_500_000)),
            ("' 20mbit '", Ok(2_500_000)),
            ("'20\u{a0}Mbps'", Ok(2_500_000)),
            ("'1 GBit/s'", Ok(125_000_000)),
            ("'2.5 MB/s'", Ok(2_500_000)),
            ("'2 MiBps'", Ok(2 << 20)),
            ("'125000 B/s'", Ok(125_000)),
            ("'999 kbit/s'", Err("at least")),
            ("'0 MB/s'", Err("at least")),
            ("'20 Mb/s'", Err("expected bits")),
            ("'20 MB'", Err("expected bits")),
            ("'-2 MB/s'", Err("expected bits")),
            ("'2,5 MB/s'", Err("expected bits")),
            ("2500000", Err("expected bits")),
        ] {
            let value: toml::Value = text.parse().unwrap();
            match (Rate::try_from(value), expected) {
                (Ok(rate), Ok(expected)) => assert_eq!(rate.bytes_per_second, expected, "{text}"),
                (Err(message), Err(expected)) => assert!(message.contains(expected), "{message}"),
                (result, _) => panic!("{text}: {result:?}"),
            }
        }
    }
}
