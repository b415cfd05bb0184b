//! Finds files of an output that cannot work without a dependency that is not installed with it.
//!
//! A mere mention of a path, as in debug data or a record of compiler flags, is not a need. The
//! root is exempt, because the user's machine takes its role after installation.

mod imports;
mod lookup;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Instant;

use goblin::elf::program_header::PT_LOAD;
use hearth_core::OutputName;

use crate::elf_limits::{ElfError, parse_elf};
use crate::scratch::LINK_DIRECTORY;
use crate::search_paths::{LINK_PACKAGE, list_searched_inputs};
use crate::{Build, HostError, Input, find_in_tree};

const MAX_REPORTED_COUNT: usize = 20;
const MAX_PATH_BYTES: usize = 4096;
/// The bytes that end a path in a script, besides white space and control characters.
const PATH_DELIMITERS: &[u8] = b"\"'`:;,()[]{}<>|&$\\*";

/// Returns one message for each missing runtime dependency of a file in `output_directory`.
pub(crate) fn list_missing_dependencies(
    build: &Build<'_>,
    output_directory: &Path,
    started: Instant,
) -> Result<Vec<String>, HostError> {
    let inputs: Vec<_> = list_searched_inputs(build)
        .into_iter()
        .flat_map(Input::split_trees)
        .collect();
    if inputs.is_empty() && build.outputs.is_empty() {
        return Ok(Vec::new());
    }
    let mut libraries = HashMap::new();
    let mut inputs_by_name = BTreeMap::<_, Vec<_>>::new();
    for input in inputs.iter().rev() {
        inputs_by_name
            .entry(OsStr::new(&input.name))
            .or_default()
            .insert(0, input);
        libraries.extend(
            input
                .list_directory("lib", build.profile)?
                .into_keys()
                .map(|name| (name, input)),
        );
    }
    let mut lib64_libraries = HashMap::<_, &Input>::new();
    for input in inputs
        .iter()
        .filter(|_| build.profile.get_features().checks_indirect_needs)
    {
        for name in input.list_directory("lib64", build.profile)?.into_keys() {
            let provider = lib64_libraries.entry(name).or_insert(input);
            if input.is_runtime() {
                *provider = input;
            }
        }
    }
    lib64_libraries.retain(|_, input| !input.is_runtime());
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
        build,
        started,
        inputs: inputs_by_name,
        libraries,
        lib64_libraries,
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
                .map(|need| format!("{} {need}", path.display())),
        );
        if messages.len() >= MAX_REPORTED_COUNT {
            break;
        }
    }
    if build.profile.get_features().checks_imports {
        messages.extend(checker.list_missing_modules(output_directory, &files)?);
    }
    messages.truncate(MAX_REPORTED_COUNT);
    Ok(messages)
}

/// Returns the output that takes `path`, or `None` for `out`.
fn find_output<'a>(build: &Build<'a>, path: &Path) -> Option<&'a OutputName> {
    build
        .outputs
        .iter()
        .flat_map(|(name, prefixes)| prefixes.iter().map(move |prefix| (prefix, name)))
        .filter(|(prefix, _)| path.starts_with(prefix))
        .max_by_key(|(prefix, _)| prefix.len())
        .map(|(_, name)| name)
}

/// Returns the relative path of everything but directories.
fn list_files(root: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let mut files = BTreeSet::new();
    let mut directories = vec![PathBuf::new()];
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
    build: &'a Build<'a>,
    started: Instant,
    /// Each input has one tree, and those that are installed with the output come first.
    inputs: BTreeMap<&'a OsStr, Vec<&'a Input>>,
    /// The input in which the linker finds each library.
    libraries: HashMap<OsString, &'a Input>,
    /// The libraries that only build-only inputs have in `lib64`, which is in no search path.
    lib64_libraries: HashMap<OsString, &'a Input>,
    /// The file names in the built tree. Each that `out` lacks maps to an output that has it.
    own_names: HashMap<&'a OsStr, Option<&'a OutputName>>,
}

impl Checker<'_> {
    fn check_file(
        &self,
        host_path: &Path,
        sandbox_path: &Path,
        is_in_default_output: bool,
    ) -> Result<BTreeSet<String>, HostError> {
        self.build.check_interruption(self.started)?;
        let directory = sandbox_path.parent().unwrap_or(sandbox_path);
        if fs_err::symlink_metadata(host_path)?.is_symlink() {
            let target = fs_err::read_link(host_path)?;
            if let Some(path) = self.strip_link_directory(&directory.join(&target)) {
                let replacement = self.resolve_search_link(&path)?;
                return Ok([describe_link_need(&target, replacement.as_deref())].into());
            }
            let path = directory.join(&target);
            let input = match self.find_input_file(&path)? {
                Some(file) => file.build_only_input,
                None => self
                    .split_path(&path)
                    .map(|(input, _)| input)
                    .filter(|input| !input.is_runtime()),
            };
            return Ok(input
                .iter()
                .map(|input| describe_need(&target, input))
                .collect());
        }
        // SAFETY: the build's processes have ended, so nothing changes the file while it is mapped.
        let content = unsafe { memmap2::Mmap::map(fs_err::File::open(host_path)?.file()) }?;
        let mut needs = BTreeSet::new();
        if content.starts_with(b"#!") {
            self.check_paths(&content, 0o400, &mut needs)?;
            needs.extend(self.check_env_interpreter(&content)?);
            return Ok(needs);
        }
        let origin = directory.to_string_lossy();
        let elf = match parse_elf(&content, &origin) {
            Ok(elf) => elf,
            // Version 2 has no such limits, so its file stays unchecked.
            Err(ElfError::Oversized(excess))
                if self.build.profile.get_features().checks_indirect_needs =>
            {
                return Ok([excess].into());
            }
            Err(_) => return Ok(needs),
        };
        let run_path: Vec<_> = elf
            .runpaths
            .iter()
            .chain(&elf.rpaths)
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
                    "needs {library} from the output {output}, which is not installed with it; move both to one output"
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
            self.build.check_interruption(self.started)?;
            let bytes = content.get(segment.file_range()).unwrap_or_default();
            self.check_paths(bytes, 0o100, &mut needs)?;
        }
        Ok(needs)
    }

    /// Resolves `library` as the dynamic loader would, during the build and after installation.
    fn check_library(
        &self,
        library: &Path,
        run_path: &[PathBuf],
    ) -> Result<Option<String>, HostError> {
        let mut provider = None;
        let candidates = run_path.iter().map(|directory| directory.join(library));
        for candidate in candidates.chain([library.to_owned()]) {
            self.build.check_interruption(self.started)?;
            if let Some(file) = self.find_input_file(&candidate)? {
                if file.build_only_input.is_none() {
                    return Ok(None);
                }
                provider = provider.or(file.build_only_input);
            }
        }
        provider = provider.or(self.libraries.get(library.as_os_str()).copied());
        if provider.is_none()
            && let Some(input) = self.lib64_libraries.get(library.as_os_str())
            && !self.has_root_library(library, run_path)?
        {
            provider = Some(input);
        }
        let link_directory = Path::new("/pkg").join(LINK_PACKAGE).join("lib");
        Ok(match provider {
            Some(input) if !input.is_runtime() => Some(describe_need(library, input)),
            Some(input) if run_path.contains(&link_directory) => Some(format!(
                "needs {} from {1}, but its run path lacks /pkg/{1}/lib; add {1} to runtime_dependencies, \
                 or that directory to LDFLAGS",
                library.display(),
                input.name
            )),
            _ => None,
        })
    }

    /// Checks each path in `content` that names a file with one of the `mode` bits.
    fn check_paths(
        &self,
        content: &[u8],
        mode: u32,
        needs: &mut BTreeSet<String>,
    ) -> Result<(), HostError> {
        let is_delimiter = |byte: &u8| *byte <= b' ' || PATH_DELIMITERS.contains(byte);
        for start in memchr::memmem::find_iter(content, b"/pkg/") {
            self.build.check_interruption(self.started)?;
            let text = &content[start..content.len().min(start + MAX_PATH_BYTES)];
            let path = Path::new(OsStr::from_bytes(
                text.split(is_delimiter).next().unwrap_or(text),
            ));
            let link_path = self.strip_link_directory(path);
            // The compiler has found a header there, whatever its mode.
            let target =
                match link_path.filter(|path| mode != 0o100 || !path.starts_with("include")) {
                    Some(link_path) => self.resolve_search_link(&link_path)?,
                    None => None,
                };
            if let Some(file) = self.find_input_file(target.as_deref().unwrap_or(path))?
                && !file.metadata.is_dir()
                && file.metadata.mode() & mode != 0
            {
                needs.extend(match target {
                    Some(target) => Some(describe_link_need(path, Some(&target))),
                    None => file
                        .build_only_input
                        .map(|input| describe_need(path, input)),
                });
                if needs.len() > MAX_REPORTED_COUNT {
                    needs.pop_last();
                }
            }
        }
        Ok(())
    }

    /// Returns the part of `path` below the directory of links, which version 2 does not check.
    fn strip_link_directory(&self, path: &Path) -> Option<PathBuf> {
        let path = normalize_path(path);
        let suffix = path
            .strip_prefix(Path::new("/pkg").join(LINK_PACKAGE))
            .ok()?;
        self.build
            .profile
            .get_features()
            .checks_indirect_needs
            .then(|| suffix.to_owned())
    }

    /// Returns the path in an input to which `path`, in the directory of links, leads.
    fn resolve_search_link(&self, path: &Path) -> io::Result<Option<PathBuf>> {
        let mut directory = self.build.scratch_directory.join(LINK_DIRECTORY);
        let mut components = path.iter();
        while let Some(name) = components.next()
            && let Some((host_path, metadata)) = find_in_tree(&directory, Path::new(name))?
        {
            if metadata.is_symlink() {
                let mut target = fs_err::read_link(host_path)?;
                target.extend(components);
                return Ok(Some(target));
            }
            directory = host_path;
        }
        Ok(None)
    }

    /// Checks the program that a `#!/usr/bin/env PROGRAM` line searches for in `PATH`.
    fn check_env_interpreter(&self, script: &[u8]) -> io::Result<Option<String>> {
        let head = String::from_utf8_lossy(&script[2..script.len().min(MAX_PATH_BYTES)]);
        let mut words = head
            .split(['\n', '\0'])
            .next()
            .unwrap_or_default()
            .split_whitespace();
        let program = words
            .next()
            .filter(|word| word.ends_with("/env"))
            .and_then(|_| words.find(|word| !word.starts_with('-') && !word.contains('=')))
            .filter(|program| !self.own_names.contains_key(OsStr::new(program)));
        let Some(program) = program else {
            return Ok(None);
        };
        let mut need = None;
        for input in self.inputs.values().flatten() {
            if let Some(directory) = input.resolve_directory("bin", self.build.profile)?
                && input.find_entry(directory.join(program))?.is_some()
            {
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
        let normalized = normalize_path(path);
        let mut components = normalized.strip_prefix("/pkg").ok()?.iter();
        let trees = self.inputs.get(components.next()?)?;
        let path = components.as_path();
        let owner = trees
            .iter()
            .find(|input| matches!(input.find_entry(path), Ok(Some(_))));
        Some((owner.or(trees.first())?, path.to_owned()))
    }
}

fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => drop(normalized.pop()),
            component => normalized.push(component),
        }
    }
    normalized
}

fn describe_link_need(path: &Path, target: Option<&Path>) -> String {
    format!(
        "needs {}, which exists only during the build; use {} of a runtime dependency",
        path.display(),
        target.map_or("the path".into(), Path::to_string_lossy)
    )
}

fn describe_need(path: &Path, input: &Input) -> String {
    format!(
        "needs {} from {1}, which is only a build dependency; add {1} to runtime_dependencies",
        path.display(),
        input.name
    )
}
