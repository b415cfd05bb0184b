//! Finds files of an output that cannot work without a dependency that is not installed with it.
//!
//! A mere mention of a path, as in debug data or a record of compiler flags, is not a need. The
//! root is exempt, because the user's machine takes its role after installation.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use goblin::elf::Elf;
use goblin::elf::program_header::PT_LOAD;
use hearth_core::OutputName;

use crate::search_paths::{LINK_PACKAGE, list_searched_inputs};
use crate::{Build, Input};

const MAX_REPORTED_COUNT: usize = 20;
const MAX_PATH_BYTES: usize = 4096;
/// The bytes that end a path in a script, besides white space and control characters.
const PATH_DELIMITERS: &[u8] = b"\"'`:;,()[]{}<>|&$\\*";

/// Returns one message for each missing runtime dependency of a file in `output_directory`.
pub(crate) fn list_missing_dependencies(
    build: &Build<'_>,
    output_directory: &Path,
) -> io::Result<Vec<String>> {
    let inputs: Vec<_> = list_searched_inputs(build)
        .into_iter()
        .flat_map(Input::split_trees)
        .collect();
    if inputs.is_empty() && build.outputs.is_empty() {
        return Ok(Vec::new());
    }
    let (mut libraries, mut inputs_by_name) = (HashMap::new(), BTreeMap::<_, Vec<_>>::new());
    for input in inputs.iter().rev() {
        inputs_by_name
            .entry(OsStr::new(&input.name))
            .or_default()
            .insert(0, input);
        libraries.extend(
            input
                .list_directory("lib")?
                .into_keys()
                .map(|name| (name, input)),
        );
    }
    let files = list_files(output_directory)?;
    let mut own_names = HashMap::new();
    for path in &files {
        let output = find_output(build, path);
        let known = own_names
            .entry(path.file_name().unwrap_or_default())
            .or_insert(output);
        *known = output.and(*known);
    }
    let checker = Checker {
        inputs: inputs_by_name,
        libraries,
        own_names,
    };
    let mut messages = Vec::new();
    for path in &files {
        let sandbox_path = Path::new("/pkg").join(build.get_output_name()).join(path);
        let needs = checker.check_file(
            &output_directory.join(path),
            &sandbox_path,
            find_output(build, path).is_none(),
        )?;
        messages.extend(
            needs
                .iter()
                .map(|need| format!("{} needs {need}", path.display())),
        );
        if messages.len() >= MAX_REPORTED_COUNT {
            break;
        }
    }
    messages.truncate(MAX_REPORTED_COUNT);
    Ok(messages)
}

/// Returns the output that takes `path`, or `None` for `out`.
fn find_output<'a>(build: &Build<'a>, path: &Path) -> Option<&'a OutputName> {
    (build.outputs.iter())
        .flat_map(|(name, prefixes)| prefixes.iter().map(move |prefix| (prefix, name)))
        .filter(|(prefix, _)| path.starts_with(prefix))
        .max_by_key(|(prefix, _)| prefix.len())
        .map(|(_, name)| name)
}

/// Returns the relative path of everything but directories.
fn list_files(root: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let (mut files, mut directories) = (BTreeSet::new(), vec![PathBuf::new()]);
    while let Some(directory) = directories.pop() {
        for entry in fs_err::read_dir(root.join(&directory))? {
            let entry = entry?;
            let path = directory.join(entry.file_name());
            if entry.file_type()?.is_dir() {
                directories.push(path);
            } else {
                files.insert(path);
            }
        }
    }
    Ok(files)
}

struct Checker<'a> {
    /// Each input has one tree, and those that are installed with the output come first.
    inputs: BTreeMap<&'a OsStr, Vec<&'a Input>>,
    /// The input in which the linker finds each library.
    libraries: HashMap<OsString, &'a Input>,
    /// The file names in the built tree. Each that `out` lacks maps to an output that has it.
    own_names: HashMap<&'a OsStr, Option<&'a OutputName>>,
}

impl Checker<'_> {
    fn check_file(
        &self,
        host_path: &Path,
        sandbox_path: &Path,
        is_in_default_output: bool,
    ) -> io::Result<BTreeSet<String>> {
        let directory = sandbox_path.parent().unwrap_or(sandbox_path);
        if fs_err::symlink_metadata(host_path)?.is_symlink() {
            let target = fs_err::read_link(host_path)?;
            let input = self
                .split_path(&directory.join(&target))
                .map(|(input, _)| input);
            let input = input.filter(|input| !input.is_runtime());
            return Ok(input
                .iter()
                .map(|input| describe_need(&target, input))
                .collect());
        }
        // SAFETY: the build's processes have ended, so nothing changes the file while it is mapped.
        let content = unsafe { memmap2::Mmap::map(fs_err::File::open(host_path)?.file()) }?;
        if content.starts_with(b"#!") {
            let mut needs = self.check_paths(&content, 0o400)?;
            needs.extend(self.check_env_interpreter(&content)?);
            return Ok(needs);
        }
        let mut needs = BTreeSet::new();
        let Ok(elf) = Elf::parse(&content) else {
            return Ok(needs);
        };
        let origin = directory.to_string_lossy();
        let run_path: Vec<_> = (elf.runpaths.iter().chain(&elf.rpaths))
            .flat_map(|list| list.split(':'))
            .map(|path| {
                PathBuf::from(
                    path.replace("${ORIGIN}", &origin)
                        .replace("$ORIGIN", &origin),
                )
            })
            .collect();
        for library in elf.libraries.iter().chain(&elf.interpreter) {
            needs.extend(match self.own_names.get(OsStr::new(library)) {
                None => self.check_library(Path::new(library), &run_path)?,
                Some(Some(output)) if is_in_default_output => Some(format!(
                    "{library} from the output {output}, which is not installed with it; move both to one output"
                )),
                Some(_) => None,
            });
        }
        // Assertion messages name source files, so only the path of an executable counts here.
        for segment in elf
            .program_headers
            .iter()
            .filter(|segment| segment.p_type == PT_LOAD)
        {
            let bytes = content.get(segment.file_range()).unwrap_or_default();
            needs.extend(self.check_paths(bytes, 0o100)?);
        }
        Ok(needs)
    }

    /// Resolves `library` as the dynamic loader would, during the build and after installation.
    fn check_library(&self, library: &Path, run_path: &[PathBuf]) -> io::Result<Option<String>> {
        let mut provider = None;
        let candidates = run_path.iter().map(|directory| directory.join(library));
        for candidate in candidates.chain([library.to_owned()]) {
            if let Some((input, path)) = self.split_path(&candidate)
                && input.find_entry(path)?.is_some()
            {
                if input.is_runtime() {
                    return Ok(None);
                }
                provider = provider.or(Some(input));
            }
        }
        let link_directory = Path::new("/pkg").join(LINK_PACKAGE).join("lib");
        Ok(
            match provider.or(self.libraries.get(library.as_os_str()).copied()) {
                Some(input) if !input.is_runtime() => Some(describe_need(library, input)),
                Some(input) if run_path.contains(&link_directory) => Some(format!(
                    "{} from {1}, but its run path lacks /pkg/{1}/lib; add {1} to runtime_dependencies, \
                 or that directory to LDFLAGS",
                    library.display(),
                    input.name
                )),
                _ => None,
            },
        )
    }

    /// Checks each path in `content` that names a link, or a file with one of the `mode` bits.
    fn check_paths(&self, content: &[u8], mode: u32) -> io::Result<BTreeSet<String>> {
        let is_delimiter = |byte: &u8| *byte <= b' ' || PATH_DELIMITERS.contains(byte);
        let mut needs = BTreeSet::new();
        for start in memchr::memmem::find_iter(content, b"/pkg/") {
            let text = &content[start..content.len().min(start + MAX_PATH_BYTES)];
            let path = Path::new(OsStr::from_bytes(
                text.split(is_delimiter).next().unwrap_or(text),
            ));
            if let Some((input, relative_path)) = self.split_path(path)
                && !input.is_runtime()
                && let Some((_, metadata)) = input.find_entry(relative_path)?
                && !metadata.is_dir()
                && metadata.mode() & mode != 0
            {
                needs.insert(describe_need(path, input));
            }
        }
        Ok(needs)
    }

    /// Checks the program that a `#!/usr/bin/env PROGRAM` line searches for in `PATH`.
    fn check_env_interpreter(&self, script: &[u8]) -> io::Result<Option<String>> {
        let head = String::from_utf8_lossy(&script[2..script.len().min(MAX_PATH_BYTES)]);
        let mut words = head
            .split(['\n', '\0'])
            .next()
            .unwrap_or_default()
            .split_whitespace();
        let program = (words.next().filter(|word| word.ends_with("/env")))
            .and_then(|_| words.find(|word| !word.starts_with('-') && !word.contains('=')))
            .filter(|program| !self.own_names.contains_key(OsStr::new(program)));
        let Some(program) = program else {
            return Ok(None);
        };
        let mut need = None;
        for input in self.inputs.values().flatten() {
            if input.find_entry(Path::new("bin").join(program))?.is_some() {
                if input.is_runtime() {
                    return Ok(None);
                }
                need = need.or(Some(describe_need(Path::new(program), input)));
            }
        }
        Ok(need)
    }

    /// Splits an absolute path of the sandbox into an input and a path in that input.
    fn split_path(&self, path: &Path) -> Option<(&Input, PathBuf)> {
        let mut normalized = PathBuf::new();
        for component in path.components() {
            match component {
                Component::ParentDir => drop(normalized.pop()),
                component => normalized.push(component),
            }
        }
        let mut components = normalized.strip_prefix("/pkg").ok()?.iter();
        let trees = self.inputs.get(components.next()?)?;
        let path = components.as_path();
        let owner = trees
            .iter()
            .find(|input| matches!(input.find_entry(path), Ok(Some(_))));
        Some((owner.or(trees.first())?, path.to_owned()))
    }
}

fn describe_need(path: &Path, input: &Input) -> String {
    format!(
        "{} from {1}, which is only a build dependency; add {1} to runtime_dependencies",
        path.display(),
        input.name
    )
}
