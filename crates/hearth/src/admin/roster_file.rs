//! The TOML file in which curators list operators, and the edit that brings the log to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hearth_core::{Operator, OperatorId, OperatorName, Platform, PublicKey, Roster};
use hearth_io::{Diagnostic, TomlFile};
use hearth_verify::weights::{WEIGHT_PER_CAPACITY, convert_capacity};
use serde::Deserialize;
use toml::Spanned;

use super::RosterEdit;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    #[serde(default)]
    operator: Vec<OperatorEntry>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorEntry {
    name: Spanned<OperatorName>,
    root_key: Spanned<PublicKey>,
    /// Build slots times speed times availability, on each platform.
    capacity: BTreeMap<Platform, Spanned<f64>>,
    #[serde(default)]
    suspended: bool,
}

#[derive(Debug)]
pub(crate) struct RosterFile {
    file: TomlFile,
    entries: Vec<OperatorEntry>,
}

impl RosterFile {
    /// Reads `path` and checks everything that does not depend on the log.
    pub(crate) fn read(path: &Path) -> Result<Self, Diagnostic> {
        let file = TomlFile::read(path)?;
        let entries = file.parse::<Contents>()?.operator;
        let mut names = BTreeSet::new();
        let mut keys = BTreeSet::new();
        for entry in &entries {
            let name = entry.name.get_ref();
            let key = entry.root_key.get_ref();
            let invalid_capacity = entry
                .capacity
                .values()
                .find(|value| !(value.get_ref().is_finite() && *value.get_ref() > 0.0));
            let (span, problem, hint) = if !names.insert(name) {
                (
                    entry.name.span(),
                    "is listed twice",
                    "list each operator once",
                )
            } else if !key.is_strong() {
                let hint = "`hearth key show FILE` prints the public key";
                (
                    entry.root_key.span(),
                    "has a root key that is not a valid Ed25519 key",
                    hint,
                )
            } else if !keys.insert(key) {
                let hint = "each operator generates its own with `hearth key generate`";
                (
                    entry.root_key.span(),
                    "has another operator's root key",
                    hint,
                )
            } else if let Some(capacity) = invalid_capacity {
                let hint = "to stop drawing an operator, set `suspended = true`";
                (
                    capacity.span(),
                    "has a capacity that is not a positive number",
                    hint,
                )
            } else {
                continue;
            };
            let message = format!("operator {name} {problem}");
            return Err(file.create_diagnostic(span, message).with_hint(hint));
        }
        Ok(Self { file, entries })
    }

    /// Returns the edit from `roster` to this file. An entry matches an operator by name or by key,
    /// so either one can change.
    pub(crate) fn create_edit(&self, roster: &Roster) -> Result<RosterEdit, Diagnostic> {
        let mut edit = RosterEdit::default();
        for entry in &self.entries {
            let capacities = entry.capacity.iter().filter(|_| !entry.suspended);
            let operator = Operator {
                name: entry.name.get_ref().clone(),
                root_key: *entry.root_key.get_ref(),
                weights: capacities
                    .map(|(platform, capacity)| {
                        (platform.clone(), convert_capacity(*capacity.get_ref()))
                    })
                    .collect(),
            };
            let key_owner = roster.root_key_owners.get(&operator.root_key).copied();
            let Some(id) = roster.find_operator(&operator.name).or(key_owner) else {
                edit.admissions.push(operator);
                continue;
            };
            let message = format!(
                "operator {} has a root key that another operator has used",
                operator.name
            );
            if key_owner.is_some_and(|owner| owner != id)
                || edit.replacements.insert(id, operator).is_some()
            {
                let diagnostic = self.file.create_diagnostic(entry.root_key.span(), message);
                return Err(diagnostic.with_hint("generate a new key with `hearth key generate`"));
            }
        }
        let mut operators = (0..).map(OperatorId).zip(&roster.operators);
        if let Some((_, omitted)) = operators
            .find(|(id, operator)| operator.is_active() && !edit.replacements.contains_key(id))
        {
            let message = format!(
                "operator {} is in the roster but not in this file",
                omitted.name
            );
            return Err(Diagnostic::new(&self.file.path, message).with_hint(
                "`hearth roster export` prints every entry; to stop drawing an operator, set `suspended = true`",
            ));
        }
        edit.replacements
            .retain(|id, operator| roster.get_operator(*id) != Some(operator));
        Ok(edit)
    }
}

/// Returns the file that `roster` already matches.
pub(crate) fn format_roster_file(roster: &Roster) -> String {
    let format_entry = |operator: &Operator| {
        let quote = |text: String| toml::Value::from(text).to_string();
        let capacities = operator.weights.iter().map(|(platform, weight)| {
            (
                platform.to_string(),
                (f64::from(*weight) / WEIGHT_PER_CAPACITY).into(),
            )
        });
        format!(
            "[[operator]]\nname = {}\nroot_key = {}\ncapacity = {}\n{}",
            quote(operator.name.to_string()),
            quote(operator.root_key.to_string()),
            toml::Value::Table(capacities.collect()),
            if operator.is_active() {
                ""
            } else {
                "suspended = true\n"
            }
        )
    };
    Vec::from_iter(roster.operators.iter().map(format_entry)).join("\n")
}
