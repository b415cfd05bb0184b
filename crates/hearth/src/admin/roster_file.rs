//! The TOML file in which curators list operators, and the edit that brings the log to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hearth_core::{Operator, OperatorId, OperatorName, Platform, PublicKey, Roster};
use hearth_io::{Diagnostic, TomlFile};
use hearth_verify::weights::{WEIGHT_PER_CAPACITY, convert_capacity};
use serde::Deserialize;
use toml::Spanned;

use super::RosterEdit;

const EXPORT_HINT: &str = "edit a new copy from `hearth roster export`";

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    sequence: Option<Spanned<u32>>,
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
    /// The sequence of the roster from which the file was exported.
    base_sequence: Option<Spanned<u32>>,
    entries: Vec<OperatorEntry>,
}

impl RosterFile {
    /// Reads `path` and checks everything that does not depend on the log.
    pub(crate) fn read(path: &Path) -> Result<Self, Diagnostic> {
        let file = TomlFile::read(path)?;
        let contents = file.parse::<Contents>()?;
        let entries = contents.operator;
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
            } else if entry.capacity.is_empty() && !entry.suspended {
                let hint =
                    "state one, as in `capacity = { x86_64-linux = 8 }`, or set `suspended = true`";
                (entry.name.span(), "has no capacity", hint)
            } else {
                continue;
            };
            let message = format!("operator {name} {problem}");
            return Err(file.create_diagnostic(span, message).with_hint(hint));
        }
        Ok(Self {
            file,
            base_sequence: contents.sequence,
            entries,
        })
    }

    /// Whether `roster` has admitted or replaced operator `id` since this file was exported.
    fn is_stale(&self, roster: &Roster, id: OperatorId) -> bool {
        let base_sequence = self.base_sequence.as_ref();
        base_sequence.is_some_and(|sequence| roster.has_changed_since(id, *sequence.get_ref()))
    }

    /// Returns why replacing operator `id` by `operator` may revert a change that the author has not seen.
    fn find_reversion(
        &self,
        roster: &Roster,
        id: OperatorId,
        operator: &Operator,
    ) -> Option<&'static str> {
        let listed = roster
            .get_operator(id)
            .filter(|listed| *listed != operator)?;
        if self.base_sequence.is_some() {
            self.is_stale(roster, id)
                .then_some("has changed since this file was exported")
        } else if operator.is_active() && !listed.is_active() {
            Some("is suspended, and a file without `sequence` cannot reinstate it")
        } else {
            let is_former_key = operator.root_key != listed.root_key
                && roster.root_key_owners.contains_key(&operator.root_key);
            is_former_key.then_some(
                "has replaced this root key, and a file without `sequence` cannot restore it",
            )
        }
    }

    /// Returns the edit from `roster` to this file. An entry matches an operator by name or by key,
    /// so either one can change.
    pub(crate) fn create_edit(&self, roster: &Roster) -> Result<RosterEdit, Diagnostic> {
        if let Some(sequence) = &self.base_sequence
            && *sequence.get_ref() > roster.sequence
        {
            let message = format!(
                "the file is based on roster {sequence}, but the network is at roster {}",
                roster.sequence
            );
            return Err(self
                .file
                .create_diagnostic(sequence.span(), message)
                .with_hint(EXPORT_HINT));
        }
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
            let reversion = self.find_reversion(roster, id, &operator);
            if key_owner.is_some_and(|owner| owner != id)
                || edit.replacements.insert(id, operator).is_some()
            {
                let diagnostic = self.file.create_diagnostic(entry.root_key.span(), message);
                return Err(diagnostic.with_hint("generate a new key with `hearth key generate`"));
            } else if let Some(problem) = reversion {
                let message = format!("operator {} {problem}", entry.name.get_ref());
                let diagnostic = self.file.create_diagnostic(entry.name.span(), message);
                return Err(diagnostic.with_hint(EXPORT_HINT));
            }
        }
        let mut operators = (0..).map(OperatorId).zip(&roster.operators);
        if let Some((_, omitted)) = operators.find(|(id, operator)| {
            operator.is_active()
                && !edit.replacements.contains_key(id)
                && !self.is_stale(roster, *id)
        }) {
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
    let mut sections = vec![format!("sequence = {}\n", roster.sequence)];
    sections.extend(roster.operators.iter().map(format_entry));
    sections.join("\n")
}
