//! Collections: the recipe files that maintainers write, and their publication as a release.
//!
//! Nothing is sent to the log before the whole collection has loaded without an error.
//! `docs/recipes.md` specifies the file format.

mod collection;
mod definitions;
mod difference;
mod load;
mod logged_sources;
mod lost_outputs;
mod objects;
mod path_source;
mod publish;
mod recipe_file;
mod removals;
mod replacement;
mod source;
mod trie_difference;

pub use collection::{Collection, CollectionError};
pub use definitions::{Selection, list_recipe_files};
pub use difference::Difference;
pub use load::{CollectionDraft, DownloadProgress, load_collection};
pub use path_source::list_unignored_paths;
pub use publish::{DEFAULT_LIFETIME, Publication, PublishError, PublishOptions, Publisher};
pub use removals::{RemovalPolicy, RemovedPackage, SAMPLE_RELEASE_MESSAGE};
pub use replacement::{
    PlannedRelease, ReplacementPlanner, is_rebuilt, limit_releases, list_replaced_versions,
};
pub use source::Source;
