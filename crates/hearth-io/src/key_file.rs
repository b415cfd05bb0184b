//! Private key files: one line with a versioned prefix and the seed in hexadecimal.

use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use hearth_core::SecretKey;

use crate::{Diagnostic, TomlFile};

const PREFIX: &str = "hearth-secret-key-v1:";

/// Creates `path` with mode 0600. It never replaces an existing file.
pub fn write_key_file(path: &Path, key: &SecretKey) -> io::Result<()> {
    let line = format!("{PREFIX}{}\n", hex::encode(key.expose_seed()));
    crate::fs::create_secret_file(path, line.as_bytes())
}

/// Reads a key that only its owner can access. No error quotes the file's content.
pub fn read_key_file(path: &Path) -> Result<SecretKey, Diagnostic> {
    let text = TomlFile::read(path)?.text;
    let mut seed = [0; 32];
    let digits = text.trim().strip_prefix(PREFIX);
    if digits.is_none_or(|digits| hex::decode_to_slice(digits, &mut seed).is_err()) {
        return Err(Diagnostic::new(path, "not a Hearth private key file")
            .with_hint("`hearth key generate FILE` creates one"));
    }
    let metadata =
        fs_err::metadata(path).map_err(|error| Diagnostic::new(path, error.to_string()))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        let message = format!("other users can access this private key (mode {mode:04o})");
        return Err(Diagnostic::new(path, message).with_hint("run `chmod 600` on it"));
    }
    Ok(SecretKey::from_seed(seed))
}

/// Returns whether the text of a private key is anywhere in `input`.
pub fn contains_private_key(mut input: impl Read) -> io::Result<bool> {
    const CHUNK_BYTES: u64 = 1 << 16;
    const KEY_BYTES: usize = PREFIX.len() + 64;
    let mut buffer = Vec::with_capacity(CHUNK_BYTES as usize + KEY_BYTES);
    while input.by_ref().take(CHUNK_BYTES).read_to_end(&mut buffer)? > 0 {
        if memchr::memmem::find_iter(&buffer, PREFIX)
            .filter_map(|start| buffer.get(start + PREFIX.len()..start + KEY_BYTES))
            .any(|digits| digits.iter().all(u8::is_ascii_hexdigit))
        {
            return Ok(true);
        }
        // A key may span two chunks.
        buffer.drain(..buffer.len().saturating_sub(KEY_BYTES));
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_file_is_private_and_never_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        let key = SecretKey::generate();
        write_key_file(&path, &key).unwrap();
        assert!(write_key_file(&path, &SecretKey::generate()).is_err());
        assert_eq!(read_key_file(&path).unwrap().public_key(), key.public_key());

        fs_err::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        assert!(
            read_key_file(&path)
                .unwrap_err()
                .message
                .contains("mode 0640")
        );
    }
}
