//! Where a client keeps its files.

use std::io;
use std::path::{Path, PathBuf};

use hearth_io::fs::ignore_not_found;

/// The three roots of a client's state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Directories {
    /// Files that the user may edit: the trust file, the settings and policies.
    pub config: PathBuf,
    /// The store, the profiles, and what the client has verified.
    pub data: PathBuf,
    /// Files that can be deleted at any time.
    pub cache: PathBuf,
}

impl Directories {
    /// Keeps all state under `home`.
    pub fn under(home: &Path) -> Self {
        Self {
            config: home.join("config"),
            data: home.join("data"),
            cache: home.join("cache"),
        }
    }

    /// Follows the XDG Base Directory Specification, which ignores relative paths.
    pub fn from_environment() -> Option<Self> {
        let resolve_directory = |variable: &str, default: &str| {
            let base = std::env::var_os(variable)
                .map(PathBuf::from)
                .filter(|path| path.is_absolute());
            Some(
                base.or_else(|| Some(std::env::home_dir()?.join(default)))?
                    .join("hearth"),
            )
        };
        Some(Self {
            config: resolve_directory("XDG_CONFIG_HOME", ".config")?,
            data: resolve_directory("XDG_DATA_HOME", ".local/share")?,
            cache: resolve_directory("XDG_CACHE_HOME", ".cache")?,
        })
    }

    /// The genesis charter of the network that the client installs from.
    pub fn get_trust_path(&self) -> PathBuf {
        self.config.join("trust.toml")
    }
}

/// Returns the names in `directory` that parse as `T`, sorted. A missing directory is empty.
pub(crate) fn list_parsed_names<T: std::str::FromStr + Ord>(
    directory: &Path,
) -> io::Result<Vec<T>> {
    let mut values = Vec::new();
    for entry in ignore_not_found(fs_err::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        values.extend(
            entry?
                .file_name()
                .to_str()
                .and_then(|name| name.parse().ok()),
        );
    }
    values.sort_unstable();
    Ok(values)
}
