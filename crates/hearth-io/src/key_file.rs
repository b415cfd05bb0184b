//! Private key files: one line with a versioned prefix and the seed in hexadecimal.

use std::io;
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

/// Returns whether the regular file `path` looks like a key file, whatever its mode.
pub fn is_key_file(path: &Path) -> bool {
    const MAX_KEY_FILE_BYTES: u64 = 256;
    crate::fs::read_limited(path, MAX_KEY_FILE_BYTES)
        .is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(PREFIX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_file_is_private_and_never_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let (path, key) = (directory.path().join("key"), SecretKey::generate());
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
