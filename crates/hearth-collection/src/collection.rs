//! A validated set of recipes, with its release trie and the locations of its sources.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use hearth_core::{
    BlobId, BlobRef, MAX_PACKAGE_BYTES, Object, ObjectId, ObjectSource, Package, PackageName,
    TrieLink, TrustDomain, build_trie,
};
use hearth_state::{GraphError, PackageGraph};
use rayon::prelude::*;

use crate::Source;
use crate::replacement::Declarations;
use crate::source::{DownloadCache, SourceOrigin};

#[derive(Debug, thiserror::Error)]
pub enum CollectionError {
    #[error(
        "the recipe of {package} encodes to {size} bytes, above the limit of {MAX_PACKAGE_BYTES}"
    )]
    RecipeTooLarge { package: PackageName, size: usize },
    #[error(transparent)]
    Graph(#[from] GraphError),
}

/// Recipes whose dependencies all exist and form no cycle.
#[derive(Debug, Clone)]
pub struct Collection {
    graph: PackageGraph,
    objects: HashMap<ObjectId, Object>,
    root: TrieLink,
    sources: HashMap<BlobId, Source>,
    pub(crate) skipped_downloads: Option<Arc<SkippedDownloads>>,
    pub(crate) declarations: Declarations,
}

/// The sources that were not downloaded, because a release has their blob ids.
#[derive(Debug)]
pub(crate) struct SkippedDownloads {
    pub cache: DownloadCache,
    pub blobs: HashMap<SourceOrigin, BlobRef>,
}

impl Collection {
    /// Validates `packages`. Each source that the log lacks needs a call to [`Self::add_source`].
    pub fn from_packages(
        packages: impl IntoIterator<Item = impl Into<Arc<Package>>>,
    ) -> Result<Self, CollectionError> {
        let packages: Vec<Arc<Package>> = packages.into_iter().map(Into::into).collect();
        let add_id = |package: Arc<Package>| match borsh::object_length(&package) {
            Ok(size) if size <= MAX_PACKAGE_BYTES => Ok((package.compute_id(), package)),
            size => Err(CollectionError::RecipeTooLarge {
                package: package.recipe.name.clone(),
                size: size.unwrap_or(usize::MAX),
            }),
        };
        let packages: Vec<_> = packages
            .into_par_iter()
            .map(add_id)
            .collect::<Result<_, _>>()?;
        let build_objects = || {
            let (root, nodes) = build_trie(
                packages
                    .iter()
                    .map(|(id, package)| (package.recipe.compute_path(), *id)),
            )?;
            let objects = packages
                .iter()
                .map(|(id, package)| (*id, Object::Package(package.clone())))
                .chain(nodes.into_iter().map(|(id, node)| (id, Object::Node(node))));
            Ok::<_, GraphError>((root, objects.collect()))
        };
        let (graph, trie) = rayon::join(|| PackageGraph::new(packages.clone()), build_objects);
        let graph = graph?;
        let (root, objects) = trie?;
        Ok(Self {
            graph,
            objects,
            root,
            sources: HashMap::new(),
            skipped_downloads: None,
            declarations: Declarations::default(),
        })
    }

    /// Returns the collection as a channel in `domain` releases it. Only then are its ids those of
    /// that channel.
    pub fn to_domain(&self, domain: TrustDomain) -> Result<Cow<'_, Self>, CollectionError> {
        let packages = self.graph.get_packages();
        if packages
            .iter()
            .all(|each| each.recipe.get_domain() == Some(domain))
        {
            return Ok(Cow::Borrowed(self));
        }
        let packages = packages.iter().map(|each| each.package.to_domain(domain));
        Ok(Cow::Owned(Self {
            sources: self.sources.clone(),
            skipped_downloads: self.skipped_downloads.clone(),
            ..Self::from_packages(packages)?
        }))
    }

    /// Adds `packages`, whose names the collection lacks.
    pub(crate) fn with_packages(
        self,
        packages: Vec<Arc<Package>>,
    ) -> Result<Self, CollectionError> {
        if packages.is_empty() {
            return Ok(self);
        }
        let members = self
            .graph
            .get_packages()
            .iter()
            .map(|member| member.package.clone());
        Ok(Self {
            sources: self.sources,
            skipped_downloads: self.skipped_downloads,
            declarations: self.declarations,
            ..Self::from_packages(members.chain(packages))?
        })
    }

    pub fn create_empty() -> Self {
        Self::from_packages(Vec::<Package>::new()).expect("no package is invalid")
    }

    /// Says where the bytes of a source blob are.
    pub fn add_source(&mut self, source: Source) {
        self.sources.insert(source.get_blob().id, source);
    }

    pub fn get_source(&self, id: BlobId) -> Option<&Source> {
        self.sources.get(&id)
    }

    pub(crate) fn list_sources(&self) -> BTreeSet<BlobRef> {
        self.sources.values().map(Source::get_blob).collect()
    }

    pub fn get_graph(&self) -> &PackageGraph {
        &self.graph
    }

    pub fn get_root(&self) -> TrieLink {
        self.root
    }
}

impl ObjectSource for Collection {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        self.objects.get_object(id)
    }
}
