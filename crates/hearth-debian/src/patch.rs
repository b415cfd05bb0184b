//! The maintainer's patches, `patches/SOURCE.patch`. None may be left out without an error.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use hearth_core::format_patch_suffix;
use hearth_io::WithHint;
use hearth_io::fs::ignore_not_found;

use crate::archive::compute_sha256;
use crate::recipe::find_value;
use crate::recipe_directory::REQUESTED_PATCH_KEY;
use crate::version::is_later_upstream;

/// Separates the archive's version from the patch's digest in a recipe's version.
pub(crate) const PATCH_MARKER: &str = "+patch";

/// The lines of `git diff` that change a file without a hunk.
const GIT_HEADERS: [&str; 5] = [
    "new mode ",
    "new file mode ",
    "deleted file mode ",
    "rename to ",
    "copy to ",
];

pub(crate) struct Patch {
    /// Ends the recipe's version, so that the yank of one patch does not cover another.
    pub version_suffix: String,
    pub bytes: Vec<u8>,
}

impl Patch {
    /// Fails for a unified diff of which `patch` would skip a part and still succeed, and for one that
    /// needs the version of its changelog entry.
    pub(crate) fn parse(bytes: &[u8]) -> anyhow::Result<Self> {
        let text = String::from_utf8_lossy(bytes);
        let mut lines = text.lines().peekable();
        let mut path = None;
        let mut has_change = false;
        let mut is_from_git = false;
        // The top directories of the compared trees, and the lines that `patch` would ignore.
        let mut roots = BTreeSet::new();
        let mut comments = Vec::new();
        let mut is_from_diff = false;
        // The first version in `debian/changelog` before and after the patch, if a hunk shows it.
        let mut old_version = None;
        let mut new_version = None;
        let mut packaging_lines = Vec::new();
        while let Some(line) = lines.next() {
            let header = line.strip_prefix("--- ").or(line.strip_prefix("+++ "));
            roots.extend(
                header.and_then(|name| Some(name.trim_start_matches('"').split_once('/')?.0)),
            );
            if let Some(name) = line.strip_prefix("+++ ") {
                path = name
                    .split('\t')
                    .next()
                    .and_then(|name| name.split_once('/'));
            } else if let Some(ranges) = line.strip_prefix("@@ -") {
                let (start, [old_lines, new_lines]) = parse_hunk(ranges, &mut lines)
                    .filter(|_| path.is_some())
                    .with_context(|| format!("the hunk {line:?} is malformed"))?;
                ensure!(
                    lines.peek().is_none_or(|next| !is_changed_line(next)),
                    "the hunk {line:?} has more lines than its header states"
                );
                if start <= 1 && matches!(path, Some((_, "debian/changelog"))) {
                    // A later diff in the file starts from the result of the first.
                    if new_version.is_none() {
                        old_version = old_lines.first().copied().and_then(parse_heading);
                    }
                    new_version = new_lines.first().copied().and_then(parse_heading);
                } else if path.is_some_and(|(_, path)| {
                    path.starts_with("debian/") && path != "debian/changelog"
                }) {
                    packaging_lines.extend(new_lines);
                }
                has_change = true;
            } else if line.starts_with("diff -") {
                is_from_git = line.starts_with("diff --git ");
                is_from_diff = !is_from_git;
            } else if is_from_git && GIT_HEADERS.iter().any(|header| line.starts_with(header)) {
                has_change = true;
            } else if header.is_none() && !line.starts_with(['\\', '#']) && !line.trim().is_empty()
            {
                // In any language, diff's message on a difference that it cannot express has a path.
                ensure!(
                    !(is_from_diff && roots.iter().any(|root| contains_word(line, root))),
                    create_omission_error(line)
                );
                comments.push(line);
            }
        }
        // Before the first file, a message in another language is known by its paths.
        let names_root = |line: &str| {
            line.split(' ')
                .filter_map(|word| word.split_once(['/', ':']))
                .any(|(root, _)| {
                    let root = root.trim_start_matches(|each: char| !each.is_alphanumeric());
                    !root.is_empty() && roots.contains(root)
                })
        };
        if let Some(line) = comments
            .iter()
            .find(|line| is_omission(line) || is_from_diff && names_root(line))
        {
            return Err(create_omission_error(line));
        }
        ensure!(has_change, "it has no hunk of a unified diff");
        if let Some(version) = new_version.filter(|_| new_version != old_version) {
            check_changelog_entry(version, old_version, &packaging_lines)?;
        }
        Ok(Self {
            version_suffix: format_patch_suffix(&compute_sha256(bytes)),
            bytes: bytes.to_vec(),
        })
    }
}

/// The build leaves out the changelog entry `version`, so the binaries keep the archive's version. Fails if
/// that would misname their upstream release, or violate a relation among the patch's `packaging_lines`.
fn check_changelog_entry(
    version: &str,
    old_version: Option<&str>,
    packaging_lines: &[&str],
) -> anyhow::Result<()> {
    ensure!(
        old_version.is_none_or(|old_version| !is_later_upstream(version, old_version)),
        "its changelog entry {version} is a later upstream release, which the archive's next update would \
         replace with the earlier one; import that release as SOURCE/SUITE, from a suite that has it, or \
         remove the entry if the patch is only a local change"
    );
    let has_relation = |line: &str| {
        line.match_indices(version).any(|(index, _)| {
            line[..index].trim_end().ends_with(['=', '<', '>'])
                && line[index + version.len()..]
                    .trim_start_matches(['~', ' '])
                    .starts_with(')')
        })
    };
    if let Some(line) = packaging_lines.iter().find(|line| has_relation(line)) {
        bail!(
            "a relation names its changelog entry {version}, but the binaries keep the archive's version; \
             use ${{binary:Version}} or ${{source:Version}} instead: {line:?}"
        );
    }
    Ok(())
}

/// Whether `line` is one of diff's English messages on a difference for which it prints no hunk.
fn is_omission(line: &str) -> bool {
    [
        ("Only in ", ": "),
        ("Binary files ", " differ"),
        ("Files ", " differ"),
        ("Symbolic links ", " differ"),
        ("File ", " while file "),
        ("Common subdirectories: ", " and "),
    ]
    .iter()
    .any(|(prefix, infix)| line.starts_with(prefix) && line.contains(infix))
}

fn contains_word(line: &str, word: &str) -> bool {
    let is_word_character = |each: char| each.is_ascii_alphanumeric();
    !word.is_empty()
        && line.match_indices(word).any(|(index, _)| {
            !line[..index].ends_with(is_word_character)
                && !line[index + word.len()..].starts_with(is_word_character)
        })
}

fn create_omission_error(line: &str) -> anyhow::Error {
    anyhow!(
        "it lacks the content of a file, so write it with `diff -ruNa`, or with `git diff` if a \
         symlink or a file's type changes (if this line is a comment, start it with `#`): {line:?}"
    )
}

/// `--- ` starts the next file, and `-- ` the signature of `git format-patch`.
fn is_changed_line(line: &str) -> bool {
    line.starts_with(['+', '-']) && !line.starts_with("--")
}

/// Returns the first line number in the new file, and the hunk's old and new lines.
fn parse_hunk<'a>(
    ranges: &str,
    lines: &mut impl Iterator<Item = &'a str>,
) -> Option<(usize, [Vec<&'a str>; 2])> {
    let parse_range = |text: &str| {
        let (start, count) = text.split_once(',').unwrap_or((text, "1"));
        start.parse::<usize>().ok().zip(count.parse::<usize>().ok())
    };
    let (old_range, new_range) = ranges.split_once(" @@")?.0.split_once(" +")?;
    let (_, old_count) = parse_range(old_range)?;
    let (start, new_count) = parse_range(new_range)?;
    let mut old_lines = Vec::new();
    let mut new_lines = Vec::new();
    while old_lines.len() < old_count || new_lines.len() < new_count {
        // `patch` takes an empty line for context whose space an editor has removed.
        match lines.next()?.split_at_checked(1).unwrap_or((" ", "")) {
            ("-", text) => old_lines.push(text),
            ("+", text) => new_lines.push(text),
            ("\\", _) => {}
            (" " | "\t", text) => {
                old_lines.push(text);
                new_lines.push(text);
            }
            _ => return None,
        }
    }
    Some((start, [old_lines, new_lines]))
}

/// Parses `SOURCE (VERSION) DISTRIBUTION; ...`.
fn parse_heading(line: &str) -> Option<&str> {
    Some(line.split_once(" (")?.1.split_once(')')?.0)
}

/// Returns each source's patch in the collection `directory`. Any other file there is an error,
/// except a README, a hidden file and an editor's backup.
pub(crate) fn read_patches(
    directory: &Path,
    is_imported: impl Fn(&str) -> bool,
) -> anyhow::Result<BTreeMap<String, Patch>> {
    let directory = directory.join("patches");
    let mut patches = BTreeMap::new();
    let mut unused_names = Vec::new();
    for entry in ignore_not_found(fs_err::read_dir(&directory))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        let path = entry.path();
        let name = entry.file_name();
        let name = name.to_string_lossy();
        if let Some(source) = name.strip_suffix(".patch").filter(|name| is_imported(name)) {
            let patch = Patch::parse(&fs_err::read(&path)?)
                .with_context(|| format!("cannot use {}", path.display()))?;
            patches.insert(source.to_owned(), patch);
        } else if !(name.starts_with('.') || name.starts_with("README") || name.ends_with('~')) {
            unused_names.push(name.into_owned());
        }
    }
    unused_names.sort();
    unused_names
        .is_empty()
        .then_some(patches)
        .with_context(|| {
            format!(
                "no imported source would apply these files of {}: {}",
                directory.display(),
                unused_names.join(", ")
            )
        })
        .with_hint("name a patch SOURCE.patch, after the source package, and import that source")
}

/// Fails if the recipes in the canonical `import_directory` do not account for a patch beside it.
pub(crate) fn check_patches(import_directory: &Path) -> anyhow::Result<()> {
    let recipe_directory = import_directory.join("packages");
    let directory = import_directory.parent().unwrap_or(import_directory);
    let get_recipe_path = |source: &str| recipe_directory.join(format!("{source}.toml"));
    for (source, patch) in read_patches(directory, |source| get_recipe_path(source).exists())? {
        let recipe = fs_err::read_to_string(get_recipe_path(&source))?;
        // An unavailable source has no recipe.
        find_value(&recipe, "version")
            .or_else(|| find_value(&recipe, REQUESTED_PATCH_KEY))
            .is_none_or(|version| version.ends_with(&patch.version_suffix))
            .then_some(())
            .with_context(|| format!("patches/{source}.patch has changed since the last import"))
            .with_hint("run `hearth import debian` again")?;
    }
    Ok(())
}
