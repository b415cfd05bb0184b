//! Named outputs: the parts into which a recipe divides the tree that its build produces.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ActionId, BlobRef, InvalidName, OutputName, PackageName};

/// The maximum number of a recipe's outputs, so that a record or a binding fits in one log entry.
pub const MAX_OUTPUT_COUNT: usize = 380;

/// One output of a package. Its text form is `package` for `out`, and `package:output` otherwise.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Deserialize,
)]
#[serde(try_from = "String")]
pub struct OutputRef {
    pub package: PackageName,
    pub output: OutputName,
}

impl From<PackageName> for OutputRef {
    fn from(package: PackageName) -> Self {
        let output = OutputName::get_default().clone();
        Self { package, output }
    }
}

impl std::str::FromStr for OutputRef {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        let Some((package, output)) = text.split_once(':') else {
            return text.parse::<PackageName>().map(Self::from);
        };
        Ok(Self {
            package: package.parse()?,
            output: output.parse()?,
        })
    }
}

impl TryFrom<String> for OutputRef {
    type Error = InvalidName;

    fn try_from(text: String) -> Result<Self, InvalidName> {
        text.parse()
    }
}

impl std::fmt::Display for OutputRef {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.output.is_default() {
            self.package.fmt(formatter)
        } else {
            formatter.pad(&format!("{}:{}", self.package, self.output))
        }
    }
}

impl Serialize for OutputRef {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// What an output consists of.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    /// A tree whose root is `/pkg/<package name>`.
    Blob(BlobRef),
    /// The build wrote nothing under the output's paths. There is no blob.
    Empty,
    /// The output does not reproduce. Whoever needs it runs this action, and never shares the bytes
    /// with another operator.
    Local(ActionId),
}

impl Content {
    pub fn get_blob(&self) -> Option<BlobRef> {
        match *self {
            Self::Blob(blob) => Some(blob),
            Self::Empty | Self::Local(_) => None,
        }
    }

    pub fn is_local(&self) -> bool {
        matches!(self, Self::Local(_))
    }
}

/// The outputs of one run, without the empty ones. It is encoded as a map, and a clone shares it.
///
/// A sorted slice: most runs have one output, for which a B-tree takes ten times the memory.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Deserialize,
)]
#[serde(from = "BTreeMap<OutputName, BlobRef>")]
pub struct Outputs(Arc<[(OutputName, BlobRef)]>);

impl Outputs {
    pub fn get(&self, name: &OutputName) -> Option<&BlobRef> {
        let index = self.0.binary_search_by(|(other, _)| other.cmp(name)).ok()?;
        Some(&self.0[index].1)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the outputs in the order of their names.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&OutputName, &BlobRef)> + Clone {
        self.0.iter().map(|(name, blob)| (name, blob))
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &OutputName> + Clone {
        self.iter().map(|(name, _)| name)
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &BlobRef> + Clone {
        self.iter().map(|(_, blob)| blob)
    }

    /// Never returns [`Content::Local`].
    pub fn get_content(&self, name: &OutputName) -> Content {
        self.get(name)
            .copied()
            .map_or(Content::Empty, Content::Blob)
    }

    /// Returns the blob of `out`.
    pub fn get_default(&self) -> Option<BlobRef> {
        self.get(OutputName::get_default()).copied()
    }

    /// Whether this run produced each of `bound_outputs` that is not [`Content::Local`].
    pub fn matches(&self, bound_outputs: &BTreeMap<OutputName, Content>) -> bool {
        bound_outputs
            .iter()
            .all(|(name, content)| content.is_local() || self.get_content(name) == *content)
    }
}

impl BorshDeserialize for Outputs {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let outputs = Vec::<(OutputName, BlobRef)>::deserialize_reader(reader)?;
        if outputs.is_sorted_by(|(left, _), (right, _)| left < right) {
            Ok(Self(outputs.into()))
        } else {
            Err(std::io::Error::new(
                std::io::ErrorKind::InvalidData,
                "the output names are not in strictly ascending order",
            ))
        }
    }
}

impl Serialize for Outputs {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl From<BTreeMap<OutputName, BlobRef>> for Outputs {
    fn from(outputs: BTreeMap<OutputName, BlobRef>) -> Self {
        Self(outputs.into_iter().collect())
    }
}

/// A run whose only output is `out`.
impl From<BlobRef> for Outputs {
    fn from(blob: BlobRef) -> Self {
        Self::from_iter([(OutputName::get_default().clone(), blob)])
    }
}

impl FromIterator<(OutputName, BlobRef)> for Outputs {
    fn from_iter<I: IntoIterator<Item = (OutputName, BlobRef)>>(outputs: I) -> Self {
        BTreeMap::from_iter(outputs).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlobId;

    #[test]
    fn outputs_have_the_encoding_of_a_map_and_no_other() {
        let [doc, out] = [("doc", 1), ("out", 2)].map(|(name, size)| {
            let id = BlobId([0; 32]);
            (name.parse::<OutputName>().unwrap(), BlobRef { id, size })
        });
        let map = BTreeMap::from([out.clone(), doc.clone()]);
        let outputs = Outputs::from(map.clone());
        let bytes = borsh::to_vec(&map).unwrap();
        assert_eq!(borsh::to_vec(&outputs).unwrap(), bytes);
        assert_eq!(borsh::from_slice::<Outputs>(&bytes).unwrap(), outputs);
        assert_eq!(outputs.get_default(), Some(out.1));
        for pairs in [vec![&out, &doc], vec![&doc, &doc]] {
            assert!(borsh::from_slice::<Outputs>(&borsh::to_vec(&pairs).unwrap()).is_err());
        }
    }
}
