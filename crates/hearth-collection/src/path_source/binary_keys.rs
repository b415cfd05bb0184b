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
    KEY_FORMATS.is_match(bytes) || parse_openpgp_key(bytes).is_some()
}

/// Whether `bytes` start like a key, but lack its material.
pub(super) fn lacks_key_material(bytes: &[u8]) -> bool {
    is_key_header_only(bytes)
        || parse_openpgp_key(bytes)
            .is_some_and(|(version, algorithm, fields)| !has_public_key(version, algorithm, fields))
}

/// Whether `bytes` may be the constant header of a DER key, with no secret after it: they end, or
/// continue with text or with another such header.
fn is_key_header_only(bytes: &[u8]) -> bool {
    // An Ed25519 key in PKCS #8 has a header of this length, and a secret of twice that length.
    const HEADER_BYTES: usize = 16;
    const CURVE_IDENTIFIER: &[u8] = b"\x06\x03\x2b\x65";
    let secret = bytes.get(HEADER_BYTES..bytes.len().min(3 * HEADER_BYTES));
    bytes.starts_with(b"\x30")
        && secret.is_none_or(|secret| {
            let text_bytes = secret.iter().filter(|byte| (b' '..=b'~').contains(*byte));
            secret.len() < HEADER_BYTES
                || text_bytes.count() * 8 >= secret.len() * 7
                || memchr::memmem::find(secret, CURVE_IDENTIFIER).is_some()
        })
}

/// Returns what follows the multiprecision integer at the start of `bytes`. See RFC 9580, section 3.2.
fn skip_integer(bytes: &[u8]) -> Option<&[u8]> {
    let (bit_count, rest) = bytes.split_first_chunk()?;
    let bit_count = u16::from_be_bytes(*bit_count);
    let (digits, rest) = rest.split_at_checked(bit_count.div_ceil(8).into())?;
    let padding_bits = u32::from(bit_count.wrapping_neg() % 8);
    (bit_count <= 16_384 && digits.first()?.leading_zeros() == padding_bits).then_some(rest)
}

/// Whether `fields` start with a public key of `algorithm`. See RFC 9580, section 5.5.5.
fn has_public_key(version: u8, algorithm: u8, fields: &[u8]) -> bool {
    match (version, algorithm) {
        // The length of the public key.
        (5.., _) => fields.starts_with(&[0, 0]),
        (_, 1..=3 | 17 | 20) => skip_integer(fields).and_then(skip_integer).is_some(),
        // The object identifier of a curve.
        (_, 18 | 19 | 22) => matches!(fields, [3..=10, 0x2a | 0x2b, ..]),
        // The S2K usage follows a key of a fixed length.
        (_, 25 | 27) => matches!(fields.get(32), Some(0 | 253..)),
        (_, 26) => matches!(fields.get(56), Some(0 | 253..)),
        (_, 28) => matches!(fields.get(57), Some(0 | 253..)),
        _ => false,
    }
}

/// Looks for a Secret-Key packet and the header of a second packet. See RFC 9580, sections 4.2 and 10.2.
/// Returns the version, the algorithm and the remaining fields.
fn parse_openpgp_key(bytes: &[u8]) -> Option<(u8, u8, &[u8])> {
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
        _ => return None,
    };
    // The version, the creation time and the algorithm.
    let Some((
        [
            version @ 4..=6,
            _,
            _,
            _,
            _,
            algorithm @ (1..=3 | 17..=31),
            fields @ ..,
        ],
        [header, ..],
    )) = body.split_at_checked(length.into())
    else {
        return None;
    };
    let next_type = match header {
        0xc0.. => header & 0x3f,
        0x80.. => (header >> 2) & 0x0f,
        _ => return None,
    };
    NEXT_PACKET_TYPES
        .contains(&next_type)
        .then_some((*version, *algorithm, fields))
}
