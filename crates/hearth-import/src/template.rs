//! The build scripts that imported recipes share.

use serde_json::json;

use crate::Importer;
use crate::recipe_draft::write_generated_file;
use crate::toolchain::BASE_TOOLCHAIN;

/// A `[template.NAME]` table whose root is [`BASE_TOOLCHAIN`]. Its parameters are environment variables.
pub(crate) struct Template {
    pub name: &'static str,
    pub script: &'static str,
    pub build_dependencies: &'static [&'static str],
    pub runtime_dependencies: &'static [&'static str],
}

impl Importer<'_> {
    pub(crate) fn write_template(&self, template: &Template) -> anyhow::Result<()> {
        let table = json!({"template": {template.name: {
            "root": BASE_TOOLCHAIN,
            "script": template.script,
            "build_dependencies": template.build_dependencies,
            "runtime_dependencies": template.runtime_dependencies,
        }}});
        let path = self
            .directory
            .join(format!("templates/{}.toml", template.name));
        write_generated_file(&path, template.name, &table)
    }
}
