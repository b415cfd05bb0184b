//! Selects an image's program, and checks that the image has its interpreter.

use std::io::Read;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, bail};
use goblin::elf::Elf;
use hearth_io::fs::ignore_not_found;

/// As in Linux.
const MAX_LINK_COUNT: usize = 40;
const MAX_INTERPRETER_DEPTH: usize = 5;
const MAX_SHEBANG_BYTES: u64 = 256;

/// Each output's directory on this machine, and its path in the image.
pub(super) struct ImageFiles<'a>(pub &'a [(PathBuf, PathBuf)]);

/// Returns the program that the kernel loads for the executable `path`, if it needs one.
fn read_interpreter(path: &Path) -> anyhow::Result<Option<String>> {
    let mut start = Vec::new();
    fs_err::File::open(path)?
        .take(MAX_SHEBANG_BYTES)
        .read_to_end(&mut start)?;
    if let Some(line) = start.strip_prefix(b"#!") {
        return Ok(String::from_utf8_lossy(line)
            .split_whitespace()
            .next()
            .map(str::to_owned));
    }
    let contents = fs_err::read(path)?;
    Ok(Elf::parse(&contents)
        .context("it is neither a script nor an ELF file")?
        .interpreter
        .map(str::to_owned))
}

impl ImageFiles<'_> {
    /// Returns the entry on this machine for `path`, which is relative to the image's root and has no link as a parent.
    fn find_entry(&self, path: &Path) -> Option<PathBuf> {
        let mut candidates = self
            .0
            .iter()
            .filter_map(|(source, root)| Some(source.join(path.strip_prefix(root).ok()?)));
        candidates.find(|candidate| candidate.symlink_metadata().is_ok())
    }

    /// Follows symbolic links as the container would, and returns the entry on this machine.
    fn resolve_path(&self, path: &Path) -> Option<PathBuf> {
        let mut remaining = path.to_owned();
        let mut resolved = PathBuf::new();
        let mut link_count = 0;
        while link_count <= MAX_LINK_COUNT {
            let mut components = remaining.components();
            match components.next() {
                None => return self.find_entry(&resolved),
                Some(Component::RootDir) => resolved.clear(),
                Some(Component::ParentDir) => drop(resolved.pop()),
                Some(Component::Normal(name)) => resolved.push(name),
                Some(_) => {}
            }
            remaining = components.as_path().to_owned();
            if let Some(target) = self
                .find_entry(&resolved)
                .and_then(|entry| entry.read_link().ok())
            {
                link_count += 1;
                resolved.pop();
                remaining = target.join(remaining);
            }
        }
        None
    }

    /// Returns the path of the program `name` of `package`. The default is the one named like the package, or its only one.
    pub(super) fn select_program(
        &self,
        package: &str,
        name: Option<&str>,
    ) -> anyhow::Result<Option<String>> {
        let directory = format!("/pkg/{package}/bin");
        let entries = self
            .resolve_path(directory.as_ref())
            .map(|path| ignore_not_found(fs_err::read_dir(path)));
        let entries: Vec<_> = entries
            .transpose()?
            .flatten()
            .into_iter()
            .flatten()
            .collect::<Result<_, _>>()?;
        let name = match (name, &entries[..]) {
            (Some(name), _) => name.to_owned(),
            (None, [entry]) => entry.file_name().display().to_string(),
            _ if entries.iter().any(|entry| entry.file_name() == package) => package.to_owned(),
            _ => return Ok(None),
        };
        Ok(Some(format!("{directory}/{name}")))
    }

    /// Fails if the image lacks `program` or an interpreter of it.
    pub(super) fn check_program(&self, program: &str) -> anyhow::Result<()> {
        let mut path = program.to_owned();
        for _ in 0..=MAX_INTERPRETER_DEPTH {
            let entry = self
                .resolve_path(path.as_ref())
                .with_context(|| format!("the closure has no {path}"))?;
            match read_interpreter(&entry)? {
                Some(interpreter) => path = interpreter,
                None => return Ok(()),
            }
        }
        bail!("it has more than {MAX_INTERPRETER_DEPTH} levels of interpreters")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_needs_the_host_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let trees = [(directory.path().to_owned(), "pkg/a".into())];
        let files = ImageFiles(&trees);
        fs_err::create_dir(directory.path().join("bin")).unwrap();
        fs_err::write(directory.path().join("script"), "#!/bin/sh\n").unwrap();
        for (name, target, expected) in [
            ("relative", "../script", "no /bin/sh"),
            ("absolute", "/pkg/a/bin/relative", "no /bin/sh"),
            ("host", "../../../../bin/sh", "no /pkg/a/bin/host"),
            ("cycle", "cycle", "no /pkg/a/bin/cycle"),
        ] {
            fs_err::os::unix::fs::symlink(target, directory.path().join("bin").join(name)).unwrap();
            let program = files.select_program("a", Some(name)).unwrap().unwrap();
            let error = files.check_program(&program).unwrap_err().to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
        assert_eq!(files.select_program("a", None).unwrap(), None);
    }
}
