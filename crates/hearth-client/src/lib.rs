//! The developer's client: it verifies evidence, fills a store and switches profiles.
//!
//! A [`Client`] keeps all of its state in its [`Directories`], so one process may run many clients
//! and many processes may share one client's directories. It never draws on a terminal.

mod alias;
mod check;
mod checkouts;
mod client;
mod directories;
mod discovery;
mod download;
mod environment;
mod error;
mod flush;
mod install;
mod launcher;
mod links;
mod local_build;
mod location;
mod lost_outputs;
mod maintenance;
mod manifest;
mod owner;
mod processes;
mod profile;
mod programs;
mod project;
mod removal;
mod replacement;
mod report;
mod restore;
mod saved_yanks;
mod search_paths;
mod settings;
mod share;
mod shared_evidence;
mod staging;
mod state;
mod store;
mod sync;
mod transaction;
mod tree;
mod unchanged;
mod view;
mod yanks;

pub use check::{StoreReport, check_store};
pub use client::Client;
pub use directories::Directories;
pub use discovery::Discovery;
pub use environment::{PACKAGE_DIRECTORY, Variables};
pub use error::ClientError;
pub use hearth_evidence::Recency;
pub use install::{InstallOptions, Reporter};
pub use launcher::quote_shell_word;
pub use local_build::{LocalBuildPlan, LocalBuildSummary};
pub use maintenance::{GcReport, collect_garbage, remove_packages, roll_back_profile, set_pinned};
pub use manifest::{InstalledPackage, InstalledRoot, LocalRun, Manifest};
pub use profile::{Generation, Profile, ProfileName};
pub use programs::is_program;
pub use project::Project;
pub use replacement::{
    AcceptedCheck, AffectedPackage, BaseConstraint, InstalledReplacement, ReplacedRoots,
    ReplacementPlan,
};
pub use report::{
    InstallReport, PackageChange, ReleaseReport, SkippedPackages, format_old_format_warning,
    format_recency_warning, get_unix_seconds,
};
pub use search_paths::{SearchPath, list_search_paths};
pub use settings::{Settings, load_policy};
pub use share::{ShareOptions, ShareReport};
pub use state::{create_log_client, read_verified_state, record_fork};
pub use store::Store;
pub use sync::LockMode;
pub use tree::TreeId;
pub use view::{Conflict, View, ViewPackage};
pub use yanks::{Yank, read_unseen_yanks, read_yanks};
