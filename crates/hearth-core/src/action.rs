//! Actions: recipes whose dependencies are resolved to content.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::encoding::{hash_in_format, hash_in_v2_domain};
use crate::{
    ActionId, ClosureId, Content, DependencyKind, DerivationId, Format, ObjectId, OutputName,
    OutputRef, PackageName, Recipe, hash_in_domain, v1,
};

/// An output and, by hash, everything that it needs at run time.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ClosureNode {
    pub format: Format,
    pub name: PackageName,
    pub output: OutputName,
    pub content: Content,
    /// One id for each of [`Recipe::list_runtime_dependencies`], in that order.
    pub runtime_dependencies: Vec<ClosureId>,
}

impl ClosureNode {
    pub fn compute_id(&self) -> ClosureId {
        ClosureId(match (self.format, self.content) {
            (Format::V1, Content::Blob(blob)) if self.output.is_default() => {
                hash_in_domain("closure", &(&self.name, blob, &self.runtime_dependencies))
            }
            _ => hash_in_v2_domain("closure", self),
        })
    }
}

/// The preimage of an action id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ActionSpec {
    pub recipe: ObjectId,
    /// One id for each of [`Recipe::dependencies`], in that order.
    pub inputs: Vec<ClosureId>,
}

/// Resolves `recipe`, whose id is `recipe_id`, if `get_closure` knows each of its dependencies.
pub fn resolve_action(
    recipe_id: ObjectId,
    recipe: &Recipe,
    get_closure: impl FnMut(&OutputRef) -> Option<ClosureId>,
) -> Option<(ActionId, ActionSpec)> {
    let inputs = recipe.dependencies.keys().map(get_closure);
    let spec = ActionSpec {
        recipe: recipe_id,
        inputs: inputs.collect::<Option<_>>()?,
    };
    Some((spec.compute_id(recipe), spec))
}

impl ActionSpec {
    /// `recipe` is the one that [`Self::recipe`] names.
    pub fn compute_id(&self, recipe: &Recipe) -> ActionId {
        match recipe.get_format() {
            Format::V1 => v1::ActionDigest::new(self).compute_action_id(&recipe.platform),
            format => ActionId(hash_in_format("action", format, self)),
        }
    }

    /// Returns the closure of this action's `output`, if that consists of `content`.
    pub fn create_closure(
        &self,
        recipe: &Recipe,
        output: &OutputName,
        content: Content,
    ) -> ClosureNode {
        let runtime_dependencies = recipe
            .dependencies
            .values()
            .zip(&self.inputs)
            .filter_map(|(kind, input)| (*kind == DependencyKind::Runtime).then_some(*input));
        ClosureNode {
            format: recipe.get_format().to_result_format(),
            name: recipe.name.clone(),
            output: output.clone(),
            content,
            runtime_dependencies: runtime_dependencies.collect(),
        }
    }
}

impl DerivationId {
    /// `dependencies` has one id for each of [`Recipe::dependencies`], in that order.
    pub fn new(recipe: &ObjectId, dependencies: &[Self]) -> Self {
        Self(hash_in_v2_domain("derivation", &(recipe, dependencies)))
    }
}
