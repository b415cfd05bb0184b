//! Signs in-toto statements in DSSE envelopes, which cosign verifies.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use hearth_core::SecretKey;
use hearth_io::fs::{read_limited, write_durable};
use serde_json::{Value, json};

use super::ExportOptions;

const PUBLIC_KEY_FILE: &str = "statement-key.pem";
const PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";
const PREDICATE_TYPE: &str = "urn:hearth:verified-binary:v1";
const MAX_ENVELOPE_BYTES: u64 = 64 << 10;
/// What precedes an Ed25519 key in a `SubjectPublicKeyInfo` (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Returns the envelope of `predicate` about the file `path` with the digest `sha256`.
pub(super) fn sign_statement(
    key: &SecretKey,
    path: &str,
    sha256: &str,
    predicate: Value,
) -> String {
    let payload = json!({
        "_type": "https://in-toto.io/Statement/v1",
        "subject": [{"name": path, "digest": {"sha256": sha256}}],
        "predicateType": PREDICATE_TYPE,
        "predicate": predicate,
    })
    .to_string();
    let message = format!(
        "DSSEv1 {} {PAYLOAD_TYPE} {} {payload}",
        PAYLOAD_TYPE.len(),
        payload.len()
    );
    let signature = key.sign(message.as_bytes());
    json!({
        "payloadType": PAYLOAD_TYPE,
        "payload": BASE64_STANDARD.encode(payload),
        "signatures": [{"sig": BASE64_STANDARD.encode(signature.0)}],
    })
    .to_string()
}

/// Whether the file `envelope_path` has an export's statement about the file `path`.
pub(super) fn is_about_file(envelope_path: &Path, path: &str) -> bool {
    let read_statement = || {
        let bytes = read_limited(envelope_path, MAX_ENVELOPE_BYTES).ok()?;
        let envelope: Value = serde_json::from_slice(&bytes).ok()?;
        let payload = BASE64_STANDARD.decode(envelope["payload"].as_str()?).ok()?;
        serde_json::from_slice::<Value>(&payload).ok()
    };
    read_statement().is_some_and(|statement| {
        statement["predicateType"] == PREDICATE_TYPE && statement["subject"][0]["name"] == path
    })
}

pub(super) fn write_public_key(options: &ExportOptions<'_>) -> std::io::Result<()> {
    let bytes = [PUBLIC_KEY_PREFIX, &options.statement_key.public_key().0].concat();
    let text = format!(
        "-----BEGIN PUBLIC KEY-----\n{}\n-----END PUBLIC KEY-----\n",
        BASE64_STANDARD.encode(bytes)
    );
    write_durable(&options.directory.join(PUBLIC_KEY_FILE), text.as_bytes())
}
