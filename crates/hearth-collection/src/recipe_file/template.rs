//! Build logic that the recipes of a collection share. Loading copies it into each recipe, so the
//! log and the builders know no templates.

use std::collections::{BTreeMap, HashMap};

use hearth_core::{MAX_PACKAGE_BYTES, OutputRef, PackageName};
use serde::Deserialize;
use toml::Spanned;

use super::{Defect, PackageTable, RootLayerTable};

/// The limit of the memory that the copies of all templates take.
const MAX_EXPANDED_BYTES: usize = 4 << 30;
/// The memory of a dependency or a variable in a loaded recipe, besides its text.
const ENTRY_BYTES: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Template {
    root: Option<PackageName>,
    /// These precede the package's own.
    #[serde(default)]
    root_layers: Vec<RootLayerTable>,
    script: String,
    /// The shell variables that a package may set, with their defaults.
    #[serde(default)]
    parameters: BTreeMap<ParameterName, String>,
    #[serde(default)]
    environment: BTreeMap<String, String>,
    #[serde(default)]
    build_dependencies: Vec<OutputRef>,
    #[serde(default)]
    runtime_dependencies: Vec<OutputRef>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct ParameterName(String);

impl TryFrom<String> for ParameterName {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let is_valid = name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if is_valid {
            Ok(Self(name))
        } else {
            Err(format!(
                "invalid parameter name {name:?}: expected ASCII letters, digits or `_`, starting with a letter"
            ))
        }
    }
}

impl Template {
    /// Returns the bytes of text in each copy, and the number of its entries.
    fn measure_copy(&self) -> (usize, usize) {
        let layer_dependencies = self
            .root_layers
            .iter()
            .flat_map(|layer| layer.dependencies.iter().map(Spanned::get_ref));
        let dependencies = self
            .build_dependencies
            .iter()
            .chain(&self.runtime_dependencies)
            .chain(layer_dependencies);
        let lengths = dependencies
            .map(|output| output.package.as_str().len())
            .chain(
                self.root_layers
                    .iter()
                    .flat_map(RootLayerTable::list_scripts)
                    .map(|script| script.get_ref().len()),
            )
            .chain(
                self.parameters
                    .iter()
                    .map(|(name, value)| name.0.len() + value.len()),
            )
            .chain(
                self.environment
                    .iter()
                    .map(|(name, value)| name.len() + value.len()),
            );
        lengths.fold(
            (self.script.len(), 0),
            |(byte_count, entry_count), length| (byte_count + length, entry_count + 1),
        )
    }
}

/// Checks the limits before any template is copied. An error has the index of one of `tables`.
pub(crate) fn check_template_sizes<'a>(
    tables: impl Iterator<Item = &'a PackageTable>,
    templates: &HashMap<String, Template>,
) -> Result<(), (usize, Defect)> {
    let sizes: HashMap<_, _> = templates
        .iter()
        .map(|(name, template)| (name, template.measure_copy()))
        .collect();
    let mut total_bytes = 0;
    for (index, table) in tables.enumerate() {
        let Some(name) = table
            .command
            .as_ref()
            .and_then(|each| each.template.as_ref())
        else {
            continue;
        };
        let (byte_count, entry_count) = sizes.get(name.get_ref()).copied().unwrap_or_default();
        total_bytes += byte_count + entry_count * ENTRY_BYTES;
        let message = if byte_count > MAX_PACKAGE_BYTES {
            format!(
                "template {name} has {byte_count} bytes, above a recipe's limit of {MAX_PACKAGE_BYTES}"
            )
        } else if total_bytes > MAX_EXPANDED_BYTES {
            format!(
                "the copies of the templates need more than the limit of {MAX_EXPANDED_BYTES} bytes"
            )
        } else {
            continue;
        };
        return Err((
            index,
            (
                name.span(),
                message,
                "move the template's script into a package that it depends on",
            ),
        ));
    }
    Ok(())
}

impl PackageTable {
    /// Returns a validated command that is named like the template `name`, and has nothing else.
    pub(crate) fn from_template(
        name: &str,
        templates: &HashMap<String, Template>,
    ) -> Result<Self, Defect> {
        let text = format!("name = 'template.{name}'\ncommand.template = '{name}'");
        let mut table: Self = toml::from_str(&text).expect("`name` is a valid package name");
        table.apply_template(templates)?;
        table.validate()?;
        Ok(table)
    }

    /// Fills in what the package's template supplies. That gets the span of the template's mention.
    pub(crate) fn apply_template(
        &mut self,
        templates: &HashMap<String, Template>,
    ) -> Result<(), Defect> {
        let Some(command) = &mut self.command else {
            return Ok(());
        };
        let Some(name) = &command.template else {
            return command.arguments.values().next().map_or(Ok(()), |value| {
                Err((
                    value.span(),
                    "`arguments` needs `template`".to_owned(),
                    "pass values to a `script` in `environment`",
                ))
            });
        };
        let template = templates.get(name.get_ref()).ok_or_else(|| {
            let message = format!("the collection has no template named {:?}", name.get_ref());
            (
                name.span(),
                message,
                "define it in a [template.NAME] table of any recipe file",
            )
        })?;
        if let Some(script) = &command.script {
            let message = "a command has either `script` or `template`".to_owned();
            return Err((
                script.span(),
                message,
                "pass further commands in the template's `arguments`",
            ));
        }
        if let Some((unknown, value)) = command
            .arguments
            .iter()
            .find(|(each, _)| !template.parameters.contains_key(each))
        {
            let known = Vec::from_iter(template.parameters.keys().map(|each| &each.0));
            let message = format!(
                "template {name} has no parameter {:?}, only {known:?}",
                unknown.0
            );
            return Err((
                value.span(),
                message,
                "correct the name, or add it to the template's `parameters`",
            ));
        }
        let mut script = String::new();
        for (parameter, default) in &template.parameters {
            let value = command
                .arguments
                .get(parameter)
                .map_or(default, Spanned::get_ref);
            script += &format!("{}='{}'\n", parameter.0, value.replace('\'', r"'\''"));
        }
        command.script = Some(Spanned::new(name.span(), script + &template.script));
        if command.root.is_none() {
            command.root = template
                .root
                .clone()
                .map(|root| Spanned::new(name.span(), root));
        }
        for (variable, value) in &template.environment {
            command
                .environment
                .entry(variable.clone())
                .or_insert_with(|| Spanned::new(name.span(), value.clone()));
        }
        let add_span = |output: &OutputRef| Spanned::new(name.span(), output.clone());
        let copy_script =
            |script: &Spanned<String>| Spanned::new(name.span(), script.get_ref().clone());
        let layers = template.root_layers.iter().map(|layer| RootLayerTable {
            unpack_script: layer.unpack_script.as_ref().map(copy_script),
            script: copy_script(&layer.script),
            dependencies: layer
                .dependencies
                .iter()
                .map(Spanned::get_ref)
                .map(add_span)
                .collect(),
        });
        command.root_layers.splice(..0, layers);
        self.build_dependencies
            .extend(template.build_dependencies.iter().map(add_span));
        self.runtime_dependencies
            .extend(template.runtime_dependencies.iter().map(add_span));
        Ok(())
    }
}
