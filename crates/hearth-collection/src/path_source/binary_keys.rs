//! Recognizes a file that starts with a private key in a binary format.

use std::sync::LazyLock;

use regex::bytes::RegexSet;

/// The tag and the length of an ASN.1 `SEQUENCE`.
const SEQUENCE: &str = r"\x30(?:[\x00-\x80]|\x81.|\x82..|\x83...)";
/// The arc 1.2.840.113549.1 of object identifiers.
const PKCS: &str = r"\x2a\x86\x48\x86\xf7\x0d\x01";

static KEY_FORMATS: LazyLock<RegexSet> = LazyLock::new(|| {
    let patterns = [
        // PKCS #8: the version, and an algorithm.
        format!(
            r"{SEQUENCE}\x02\x01[\x00\x01]{SEQUENCE}\x06(?:\x03\x2b\x65|.\x2a\x86\x48|\x09\x60\x86\x48)"
        ),
        // Encrypted PKCS #8: a scheme of PKCS #5 or PKCS #12.
        format!(r"{SEQUENCE}{SEQUENCE}\x06(?:\x09{PKCS}\x05|\x0a{PKCS}\x0c\x01)"),
        // PKCS #1 and DSA: the version, and a modulus.
        format!(r"{SEQUENCE}\x02\x01\x00\x02(?:\x81.|\x82..)\x00"),
        // SEC 1: the version, a scalar, and a curve or a public key.
        format!(
            r"{SEQUENCE}\x02\x01\x01\x04(?:\x20.{{32}}|\x30.{{48}}|\x42.{{66}})(?:\xa0.\x06|\xa1.\x03)"
        ),
        // PKCS #12 with a key bag. A trust store has none.
        format!(
            r"{SEQUENCE}\x02\x01\x03{SEQUENCE}\x06\x09{PKCS}\x07\x01.*\x06\x0b{PKCS}\x0c\x0a\x01[\x01\x02]"
        ),
        // A canonical S-expression of gpg-agent.
        r"\((?:11:|21:protected-)private-key\(".to_owned(),
    ];
    RegexSet::new(patterns.map(|pattern| format!("(?s-u)^{pattern}")))
        .expect("the patterns are valid")
});

/// `bytes` are the start of a file.
pub(super) fn is_binary_key(bytes: &[u8]) -> bool {
    KEY_FORMATS.is_match(bytes) || is_openpgp_key(bytes)
}

/// Looks for a Secret-Key packet and the header of a second packet. See RFC 9580, sections 4.2 and 10.2.
fn is_openpgp_key(bytes: &[u8]) -> bool {
    // Signature, Secret Subkey, Trust and User ID.
    const NEXT_PACKET_TYPES: [u8; 4] = [2, 7, 12, 13];
    let (length, body) = match bytes {
        [0x94, length, body @ ..] | [0xc5, length @ 0..192, body @ ..] => {
            (u16::from(*length), body)
        }
        [0x95, high, low, body @ ..] | [0xc5, 0xff, 0, 0, high, low, body @ ..] => {
            (u16::from_be_bytes([*high, *low]), body)
        }
        [0xc5, high @ 192..224, low, body @ ..] => {
            (u16::from_be_bytes([high - 192, *low]) + 192, body)
        }
        _ => return false,
    };
    // The version, the creation time and the algorithm.
    let Some(([4..=6, _, _, _, _, 1..=3 | 17..=31, ..], [header, ..])) =
        body.split_at_checked(length.into())
    else {
        return false;
    };
    match header {
        0xc0.. => NEXT_PACKET_TYPES.contains(&(header & 0x3f)),
        0x80.. => NEXT_PACKET_TYPES.contains(&((header >> 2) & 0x0f)),
        _ => false,
    }
}
