//! Checks that a released recipe is the standard rebuild, and not a way to copy the published archive.

use anyhow::{Context, bail, ensure};
use hearth_core::{BlobRef, CommandJob, DependencyKind, Job, OutputRef, PackageName, Recipe};

use crate::npm::repository::is_package_path;
use crate::published::{ArchiveDigest, Registry};
use crate::toolchain::BASE_TOOLCHAIN;

fn get_variables<'a, const N: usize>(
    job: &'a CommandJob,
    names: [&str; N],
) -> anyhow::Result<[&'a str; N]> {
    ensure!(
        job.environment.keys().eq(names),
        "its environment is not exactly {names:?}"
    );
    Ok(names.map(|name| job.environment[name].as_str()))
}

fn is_hex(text: &str, length: usize) -> bool {
    text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// What a rebuild must and must not have as its sources.
pub(super) struct ExpectedSources {
    /// The sdist of the lock file, if there is a lock file.
    pub sdist: Option<ArchiveDigest>,
    /// The blob that the published archive would be as a source.
    pub published_blob: BlobRef,
}

/// Returns what `recipe` builds from, which its script checks on each builder. `is_import` tells
/// whether a dependency is an import.
pub(super) fn check_recipe(
    registry: Registry,
    recipe: &Recipe,
    expected: &ExpectedSources,
    is_import: impl Fn(&PackageName) -> bool,
) -> anyhow::Result<String> {
    let template = registry.get_rebuild_template();
    let Job::Command(job) = &recipe.job else {
        bail!("it runs no command");
    };
    ensure!(
        job.script == template.script && job.root_scripts.is_empty(),
        "its script is not {}",
        template.name
    );
    let toolchains = [&[BASE_TOOLCHAIN], template.build_dependencies].concat();
    let is_toolchain = |(output, kind): (&OutputRef, &DependencyKind)| {
        *kind == DependencyKind::Build
            && toolchains.contains(&output.package.as_str())
            && is_import(&output.package)
    };
    ensure!(
        job.root.as_str() == BASE_TOOLCHAIN && recipe.dependencies.iter().all(is_toolchain),
        "it has other dependencies than the imports {toolchains:?}"
    );
    ensure!(
        job.sources
            .values()
            .all(|blob| *blob != expected.published_blob),
        "the published archive is one of its sources"
    );
    let source_names = Vec::from_iter(job.sources.keys().map(|name| name.as_str()));
    let (origin, unexpected_source) = match registry {
        Registry::Pypi => {
            let [epoch, sha256] = get_variables(job, ["SOURCE_DATE_EPOCH", "SOURCE_SHA256"])?;
            epoch.parse::<u64>().context("invalid SOURCE_DATE_EPOCH")?;
            ensure!(is_hex(sha256, 64), "invalid SOURCE_SHA256");
            ensure!(
                expected
                    .sdist
                    .is_none_or(|digest| digest.to_hex() == sha256),
                "it builds another sdist than the lock file's"
            );
            let unexpected_source = source_names
                .iter()
                .find(|name| **name != "archive" && !name.ends_with(".whl"));
            (format!("sdist {sha256}"), unexpected_source)
        }
        Registry::Npm => {
            let [path, commit] = get_variables(job, ["PACKAGE_PATH", "SOURCE_COMMIT"])?;
            ensure!(
                is_package_path(path) && is_hex(commit, 40),
                "invalid PACKAGE_PATH or SOURCE_COMMIT"
            );
            (
                format!("commit {commit}"),
                source_names.iter().find(|name| **name != "repository.pack"),
            )
        }
    };
    match unexpected_source {
        Some(name) => bail!("it has the unexpected source {name}"),
        None => Ok(origin),
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::SandboxProfile;

    use super::*;

    const SDIST: ArchiveDigest = ArchiveDigest::Sha256([1; 32]);

    fn check_edited_recipe(edit: impl Fn(&mut Recipe), is_import: bool) -> anyhow::Result<String> {
        let job = CommandJob {
            script: Registry::Pypi.get_rebuild_template().script.to_owned(),
            environment: [
                ("SOURCE_DATE_EPOCH".to_owned(), "1".to_owned()),
                ("SOURCE_SHA256".to_owned(), SDIST.to_hex()),
            ]
            .into(),
            sources: [("archive".parse()?, BlobRef::from_nar(b"sdist"))].into(),
            root: BASE_TOOLCHAIN.parse()?,
            root_scripts: Vec::new(),
            profile: SandboxProfile::default(),
        };
        let mut recipe = Recipe::new("a".parse()?, "1", Job::Command(job));
        recipe
            .dependencies
            .insert(BASE_TOOLCHAIN.parse()?, DependencyKind::Build);
        edit(&mut recipe);
        let expected = ExpectedSources {
            sdist: Some(SDIST),
            published_blob: BlobRef::from_nar(b"wheel"),
        };
        check_recipe(Registry::Pypi, &recipe, &expected, |_| is_import)
    }

    fn add_source(job: &mut CommandJob, name: &str, contents: &[u8]) {
        job.sources
            .insert(name.parse().unwrap(), BlobRef::from_nar(contents));
    }

    fn set_variable(job: &mut CommandJob, name: &str, value: &str) {
        job.environment.insert(name.to_owned(), value.to_owned());
    }

    #[test]
    fn only_the_standard_recipe_passes() {
        assert_eq!(
            check_edited_recipe(|_| {}, true).unwrap(),
            format!("sdist {}", SDIST.to_hex())
        );
        assert!(check_edited_recipe(|_| {}, false).is_err());
        assert!(
            check_edited_recipe(
                |recipe| recipe.job = Job::Import(BlobRef::from_nar(b"")),
                true
            )
            .is_err()
        );
        let add_dependency = |recipe: &mut Recipe| {
            recipe
                .dependencies
                .insert("a.published".parse().unwrap(), DependencyKind::Build);
        };
        assert!(check_edited_recipe(add_dependency, true).is_err());
        type Edit = fn(&mut CommandJob);
        let edits: [(Edit, &str); 7] = [
            (|job| job.script += "true", "its script"),
            (|job| job.root_scripts.push("true".to_owned()), "its script"),
            (
                |job| add_source(job, "backend.whl", b"wheel"),
                "the published archive",
            ),
            (|job| add_source(job, "other", b""), "unexpected source"),
            (
                |job| set_variable(job, "PYTHONPATH", "/src"),
                "its environment",
            ),
            (
                |job| set_variable(job, "SOURCE_SHA256", &"0".repeat(64)),
                "another sdist",
            ),
            (
                |job| set_variable(job, "SOURCE_DATE_EPOCH", "x"),
                "invalid SOURCE_DATE_EPOCH",
            ),
        ];
        for (edit, expected) in edits {
            let edit_job = |recipe: &mut Recipe| {
                if let Job::Command(job) = &mut recipe.job {
                    edit(job);
                }
            };
            let error = check_edited_recipe(edit_job, true).unwrap_err().to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
    }
}
