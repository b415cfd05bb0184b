//! The conventions by which each interpreter finds and names its modules.

use std::path::PathBuf;

use super::{MAX_IMPORT_COUNT, MAX_MODULE_NAME_BYTES, node, perl, python};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Language {
    Python,
    Perl,
    Node,
}

impl Language {
    pub(super) const ALL: [Self; 3] = [Self::Python, Self::Perl, Self::Node];

    /// Returns the language of a script whose `#!` line is `first_line`.
    pub(super) fn detect_in_script(first_line: &str) -> Option<Self> {
        let words = first_line.strip_prefix("#!")?.split_whitespace();
        let mut names = words.filter_map(|word| word.rsplit('/').next());
        let program =
            names.find(|name| *name != "env" && !name.starts_with('-') && !name.contains('='))?;
        let mut languages = Self::ALL.into_iter();
        languages.find(|language| language.is_interpreter(program))
    }

    pub(super) fn detect_in_path(path: &str) -> Option<Self> {
        match path.rsplit_once('.')?.1 {
            "py" => Some(Self::Python),
            "pl" | "pm" => Some(Self::Perl),
            "js" | "cjs" | "mjs" => Some(Self::Node),
            _ => None,
        }
    }

    pub(super) fn is_interpreter(self, program: &str) -> bool {
        let name = program.trim_end_matches(|character| matches!(character, '0'..='9' | '.'));
        match self {
            Self::Python => matches!(name, "python" | "pypy"),
            Self::Perl => name == "perl",
            Self::Node => matches!(name, "node" | "nodejs"),
        }
    }

    pub(super) fn list_imports(self, source: &str) -> Vec<String> {
        let source = source.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let mut imports = match self {
            Self::Python => python::list_imports(&source),
            Self::Perl => perl::list_imports(&source),
            Self::Node => node::list_imports(&source),
        };
        imports.retain(|module| module.len() <= MAX_MODULE_NAME_BYTES);
        imports.truncate(MAX_IMPORT_COUNT);
        imports
    }

    /// Returns the suffixes that turn a module's path into that of a file which provides it.
    pub(super) fn list_suffixes(self) -> &'static [&'static str] {
        match self {
            Self::Python => &["/__init__.py", ".py", "/__init__.pyc", ".pyc", ".so"],
            Self::Perl => &[".pm"],
            Self::Node => &[".js", ".cjs", ".mjs", "/package.json", "/index.js"],
        }
    }

    /// Returns whether any directory above `files` has `module`.
    pub(super) fn is_module_among(self, module: &str, files: &[PathBuf]) -> bool {
        let endings = Vec::from_iter(
            self.list_suffixes()
                .iter()
                .map(|suffix| format!("{module}{suffix}")),
        );
        files.iter().any(|file| {
            let name = file.file_name().unwrap_or_default().to_string_lossy();
            let file = file.with_file_name(remove_abi_tag(&name));
            endings.iter().any(|ending| file.ends_with(ending))
        })
    }

    /// Returns the modules that an import of `module` loads or consults, outermost first.
    pub(super) fn list_enclosing_modules(self, module: &str) -> Vec<&str> {
        let separators = module.match_indices('/').map(|(index, _)| index);
        let packages = separators.filter(|_| self != Self::Perl);
        Vec::from_iter(packages.map(|index| &module[..index]).chain([module]))
    }

    pub(super) fn format_module(self, module: &str) -> String {
        match self {
            Self::Python => format!("the Python module {}", module.replace('/', ".")),
            Self::Perl => format!("the Perl module {}", module.replace('/', "::")),
            Self::Node => format!("the Node.js module {module}"),
        }
    }
}

/// Returns whether a directory `name` in a module directory, or in a tree's top, is a module directory.
pub(super) fn is_module_directory(name: &str) -> bool {
    const NAMES: &str = "usr local lib lib64 share site-packages dist-packages lib-dynload \
        site_perl vendor_perl core_perl perl-base node_modules";
    NAMES.split(' ').any(|known_name| known_name == name)
        || name.starts_with("5.")
        || name.starts_with("x86_64-")
        || Language::ALL
            .iter()
            .any(|language| language.is_interpreter(name))
}

/// Removes the ABI tag from the name of a Python extension, such as `name.cpython-312-x86_64-linux-gnu.so`.
pub(super) fn remove_abi_tag(file_name: &str) -> String {
    match file_name.split_once('.') {
        Some((name, suffix)) if suffix.ends_with(".so") => format!("{name}.so"),
        _ => file_name.to_owned(),
    }
}
