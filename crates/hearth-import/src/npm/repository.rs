//! Fetches the Git commit that an npm package's version is tagged at.

use std::ffi::OsStr;

use anyhow::{Context, ensure};
use hearth_io::HttpUrl;
use hearth_io::fs::read_limited;
use serde_json::Value;
use tokio::process::Command;

use crate::archive::MAX_ARCHIVE_BYTES;
use crate::program::run_program;
use crate::published::PublishedArchive;
use crate::request::is_safe_word;

/// Hosts whose anonymous repositories are public. Another one may be readable only from this network.
const PUBLIC_HOSTS: [&str; 5] = [
    "github.com",
    "gitlab.com",
    "bitbucket.org",
    "codeberg.org",
    "git.sr.ht",
];
/// What git needs to reach a public host. Its other settings can supply credentials, or rewrite a URL to a local path.
const INHERITED_VARIABLES: [&str; 13] = [
    "PATH",
    "GIT_EXEC_PATH",
    "https_proxy",
    "HTTPS_PROXY",
    "all_proxy",
    "ALL_PROXY",
    "no_proxy",
    "NO_PROXY",
    "GIT_SSL_CAINFO",
    "GIT_SSL_CAPATH",
    "SSL_CERT_FILE",
    "SSL_CERT_DIR",
    "LD_LIBRARY_PATH",
];

/// Whether `path` is empty or stays below the directory that it is relative to.
pub(crate) fn is_package_path(path: &str) -> bool {
    path.is_empty()
        || path
            .split('/')
            .all(|component| is_safe_word(component.trim_start_matches('@')))
}

/// The field `repository` of a `package.json`.
#[derive(Debug)]
pub(super) struct Repository {
    url: HttpUrl,
    pub package_path: String,
}

/// Converts each of npm's forms to an HTTPS URL, so that a package cannot select another transport.
fn convert_url(text: &str) -> Option<HttpUrl> {
    let text = text.split('#').next()?;
    let location = match text.split_once("://") {
        Some((_, rest)) => rest.to_owned(),
        None => match text.split_once(':').unwrap_or(("github", text)) {
            ("github", path) => format!("github.com/{path}"),
            ("gitlab", path) => format!("gitlab.com/{path}"),
            ("bitbucket", path) => format!("bitbucket.org/{path}"),
            (host, path) => format!("{host}/{path}"),
        },
    };
    let (authority, path) = location.split_once('/')?;
    let host = authority
        .rsplit('@')
        .next()
        .filter(|host| !host.is_empty())?;
    format!("https://{host}/{path}").parse().ok()
}

impl Repository {
    pub(super) fn parse(package_file: &[u8]) -> anyhow::Result<Self> {
        let package_file = package_file
            .strip_prefix("\u{feff}".as_bytes())
            .unwrap_or(package_file);
        let package: Value =
            serde_json::from_slice(package_file).context("invalid package.json")?;
        let repository = &package["repository"];
        let text = repository
            .as_str()
            .or(repository["url"].as_str())
            .context("its package.json names no repository")?;
        let package_path = repository["directory"].as_str().unwrap_or_default();
        let package_path = package_path.trim_start_matches("./").trim_matches('/');
        ensure!(
            is_package_path(package_path),
            "invalid repository directory {package_path:?}"
        );
        Ok(Self {
            url: convert_url(text).with_context(|| format!("invalid repository {text:?}"))?,
            package_path: package_path.to_owned(),
        })
    }

    /// Returns the id of the commit that is tagged with the version of `archive`, and a pack of it without history.
    ///
    /// A stranger chose the URL and the pack becomes public, so the request is anonymous, and goes only to
    /// [`PUBLIC_HOSTS`] and `allowed_hosts`.
    pub(super) async fn fetch_commit(
        &self,
        archive: &PublishedArchive,
        allowed_hosts: &[String],
    ) -> anyhow::Result<(String, Vec<u8>)> {
        let host = self.url.get_host();
        ensure!(
            PUBLIC_HOSTS.contains(&host.trim_start_matches("www."))
                || allowed_hosts
                    .iter()
                    .any(|allowed| allowed.trim().eq_ignore_ascii_case(host)),
            "its repository {} may be private; if that host's repositories may be published, pass --public-git-host {host}",
            self.url
        );
        let directory = tempfile::tempdir()?;
        let run_git = async |arguments: &[&str]| {
            let mut command = Command::new("git");
            command
                .env_clear()
                .envs(
                    INHERITED_VARIABLES
                        .into_iter()
                        .filter_map(|name| Some((name, std::env::var_os(name)?))),
                )
                // Without it, curl finds `.netrc` through the user database.
                .env("HOME", directory.path())
                .env("GIT_CONFIG_NOSYSTEM", "1")
                .env("GIT_ALLOW_PROTOCOL", "https")
                .env("GIT_TERMINAL_PROMPT", "0")
                .env("GIT_DIR", directory.path());
            command.args([
                "-c",
                "http.lowSpeedLimit=1",
                "-c",
                "http.lowSpeedTime=60",
                "-c",
                "pack.threads=1",
            ]);
            run_program(command.args(arguments)).await
        };
        run_git(&["init", "--quiet", "--bare"]).await?;
        let PublishedArchive { name, version, .. } = archive;
        let tags = [
            format!("{name}@{version}"),
            format!("v{version}"),
            version.clone(),
        ]
        .map(|tag| format!("refs/tags/{tag}"));
        let url = self.url.expose_secrets();
        let listing = run_git(&["ls-remote", url, &tags[0], &tags[1], &tags[2]]).await?;
        let tag = tags
            .iter()
            .find(|tag| listing.split_whitespace().any(|word| word == *tag));
        let tag = tag.with_context(|| format!("{} has no tag for version {version}", self.url))?;
        run_git(&[
            "fetch",
            "--quiet",
            "--depth=1",
            "--no-tags",
            url,
            &format!("{tag}:{tag}"),
        ])
        .await?;
        run_git(&["repack", "-a", "-d", "-F", "--quiet"]).await?;
        let commit = run_git(&["rev-parse", &format!("{tag}^{{commit}}")]).await?;
        for entry in fs_err::read_dir(directory.path().join("objects/pack"))? {
            let path = entry?.path();
            if path.extension() == Some(OsStr::new("pack")) {
                return Ok((
                    commit.trim().to_owned(),
                    read_limited(&path, MAX_ARCHIVE_BYTES)?,
                ));
            }
        }
        anyhow::bail!("git wrote no pack for {tag}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_repository_is_fetched_over_https() {
        for text in [
            "git+https://host.invalid/a/b#main",
            "git://host.invalid/a/b",
            "git+ssh://git@host.invalid/a/b",
            "git@host.invalid:a/b",
        ] {
            assert_eq!(
                convert_url(text).unwrap().expose_secrets(),
                "https://host.invalid/a/b"
            );
        }
        assert_eq!(convert_url("a/b"), convert_url("github:a/b"));
        assert_eq!(convert_url("file:///a/b"), None);
        assert!(
            Repository::parse(br#"{"repository": {"url": "a/b", "directory": "../c"}}"#).is_err()
        );
    }
}
