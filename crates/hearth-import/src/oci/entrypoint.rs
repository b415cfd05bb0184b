//! Selects an image's program, and checks that the image has its interpreter.

use std::io::Read;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, ensure};
use goblin::elf::Elf;
use hearth_client::is_program;

/// As in Linux.
const MAX_LINK_COUNT: usize = 40;
const MAX_INTERPRETER_DEPTH: usize = 5;
const MAX_SHEBANG_BYTES: u64 = 256;

/// Each output's directory on this machine, and its path in the image.
pub(super) struct ImageFiles<'a>(pub &'a [(PathBuf, PathBuf)]);

/// Returns the program that the kernel loads for the executable `path`, if it needs one, followed by
/// the words of its argument.
fn read_interpreter(path: &Path) -> anyhow::Result<Vec<String>> {
    let mut start = Vec::new();
    fs_err::File::open(path)?
        .take(MAX_SHEBANG_BYTES)
        .read_to_end(&mut start)?;
    if let Some(text) = start.strip_prefix(b"#!") {
        let text = String::from_utf8_lossy(text);
        let words = text.lines().take(1).flat_map(str::split_whitespace);
        return Ok(words.map(str::to_owned).collect());
    }
    let contents = fs_err::read(path)?;
    let elf = Elf::parse(&contents).context("it is neither a script nor an ELF file")?;
    Ok(Vec::from_iter(elf.interpreter.map(str::to_owned)))
}

/// Returns the program that `env` starts for `arguments`, unless an option or an expansion decides it.
fn parse_env_arguments(arguments: &[String]) -> Option<&str> {
    let mut words = arguments
        .iter()
        .map(|word| word.strip_prefix("-S").unwrap_or(word));
    words
        .find(|word| !word.is_empty() && (!word.contains('=') || word.starts_with("PATH=")))
        .filter(|word| !word.starts_with('-') && !word.contains(['=', '$', '\\', '"', '\'']))
        .filter(|_| !arguments.iter().any(|word| word.contains(['"', '\''])))
}

impl ImageFiles<'_> {
    /// Returns each output's entry on this machine for `path`, which is relative to the image's root
    /// and has no link as a parent.
    fn list_entries(&self, path: &Path) -> impl Iterator<Item = PathBuf> {
        self.0
            .iter()
            .filter_map(move |(source, root)| Some(source.join(path.strip_prefix(root).ok()?)))
            .filter(|candidate| candidate.symlink_metadata().is_ok())
    }

    /// Follows symbolic links as the container would, and returns the entry on this machine.
    fn find_file(&self, path: &Path) -> Option<PathBuf> {
        self.list_entries(&self.resolve_path(path)?).next()
    }

    /// Returns the path in the image to which `path` leads.
    fn resolve_path(&self, path: &Path) -> Option<PathBuf> {
        let mut remaining = path.to_owned();
        let mut resolved = PathBuf::new();
        let mut link_count = 0;
        while link_count <= MAX_LINK_COUNT {
            let mut components = remaining.components();
            match components.next() {
                None => return Some(resolved),
                Some(Component::RootDir) => resolved.clear(),
                Some(Component::ParentDir) => drop(resolved.pop()),
                Some(Component::Normal(name)) => resolved.push(name),
                Some(_) => {}
            }
            remaining = components.as_path().to_owned();
            let entry = self.list_entries(&resolved).next();
            if let Some(target) = entry.and_then(|entry| entry.read_link().ok()) {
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
        let resolved = self.resolve_path(directory.as_ref());
        let mut entries = Vec::new();
        for source in resolved.iter().flat_map(|path| self.list_entries(path)) {
            for entry in fs_err::read_dir(source)? {
                entries.push(entry?);
            }
        }
        entries.retain(|entry| is_program(&entry.path()));
        let name = match (name, &entries[..]) {
            (Some(name), _) => name.to_owned(),
            (None, [entry]) => entry.file_name().display().to_string(),
            _ if entries.iter().any(|entry| entry.file_name() == package) => package.to_owned(),
            _ => return Ok(None),
        };
        Ok(Some(format!("{directory}/{name}")))
    }

    /// Returns the path of the program `name` in the directories `search_path`.
    fn search_program(&self, name: &str, search_path: &[PathBuf]) -> anyhow::Result<PathBuf> {
        if name.contains('/') {
            return Ok(name.into());
        }
        let mut candidates = search_path.iter().map(|directory| directory.join(name));
        candidates
            .find(|path| self.find_file(path).is_some_and(|file| is_program(&file)))
            .with_context(|| format!("the closure has no program {name:?}"))
    }

    /// Fails if the image lacks `program` or an interpreter of it. `search_path` is the image's `PATH`.
    pub(super) fn check_program(
        &self,
        program: &str,
        search_path: &[PathBuf],
    ) -> anyhow::Result<()> {
        let mut pending = vec![(PathBuf::from(program), 0)];
        while let Some((path, depth)) = pending.pop() {
            ensure!(
                depth <= MAX_INTERPRETER_DEPTH,
                "it has more than {MAX_INTERPRETER_DEPTH} levels of interpreters"
            );
            let entry = self
                .find_file(&path)
                .with_context(|| format!("the closure has no {}", path.display()))?;
            if let [interpreter, arguments @ ..] = &read_interpreter(&entry)?[..] {
                if Path::new(interpreter).ends_with("env")
                    && let Some(name) = parse_env_arguments(arguments)
                {
                    pending.push((self.search_program(name, search_path)?, depth + 1));
                }
                pending.push((interpreter.into(), depth + 1));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn env_starts_its_first_plain_word() {
        for (line, expected) in [
            ("python3", Some("python3")),
            ("-S A=1 python3 -u", Some("python3")),
            ("-Spython3 -u", Some("python3")),
            ("-S -u A python3", None),
            ("-S PATH=/opt python3", None),
            ("-S A='1 2 3' python3", None),
            ("-S ${PYTHON}", None),
        ] {
            let arguments = Vec::from_iter(line.split(' ').map(str::to_owned));
            assert_eq!(parse_env_arguments(&arguments), expected, "{line}");
        }
    }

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
            let error = files.check_program(&program, &[]).unwrap_err().to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
        assert_eq!(files.select_program("a", None).unwrap(), None);
    }
}
