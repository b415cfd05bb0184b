//! The text of what all sources share: the scripts, the base layer and the root in which that starts.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use crate::plan::Plan;
use crate::recipe::{
    BOOTSTRAP_NAME, STAGE1_BOOTSTRAP_NAME, format_inputs, format_local_path, quote_text,
};
use crate::resolve::Resolver;

static BASE_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/base.sh")));
static BUILD_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/build.sh")));
/// The functions that apply a patch. They are a source of each patched recipe.
pub(crate) static PATCH_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/patch.sh")));
static INSTALL_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/install.sh")));
static UNPACK_SCRIPT: LazyLock<String> =
    LazyLock::new(|| remove_comments(include_str!("scripts/unpack.sh")));
/// Where the base layer leaves [`INSTALL_SCRIPT`] for the next one.
const INSTALL_SCRIPT_PATH: &str = "/var/install-packages";

/// Comments would count against each recipe's size limit.
fn remove_comments(script: &str) -> String {
    script
        .split_inclusive('\n')
        .filter(|line| !line.trim_start().starts_with('#'))
        .collect()
}

pub(crate) fn count_script_bytes() -> usize {
    BASE_SCRIPT.len() + BUILD_SCRIPT.len() + INSTALL_SCRIPT.len() + UNPACK_SCRIPT.len()
}

/// Returns the script that installs `layer` above the base.
pub(crate) fn format_install_command(resolver: &Resolver<'_>, layer: &BTreeSet<usize>) -> String {
    let stages = resolver.list_early_stages(layer);
    let arguments = stages
        .iter()
        .map(|stage| format!(" '{}'", resolver.index.join_names(stage)));
    format!(
        "sh -eu {INSTALL_SCRIPT_PATH}{}",
        String::from_iter(arguments)
    )
}

/// Formats the table `template.NAME`. `pinned_names` has the package name of each binary.
pub(crate) fn format_template(
    name: &str,
    resolver: &Resolver<'_>,
    Plan {
        essential, base, ..
    }: &Plan,
    pinned_names: &[String],
) -> String {
    let base_script = format!(
        "essential='{}'\n{}cat >{INSTALL_SCRIPT_PATH} <<'END'\n{}END\ninstalled=$essential {}\n",
        resolver.index.join_names(essential),
        *BASE_SCRIPT,
        *INSTALL_SCRIPT,
        format_install_command(resolver, &(base - essential)),
    );
    format!(
        "[template.{name}]\nroot = \"{BOOTSTRAP_NAME}\"\n\
         parameters = {{ binaries = \"\", build_options = \"nocheck\", build_types = \"\", directory = \"\", file_prefix = \"\", files = \"\", parent_directory = \"/build/reproducible-path\", rebuild_version = \"\", buildinfo_variables = \"\" }}\n\
         script = {}\n\n\
         [[template.{name}.root_layers]]\nscript = {}\nunpack_script = {}\ndependencies = {}\n",
        quote_text(&*BUILD_SCRIPT),
        quote_text(base_script),
        quote_text(&*UNPACK_SCRIPT),
        format_inputs(base.iter().map(|binary| &pinned_names[*binary])),
    )
}

/// Formats the imports of the directory `sources/DIRECTORY_NAME`, in which the base layer starts.
pub(crate) fn format_bootstrap(directory_name: &str, has_stage1: bool) -> String {
    let names = std::iter::once(BOOTSTRAP_NAME).chain(has_stage1.then_some(STAGE1_BOOTSTRAP_NAME));
    String::from_iter(names.map(|name| {
        format!(
            "[[package]]\nname = \"{name}\"\n\
             description = \"dpkg and a shell, unpacked from the archive's binaries\"\n{}\n",
            format_local_path("import", &format!("sources/{directory_name}")),
        )
    }))
}
