//! The trust file: a network's genesis charter as TOML. It is the only input that a client or a
//! node trusts without verification.

use std::path::Path;

use hearth_core::Charter;
use hearth_io::{Diagnostic, TomlFile};
use serde::{Deserialize, Serialize};

const TRUST_FILE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TrustFile {
    version: u32,
    genesis: Charter,
}

/// Reads and validates the genesis charter in `path`.
pub fn read_trust_file(path: &Path) -> Result<Charter, Diagnostic> {
    parse_trust_file(&TomlFile::read(path)?)
}

pub fn parse_trust_file(file: &TomlFile) -> Result<Charter, Diagnostic> {
    let path = &file.path;
    let TrustFile { version, genesis } = file.parse()?;
    if version != TRUST_FILE_VERSION {
        let message = format!("trust file version {version} is not {TRUST_FILE_VERSION}");
        return Err(Diagnostic::new(path, message).with_hint("upgrade hearth"));
    }
    genesis.validate().map_err(|error| {
        Diagnostic::new(path, error.to_string())
            .with_hint("get an unmodified trust file from the network's founders")
    })?;
    Ok(genesis)
}

/// Returns the text of the trust file for `genesis`.
pub fn format_trust_file(genesis: &Charter) -> String {
    let file = TrustFile {
        version: TRUST_FILE_VERSION,
        genesis: genesis.clone(),
    };
    let text = toml::to_string_pretty(&file).expect("a charter is representable in TOML");
    format!("# A Hearth trust file. Any change to a value makes it a different network.\n{text}")
}
