//! Selects the packages that build an sdist, as they were when its wheel was published.

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::lock::{LockEntry, normalize_name};
use crate::request::is_safe_word;

/// What PEP 517 assumes for an sdist that names no backend.
const DEFAULT_REQUIREMENTS: [&str; 2] = ["setuptools", "wheel"];
const MAX_REQUIREMENT_COUNT: usize = 100;

#[derive(Deserialize)]
struct ProjectFile {
    #[serde(rename = "build-system")]
    build_system: Option<BuildSystem>,
    #[serde(default)]
    project: ProjectTable,
}

#[derive(Default, Deserialize)]
struct ProjectTable {
    #[serde(default)]
    dependencies: Vec<String>,
}

#[derive(Deserialize)]
struct BuildSystem {
    requires: Vec<String>,
    #[serde(rename = "backend-path")]
    backend_path: Option<IgnoredAny>,
}

/// The input of uv's resolver.
#[derive(Debug, PartialEq)]
pub(super) struct BackendRequest {
    pub requirements: Vec<String>,
    /// The first excludes the package itself. A second one selects the wheel's generator.
    pub constraints: Vec<String>,
}

/// Returns the package and the version of a line such as `Generator: setuptools (75.3.0)`.
fn parse_generator(text: &str) -> Option<(String, &str)> {
    let (name, version) = text.split_once(' ')?;
    let version = version.trim_matches(['(', ')']);
    let name = match name {
        "bdist_wheel" => "wheel",
        "flit" => "flit-core",
        "poetry" => "poetry-core",
        "uv" => "uv-build",
        _ => name,
    };
    let is_valid = is_safe_word(name)
        && is_safe_word(version)
        && version.starts_with(|first: char| first.is_ascii_digit());
    is_valid.then(|| (normalize_name(name), version))
}

impl BackendRequest {
    /// `generator` comes from the wheel under test, so it constrains a version and adds no package of its choice.
    pub(super) fn new(
        entry: &LockEntry,
        project_file: Option<&[u8]>,
        generator: Option<&str>,
    ) -> anyhow::Result<Self> {
        let project: ProjectFile =
            toml::from_slice(project_file.unwrap_or_default()).context("invalid pyproject.toml")?;
        let mut requirements = match project.build_system {
            None => DEFAULT_REQUIREMENTS.map(str::to_owned).into(),
            // The package is its own backend, as hatchling is, and requests them while it runs.
            Some(BuildSystem {
                requires,
                backend_path: Some(_),
            }) if requires.is_empty() => project.project.dependencies,
            Some(build_system) => build_system.requires,
        };
        ensure!(
            requirements.len() <= MAX_REQUIREMENT_COUNT,
            "the sdist exceeds the limit of {MAX_REQUIREMENT_COUNT} build requirements"
        );
        for requirement in &requirements {
            ensure!(
                requirement
                    .trim_start()
                    .starts_with(|first: char| first.is_ascii_alphanumeric())
                    && !requirement.contains(['@', '/', '\\', '$', '\n', '\r'])
                    && !requirement.contains("--"),
                "the build requirement {requirement:?} is no registry package"
            );
        }
        // A backend can depend on the package that it builds.
        let mut constraints = vec![format!("{}!={}", entry.name, entry.version)];
        if let Some((name, version)) = generator
            .and_then(parse_generator)
            .filter(|(name, _)| *name != entry.name)
        {
            // Before version 70.1, setuptools requests it while it runs.
            if name == "wheel" {
                requirements.push(name.clone());
            }
            constraints.push(format!("{name}=={version}"));
        }
        Ok(Self {
            requirements,
            constraints,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_request(requirement: &str, generator: &str) -> anyhow::Result<BackendRequest> {
        parse_request(
            &format!("build-system.requires = [{requirement:?}]"),
            generator,
        )
    }

    fn parse_request(project_file: &str, generator: &str) -> anyhow::Result<BackendRequest> {
        let entry = LockEntry {
            unknown_field: None,
            is_from_registry: true,
            name: "hatchling".to_owned(),
            version: "2".to_owned(),
            sdist: None,
            wheels: Vec::new(),
        };
        BackendRequest::new(&entry, Some(project_file.as_bytes()), Some(generator))
    }

    #[test]
    fn the_published_wheel_neither_builds_itself_nor_adds_a_backend() {
        for (generator, constraints) in [
            ("flit 3.10.1", vec!["hatchling!=2", "flit-core==3.10.1"]),
            ("planted (1.0)", vec!["hatchling!=2", "planted==1.0"]),
            ("hatchling 2", vec!["hatchling!=2"]),
            ("a 1 --index-url x", vec!["hatchling!=2"]),
        ] {
            let request = create_request("flit_core<4", generator).unwrap();
            assert_eq!(request.requirements, ["flit_core<4"]);
            assert_eq!(request.constraints, constraints);
        }
    }

    #[test]
    fn a_backend_that_builds_itself_gets_its_own_dependencies() {
        for (build_system, expected) in [
            ("requires = [], backend-path = ['src']", "pathspec"),
            ("requires = ['flit'], backend-path = ['src']", "flit"),
        ] {
            let project_file =
                format!("build-system = {{ {build_system} }}\nproject.dependencies = ['pathspec']");
            assert_eq!(
                parse_request(&project_file, "").unwrap().requirements,
                [expected]
            );
        }
    }

    #[test]
    fn a_requirement_cannot_name_a_file_a_url_or_an_option() {
        for requirement in [
            "-r x",
            "a @ file:x",
            "a/b",
            "a\n-e .",
            "a --hash=x",
            "a==${SECRET}",
        ] {
            assert!(create_request(requirement, "").is_err(), "{requirement:?}");
        }
    }
}
