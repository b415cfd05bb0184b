//! The script that starts a profile's programs, and the executable that interprets it.

use std::ffi::{OsStr, OsString};
use std::fs::Permissions;
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use fs_err::os::unix::fs::OpenOptionsExt;
use hearth_io::fs::{PendingFile, sync_directory};
use hearth_io::remove_tree;

use crate::directories::list_parsed_names;
use crate::environment::list_file_names;
use crate::{PACKAGE_DIRECTORY, Profile, TreeId};

/// Linux reads 256 bytes of a `#!` line, which also has the subcommand.
const MAX_INTERPRETER_PATH_BYTES: usize = 240;
/// The text before and after the interpreter's path, in each form of a launcher.
const DIRECT_TEMPLATE: [&[u8]; 2] = [b"#!", b" launch\n"];
const SHELL_TEMPLATE: [&[u8]; 2] = [b"#!/bin/sh\nexec ", b" launch \"$0\" \"$@\"\n"];
/// In the data directory, a copy of an executable that has no permanent path.
const INTERPRETER_FILE_NAME: &str = "hearth";

impl Profile {
    /// Returns the path of this executable. If that is not permanent, returns the interpreter of
    /// existing launchers, because a packaged executable may need `/pkg` to start.
    pub(crate) fn select_interpreter(&self) -> io::Result<PathBuf> {
        let executable = std::env::current_exe()?;
        // Linux appends this to the path of a file that was replaced.
        let replacement = executable
            .as_os_str()
            .as_bytes()
            .strip_suffix(b" (deleted)")
            .map(|path| PathBuf::from(OsStr::from_bytes(path)));
        let siblings = list_parsed_names(&self.get_profiles_directory())?.into_iter();
        let existing = std::iter::once(self.clone())
            .chain(siblings.map(|name| self.get_sibling(name)))
            .filter_map(|profile| profile.read_interpreter());
        let mut candidates = std::iter::once(executable)
            .chain(replacement)
            .chain(existing);
        match candidates.find(|path| is_permanent_file(path)) {
            Some(path) => Ok(path),
            None => self.copy_executable(),
        }
    }

    fn read_interpreter(&self) -> Option<PathBuf> {
        let directory = self.get_bin_path();
        parse_launcher(&fs_err::read(directory.join(list_file_names(&directory).pop()?)).ok()?)
    }

    fn copy_executable(&self) -> io::Result<PathBuf> {
        let path = self
            .get_profiles_directory()
            .with_file_name(INTERPRETER_FILE_NAME);
        let mut file = PendingFile::create_in(&path.with_file_name(""))?;
        io::copy(&mut fs_err::File::open("/proc/self/exe")?, &mut file)?;
        file.as_file()
            .set_permissions(Permissions::from_mode(0o555))?;
        file.commit(&path).map(|()| path)
    }
}

/// Whether `path` names a file outside this mount namespace too, and after any garbage collection.
fn is_permanent_file(path: &Path) -> bool {
    let is_tree = |path: &Path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        path.with_file_name("").ends_with("store") && name.parse::<TreeId>().is_ok()
    };
    !path.starts_with(PACKAGE_DIRECTORY) && !path.ancestors().any(is_tree) && path.is_file()
}

/// Returns a script that passes its own path and its arguments to `hearth launch`.
pub(crate) fn format_launcher(executable: &Path) -> Vec<u8> {
    let path = executable.as_os_str().as_bytes();
    if path.len() <= MAX_INTERPRETER_PATH_BYTES && !path.iter().any(u8::is_ascii_whitespace) {
        // This form needs no shell, which would also drop variables with unusual names.
        DIRECT_TEMPLATE.join(path)
    } else {
        SHELL_TEMPLATE.join(&quote_shell_word(executable.as_os_str())[..])
    }
}

/// The inverse of [`format_launcher`].
fn parse_launcher(script: &[u8]) -> Option<PathBuf> {
    let strip_template =
        |[prefix, suffix]: [&[u8]; 2]| script.strip_prefix(prefix)?.strip_suffix(suffix);
    let path = match strip_template(SHELL_TEMPLATE) {
        // An escaped quote puts two further parts between two parts of the path.
        Some(word) => {
            Vec::from_iter(word.split(|byte| *byte == b'\'').skip(1).step_by(3)).join(&b'\'')
        }
        None => strip_template(DIRECT_TEMPLATE)?.to_vec(),
    };
    Some(OsString::from_vec(path).into())
}

/// Returns `text` as one word of a POSIX shell.
pub fn quote_shell_word(text: &OsStr) -> Vec<u8> {
    let parts: Vec<_> = text.as_bytes().split(|byte| *byte == b'\'').collect();
    [b"'", &parts.join(&b"'\\''"[..])[..], b"'"].concat()
}

/// Replaces each of `names` in `directory` atomically with `script`. They are hard links to as few
/// files as the file system allows.
pub(crate) fn write_launchers(
    directory: &Path,
    names: &[OsString],
    script: &[u8],
) -> io::Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    let [original, link] = [".launcher", ".link"].map(|name| directory.with_file_name(name));
    remove_tree(&original)?;
    remove_tree(&link)?;
    for name in names {
        let path = directory.join(name);
        if !original.exists() {
            write_script(&original, script)?;
        }
        match std::fs::hard_link(&original, &link) {
            Ok(()) => fs_err::rename(&link, path)?,
            // The file has reached the limit of links, or the file system has none.
            Err(_) => fs_err::rename(&original, path)?,
        }
    }
    remove_tree(&original)?;
    sync_directory(directory)
}

/// Closes the file, because a script that is open for writing cannot be executed.
fn write_script(path: &Path, script: &[u8]) -> io::Result<()> {
    let mut file = fs_err::OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o555)
        .open(path)?;
    file.write_all(script)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_of_a_launcher_round_trip() {
        for path in ["/bin/hearth", "/a b/hearth", "/it's ''moved'"].map(Path::new) {
            assert_eq!(parse_launcher(&format_launcher(path)).unwrap(), path);
        }
    }
}
