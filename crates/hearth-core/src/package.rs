//! Packages: the leaves of a release.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash_in_v2_domain;
use crate::{Format, ObjectId, Recipe, RecipeFormat, TrieLeaf, TrustDomain};

/// The maximum encoded size of a package, so that it fits in one log entry.
pub const MAX_PACKAGE_BYTES: usize = 64_000;

/// A recipe, and what a release says about it without changing any action id.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Package {
    pub recipe: Arc<Recipe>,
    pub metadata: Metadata,
}

/// Each text is free. Escape it before display.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Metadata {
    pub description: String,
    pub license: String,
    pub homepage: String,
    /// How often users ask for the package, relative to the others of its channel.
    pub demand: u64,
    pub resources: Resources,
    /// The SHA-256 of each of [`Recipe::list_sources`] that the publisher downloaded, or empty. It
    /// lets a maintainer compare a recipe file with the release without downloading its sources.
    #[serde(skip)]
    pub source_digests: Vec<Option<[u8; 32]>>,
}

/// Precedes [`Metadata::source_digests`] unless that is empty. No description has this length.
const SOURCE_DIGESTS_PREFIX: [u8; 4] = [0xff; 4];

impl BorshSerialize for Metadata {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.source_digests.is_empty() {
            (SOURCE_DIGESTS_PREFIX, &self.source_digests).serialize(writer)?;
        }
        (
            &self.description,
            &self.license,
            &self.homepage,
            self.demand,
            self.resources,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for Metadata {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_bytes = <[u8; 4]>::deserialize_reader(reader)?;
        let (source_digests, unread_bytes) = match first_bytes {
            SOURCE_DIGESTS_PREFIX => (Vec::deserialize_reader(reader)?, &[][..]),
            _ => (Vec::new(), &first_bytes[..]),
        };
        if source_digests.is_empty() && unread_bytes.is_empty() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "an empty list of source digests has no prefix",
            ));
        }
        let (description, license, homepage, demand, resources) =
            BorshDeserialize::deserialize_reader(&mut unread_bytes.chain(reader))?;
        Ok(Self {
            description,
            license,
            homepage,
            demand,
            resources,
            source_digests,
        })
    }
}

impl Default for Metadata {
    fn default() -> Self {
        Self {
            description: String::new(),
            license: String::new(),
            homepage: String::new(),
            demand: 1,
            resources: Resources::default(),
            source_digests: Vec::new(),
        }
    }
}

/// What one build needs, or what a machine gives to one build. A need of 0 is no requirement.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Resources {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub cpu_count: u32,
}

impl Resources {
    pub fn covers(&self, needs: &Self) -> bool {
        self.memory_bytes >= needs.memory_bytes
            && self.disk_bytes >= needs.disk_bytes
            && self.cpu_count >= needs.cpu_count
    }
}

impl Package {
    pub fn compute_id(&self) -> ObjectId {
        let recipe_id = self.recipe.compute_id();
        match self.recipe.get_format() {
            Format::V1 => recipe_id,
            Format::V2 | Format::V3 => {
                ObjectId(hash_in_v2_domain("package", &(recipe_id, &self.metadata)))
            }
        }
    }

    /// Returns this package in the latest format, for a release in `domain`.
    #[must_use]
    pub fn to_domain(&self, domain: TrustDomain) -> Self {
        Self {
            recipe: Arc::new(Recipe {
                format: RecipeFormat::V3 { domain },
                ..Recipe::clone(&self.recipe)
            }),
            metadata: self.metadata.clone(),
        }
    }

    pub fn to_trie_leaf(&self) -> TrieLeaf {
        (self.recipe.compute_path(), self.compute_id())
    }
}

/// A package with the default metadata, or with the description of a version 1 recipe.
impl From<Recipe> for Package {
    fn from(recipe: Recipe) -> Self {
        let mut metadata = Metadata::default();
        if let RecipeFormat::V1 { description } = &recipe.format {
            metadata.description.clone_from(description);
        }
        Self {
            recipe: Arc::new(recipe),
            metadata,
        }
    }
}

impl BorshSerialize for Package {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.recipe.get_format() {
            Format::V1 => self.recipe.serialize(writer),
            Format::V2 | Format::V3 => (&self.recipe, &self.metadata).serialize(writer),
        }
    }
}

impl BorshDeserialize for Package {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut package = Self::from(Recipe::deserialize_reader(reader)?);
        if package.recipe.get_format() != Format::V1 {
            package.metadata = Metadata::deserialize_reader(reader)?;
        }
        Ok(package)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn source_digests_have_one_encoding_and_change_no_other() {
        let plain_bytes = encode(&Metadata::default());
        assert_eq!(
            plain_bytes,
            encode(&("", "", "", 1u64, Resources::default()))
        );
        let metadata = Metadata {
            source_digests: vec![None, Some([7; 32])],
            ..Metadata::default()
        };
        assert_eq!(decode::<Metadata>(&encode(&metadata)).unwrap(), metadata);
        assert!(
            decode::<Metadata>(&[&SOURCE_DIGESTS_PREFIX[..], &[0; 4], &plain_bytes].concat())
                .is_err()
        );
    }
}
