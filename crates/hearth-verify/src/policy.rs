//! A client's policy and its TOML form. `docs/policy.md` describes the file.
//!
//! Each table is validated as it is deserialized, so that an error carries that table's line.

use std::collections::BTreeSet;

use hearth_core::{DrawPolicy, PackageName, PublicKey, hash_in_domain};
use hearth_tlog::NoteKey;
use serde::Deserialize;

const POLICY_FILE_VERSION: u32 = 1;

/// Rules that must all hold for every action in a closure and in the build graph below it.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(try_from = "PolicyFile")]
pub struct Policy {
    /// `None` only if there is a named rule.
    pub draw: Option<DrawPolicy>,
    pub rules: Vec<NamedRule>,
    pub waivers: Vec<Waiver>,
    /// Consent in advance to build local outputs on this machine.
    pub builds_locally: bool,
    /// Whether an earlier build may be installed with a library that a witnessed check replaces.
    pub allows_replacements: bool,
    pub checkpoint: CheckpointRule,
}

/// At least `threshold` distinct operators among the holders of `root_keys` vouch.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "NamedRuleTable")]
pub struct NamedRule {
    pub name: String,
    pub threshold: u32,
    pub root_keys: BTreeSet<PublicKey>,
}

/// Settles a proved dispute in favor of the output that the holder of `root_key` vouched for.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waiver {
    pub root_key: PublicKey,
    /// `None` covers every package.
    pub packages: Option<BTreeSet<PackageName>>,
}

/// Signatures that a checkpoint needs beyond those of a majority of replicas.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "CheckpointTable")]
pub struct CheckpointRule {
    /// Has no effect below a majority.
    pub min_replicas: usize,
    pub cosigners: Vec<NoteKey>,
    pub min_cosigners: usize,
}

impl Policy {
    /// Returns the built-in policy `default` or `three`.
    pub fn get_builtin(name: &str) -> Option<Self> {
        match name {
            "default" => Some(DrawPolicy::DEFAULT.into()),
            "three" => Some(DrawPolicy::THREE.into()),
            _ => None,
        }
    }

    /// Identifies the policy under which a cached result was accepted. Waivers are left out,
    /// because they accept nothing.
    pub fn compute_hash(&self) -> [u8; 32] {
        let rules: Vec<_> = self
            .rules
            .iter()
            .map(|rule| (rule.threshold, &rule.root_keys))
            .collect();
        let CheckpointRule {
            min_replicas,
            cosigners,
            min_cosigners,
        } = &self.checkpoint;
        let cosigners: Vec<_> = cosigners.iter().map(ToString::to_string).collect();
        hash_in_domain(
            "policy",
            &(self.draw, rules, min_replicas, cosigners, min_cosigners),
        )
    }
}

impl Default for Policy {
    fn default() -> Self {
        DrawPolicy::DEFAULT.into()
    }
}

impl From<DrawPolicy> for Policy {
    fn from(draw: DrawPolicy) -> Self {
        Self {
            draw: Some(draw),
            rules: Vec::new(),
            waivers: Vec::new(),
            builds_locally: false,
            allows_replacements: true,
            checkpoint: CheckpointRule::default(),
        }
    }
}

impl Waiver {
    pub(crate) fn covers(&self, package: &PackageName) -> bool {
        self.packages
            .as_ref()
            .is_none_or(|packages| packages.contains(package))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyFile {
    version: Option<u32>,
    #[serde(default)]
    base: Base,
    draw: Option<DrawOverrides>,
    #[serde(default)]
    rules: Vec<NamedRule>,
    #[serde(default)]
    waivers: Vec<Waiver>,
    #[serde(default)]
    build_locally: bool,
    replacements: Option<bool>,
    #[serde(default)]
    checkpoint: CheckpointRule,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Base {
    #[default]
    Default,
    Three,
    None,
}

impl TryFrom<PolicyFile> for Policy {
    type Error = String;

    fn try_from(file: PolicyFile) -> Result<Self, String> {
        if let Some(version) = file
            .version
            .filter(|&version| version != POLICY_FILE_VERSION)
        {
            return Err(format!(
                "policy version {version} is not {POLICY_FILE_VERSION}"
            ));
        }
        let base = match file.base {
            Base::Default => Some(DrawPolicy::DEFAULT),
            Base::Three => Some(DrawPolicy::THREE),
            Base::None => None,
        };
        let draw = match (base, file.draw) {
            (Some(base), Some(DrawOverrides(table))) => Some(table.apply_to(base)),
            (None, Some(_)) => return Err("base = \"none\" contradicts the [draw] table".into()),
            (None, None) if file.rules.is_empty() => {
                return Err("base = \"none\" needs at least one [[rules]] table".into());
            }
            (base, None) => base,
        };
        Ok(Self {
            draw,
            rules: file.rules,
            waivers: file.waivers,
            builds_locally: file.build_locally,
            allows_replacements: file.replacements.unwrap_or(true),
            checkpoint: file.checkpoint,
        })
    }
}

#[derive(Deserialize)]
#[serde(try_from = "DrawFields")]
struct DrawOverrides(DrawFields);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DrawFields {
    max_colluding_fraction: Option<f64>,
    max_forgery_risk: Option<f64>,
    min_operators: Option<u32>,
    threshold: Option<u32>,
}

impl DrawFields {
    fn apply_to(&self, base: DrawPolicy) -> DrawPolicy {
        // A stated risk takes effect even if the base policy fixes the threshold.
        let base_threshold = base.threshold.filter(|_| self.max_forgery_risk.is_none());
        DrawPolicy {
            max_colluding_fraction: self
                .max_colluding_fraction
                .unwrap_or(base.max_colluding_fraction),
            max_forgery_risk: self.max_forgery_risk.unwrap_or(base.max_forgery_risk),
            min_operators: self.min_operators.unwrap_or(base.min_operators),
            threshold: self.threshold.or(base_threshold),
        }
    }
}

impl TryFrom<DrawFields> for DrawOverrides {
    type Error = &'static str;

    fn try_from(fields: DrawFields) -> Result<Self, &'static str> {
        if fields.threshold.is_some() && fields.max_forgery_risk.is_some() {
            return Err("set threshold or max_forgery_risk, not both: each determines the other");
        }
        fields.apply_to(DrawPolicy::DEFAULT).validate()?;
        Ok(Self(fields))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedRuleTable {
    name: String,
    threshold: u32,
    root_keys: Vec<PublicKey>,
}

impl TryFrom<NamedRuleTable> for NamedRule {
    type Error = String;

    fn try_from(table: NamedRuleTable) -> Result<Self, String> {
        let NamedRuleTable {
            name,
            threshold,
            root_keys: listed_keys,
        } = table;
        let mut root_keys = BTreeSet::new();
        for key in listed_keys {
            if !key.is_strong() {
                return Err(format!(
                    "rule {name:?}: {key} is not a valid Ed25519 public key"
                ));
            }
            if !root_keys.insert(key) {
                return Err(format!("rule {name:?} lists root key {key} twice"));
            }
        }
        let key_count = root_keys.len();
        if !(1..=key_count).contains(&(threshold as usize)) {
            return Err(format!(
                "rule {name:?}: threshold {threshold} must be between 1 and the number of root_keys, {key_count}"
            ));
        }
        Ok(Self {
            name,
            threshold,
            root_keys,
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckpointTable {
    #[serde(default)]
    min_replicas: usize,
    #[serde(default)]
    cosigners: Vec<String>,
    min_cosigners: Option<usize>,
}

impl TryFrom<CheckpointTable> for CheckpointRule {
    type Error = String;

    fn try_from(table: CheckpointTable) -> Result<Self, String> {
        let parse_key = |text: &String| {
            let key: NoteKey = text
                .parse()
                .map_err(|error| format!("cosigner {text:?}: {error}"))?;
            if !PublicKey(key.public_key).is_strong() {
                return Err(format!(
                    "cosigner {text:?} is not a valid Ed25519 public key"
                ));
            }
            Ok(key)
        };
        let cosigners: Vec<NoteKey> = table
            .cosigners
            .iter()
            .map(parse_key)
            .collect::<Result<_, _>>()?;
        let key_count = cosigners
            .iter()
            .map(|key| key.public_key)
            .collect::<BTreeSet<_>>()
            .len();
        let min_cosigners = table.min_cosigners.unwrap_or(key_count);
        if min_cosigners > key_count {
            return Err(format!(
                "min_cosigners is {min_cosigners}, but cosigners lists {key_count} distinct keys"
            ));
        }
        Ok(Self {
            min_replicas: table.min_replicas,
            cosigners,
            min_cosigners,
        })
    }
}
