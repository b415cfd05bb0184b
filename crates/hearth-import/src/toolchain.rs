//! Imports the compilers and interpreters that the templates need. Users trust the publisher for them.

use anyhow::Context;
use serde_json::json;
use tokio::process::Command;

use crate::program::run_program;
use crate::recipe_draft::RecipeDraft;
use crate::{ImportedPackage, Importer};

/// The root of every imported recipe.
pub(crate) const BASE_TOOLCHAIN: &str = "base-toolchain";
/// Its path replaces one in the dynamic linker, which leaves 12 bytes for the name.
pub(crate) const LIBC_RUNTIME: &str = "libc-runtime";
pub(crate) const RUST_TOOLCHAIN: &str = "rust-toolchain";
pub(crate) const NODE_TOOLCHAIN: &str = "node-toolchain";
pub(crate) const NODE_RUNTIME: &str = "node-runtime";

const BASE_DEBIAN_PACKAGES: &str =
    "g++ gcc git libc6-dev make patchelf python3-dev python3-pip python3-venv";
/// The first one is run, and loads the second.
const BASE_SCRIPTS: [(&str, &str); 2] = [
    (
        "make-toolchain.sh",
        include_str!("../../../examples/make-toolchain.sh"),
    ),
    ("apt.sh", include_str!("../../../examples/apt.sh")),
];
const GLIBC_SCRIPT: &str = include_str!("../../../examples/upstream/sources/relocate-glibc.sh");

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Toolchain {
    /// A shell, GCC, Git and Python from Debian 12.
    Base,
    /// This machine's rustc and cargo.
    Rust,
    /// This machine's Node.js and npm.
    Node,
}

impl Toolchain {
    fn get_package_name(self) -> &'static str {
        match self {
            Self::Base => BASE_TOOLCHAIN,
            Self::Rust => RUST_TOOLCHAIN,
            Self::Node => NODE_TOOLCHAIN,
        }
    }
}

impl Importer<'_> {
    /// Imports `toolchain` or replaces it, and imports the base if the collection lacks that.
    pub async fn import_toolchain(&self, toolchain: Toolchain) -> anyhow::Result<ImportedPackage> {
        if toolchain != Toolchain::Base {
            self.add_missing_toolchain(Toolchain::Base).await?;
        }
        self.write_toolchain(toolchain).await
    }

    /// Keeps an existing toolchain, because a new one would rebuild every package.
    pub(crate) async fn add_missing_toolchain(&self, toolchain: Toolchain) -> anyhow::Result<()> {
        for toolchain in [Toolchain::Base, toolchain] {
            let path = format!("toolchain/{}.toml", toolchain.get_package_name());
            if !self.directory.join(path).try_exists()? {
                self.write_toolchain(toolchain).await?;
            }
        }
        Ok(())
    }

    async fn write_toolchain(&self, toolchain: Toolchain) -> anyhow::Result<ImportedPackage> {
        let name = toolchain.get_package_name();
        (self.on_progress)(format!("Importing {name}"));
        let mut draft = RecipeDraft::create(self, "toolchain", name.parse()?, name)?;
        let script_directory = tempfile::tempdir()?;
        let mut command = Command::new("bash");
        let description = match toolchain {
            Toolchain::Base => {
                for (file_name, script) in BASE_SCRIPTS {
                    fs_err::write(script_directory.path().join(file_name), script)?;
                }
                command.arg(script_directory.path().join(BASE_SCRIPTS[0].0));
                command.envs(
                    self.debian_mirror
                        .iter()
                        .map(|url| ("DEBIAN_MIRROR", url.expose_secrets())),
                );
                "A shell, GCC, Git and Python from Debian 12"
            }
            Toolchain::Rust => {
                command.args(["-c", include_str!("../scripts/copy-rust.sh"), name]);
                "rustc and cargo"
            }
            Toolchain::Node => {
                command.args(["-c", include_str!("../scripts/copy-node.sh"), name]);
                "Node.js and npm"
            }
        };
        command.arg(draft.get_source_path("tree"));
        if toolchain == Toolchain::Base {
            command.args(BASE_DEBIAN_PACKAGES.split(' '));
        }
        let output = run_program(&mut command)
            .await
            .with_context(|| format!("cannot import {name}"))?;
        let version = if toolchain == Toolchain::Base {
            "12"
        } else {
            output.trim()
        };
        let mut packages = vec![json!({
            "name": name,
            "version": version,
            "description": description,
            "import": draft.describe_installed_source("tree"),
        })];
        match toolchain {
            Toolchain::Base => {
                fs_err::write(draft.add_public_source("script"), GLIBC_SCRIPT)?;
                packages.push(json!({
                    "name": LIBC_RUNTIME,
                    "version": "2.36",
                    "description": "The base toolchain's C library and dynamic linker",
                    "command": {"root": name, "script": "bash /src/script", "sources": draft.sources},
                }));
            }
            Toolchain::Rust => {}
            Toolchain::Node => packages.push(json!({
                "name": NODE_RUNTIME,
                "version": version,
                "description": "Node.js, linked against libc-runtime",
                "build_dependencies": [name],
                "runtime_dependencies": [LIBC_RUNTIME],
                "command": {"root": BASE_TOOLCHAIN, "script": include_str!("../templates/node-runtime.sh")},
            })),
        }
        draft.commit(version, &packages)
    }
}
