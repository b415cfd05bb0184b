//! The file in which an operator applies for admission. Its signature proves possession of the root
//! key. Whether the applicant is an independent party stays the curators' decision.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use hearth_core::{MAX_WEIGHT, NetworkId, Operator, Roster, SecretKey, Signed};
use hearth_io::{Diagnostic, TomlFile};
use serde::{Deserialize, Serialize};

use super::RosterEdit;

const REQUEST_VERSION: u32 = 1;
/// Bounds what an applicant adds to every copy of the roster.
const MAX_PLATFORM_COUNT: usize = 16;

/// Stored as JSON. The signature covers the canonical encoding, not the file's text.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct JoinRequest {
    version: u32,
    network: NetworkId,
    request: Signed<Operator>,
}

impl JoinRequest {
    pub(crate) fn new(network: NetworkId, root_key: &SecretKey, operator: Operator) -> Self {
        Self {
            version: REQUEST_VERSION,
            network,
            request: Signed::new(&network, root_key, operator),
        }
    }

    pub(crate) fn write(&self, path: &Path) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        Ok(hearth_io::fs::write_user_file(path, text.as_bytes())?)
    }

    /// Returns the operator of a valid request for `network`.
    fn read_operator(path: &Path, network: &NetworkId) -> Result<Operator, Diagnostic> {
        let create_error = |message: String| {
            Diagnostic::new(path, message)
                .with_hint("ask the applicant for a new file from `hearth operator apply`")
        };
        let file: Self = serde_json::from_str(&TomlFile::read(path)?.text)
            .map_err(|error| create_error(format!("invalid request: {error}")))?;
        let Signed { body, signer, .. } = &file.request;
        Err(create_error(if file.version != REQUEST_VERSION {
            format!("unsupported request version {}", file.version)
        } else if file.network != *network {
            format!("the request is for network {}, not {network}", file.network)
        } else if *signer != body.root_key
            || !signer.is_strong()
            || file.request.verify(network).is_err()
        {
            format!(
                "the request has no valid signature by its root key {}",
                body.root_key
            )
        } else if !(1..=MAX_PLATFORM_COUNT).contains(&body.weights.len())
            || body
                .weights
                .values()
                .any(|weight| !(1..=MAX_WEIGHT).contains(weight))
        {
            format!("expected weights of 1 to {MAX_WEIGHT} on 1 to {MAX_PLATFORM_COUNT} platforms")
        } else {
            return Ok(file.request.body);
        }))
    }
}

/// Valid requests, each with its file.
pub(crate) struct JoinRequests(Vec<(PathBuf, Operator)>);

impl JoinRequests {
    /// A directory stands for the `.json` files in it.
    pub(crate) fn read(paths: &[PathBuf], network: &NetworkId) -> anyhow::Result<Self> {
        let mut files = Vec::new();
        for path in paths {
            if !path.is_dir() {
                files.push(path.clone());
                continue;
            }
            let entries = std::fs::read_dir(path)
                .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
            let mut children: Vec<PathBuf> =
                entries.with_context(|| format!("cannot list {}", path.display()))?;
            children.retain(|child| {
                child
                    .extension()
                    .is_some_and(|extension| extension.eq_ignore_ascii_case("json"))
            });
            if children.is_empty() {
                return Err(Diagnostic::new(path, "the directory has no `.json` file").into());
            }
            children.sort();
            files.append(&mut children);
        }
        let read_request = |path: PathBuf| {
            JoinRequest::read_operator(&path, network).map(|operator| (path, operator))
        };
        Ok(Self(
            files
                .into_iter()
                .map(read_request)
                .collect::<Result<_, _>>()?,
        ))
    }

    /// Returns the admission of each applicant that `roster` lacks. A request never changes or
    /// reinstates a listed operator.
    pub(crate) fn create_edit(&self, roster: &Roster) -> Result<RosterEdit, Diagnostic> {
        let mut edit = RosterEdit::default();
        let mut indexes_by_name = BTreeMap::new();
        let mut indexes_by_key = BTreeMap::new();
        for (index, (path, operator)) in self.0.iter().enumerate() {
            let name = &operator.name;
            let name_owner = roster.find_operator(name);
            let key_owner = roster.root_key_owners.get(&operator.root_key).copied();
            let name_index = *indexes_by_name.entry(name).or_insert(index);
            let key_index = *indexes_by_key.entry(operator.root_key).or_insert(index);
            let first_index = name_index.min(key_index);
            let (first_path, first_operator) = &self.0[first_index];
            let message = if name_owner != key_owner {
                let field = if name_owner.is_some() {
                    "name"
                } else {
                    "root key"
                };
                format!("the {field} of applicant {name} belongs to another operator of the roster")
            } else if first_operator != operator {
                format!(
                    "applicant {name} has the name or the root key of {}",
                    first_path.display()
                )
            } else {
                if key_owner.is_none() && first_index == index {
                    edit.admissions.push(operator.clone());
                }
                continue;
            };
            return Err(Diagnostic::new(path, message)
                .with_hint("omit this file, or ask the applicant for a new one"));
        }
        Ok(edit)
    }
}
