//! Compares a channel's binaries with the archive's, by the SHA-256 in the two indexes.

use std::collections::HashMap;

use hearth_core::{OutputName, PackageName};
use serde::Serialize;

use crate::channel::Binary;
use crate::index::{Stanza, parse_stanzas};
use crate::{Archive, ChannelIndex};

#[derive(Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Verdict {
    Identical {
        version: String,
        sha256: String,
    },
    Different {
        version: String,
        sha256: String,
        archive_sha256: String,
    },
    /// The archive has no binary of this name and version.
    NotInArchive {
        version: String,
    },
    NotInstallable {
        reason: String,
    },
}

#[derive(Debug, Serialize)]
pub struct Comparison {
    pub source: PackageName,
    pub binary: OutputName,
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// Returns the name with the version, and the SHA-256.
fn parse_digest(stanza: &Stanza) -> anyhow::Result<((String, String), String)> {
    let key = (
        stanza.parse_name()?,
        stanza.get_field("Version")?.to_owned(),
    );
    Ok((key, stanza.get_field("SHA256")?.to_ascii_lowercase()))
}

pub async fn compare_channel(
    index: &ChannelIndex,
    archive: &Archive,
) -> anyhow::Result<Vec<Comparison>> {
    let mut digests = HashMap::new();
    for suite in &archive.suites {
        digests.extend(parse_stanzas(
            &archive.fetch_binary_index(suite).await?,
            parse_digest,
        )?);
    }
    let mut comparisons = Vec::new();
    for Binary {
        output,
        refusal,
        build,
    } in &index.binaries
    {
        let verdict = match build {
            None => Verdict::NotInstallable {
                reason: refusal.clone().unwrap_or_default(),
            },
            Some(build) => {
                let (key, sha256) = parse_digest(&Stanza::parse(&build.stanza)?)?;
                match (digests.get(&key).cloned(), key.1) {
                    (None, version) => Verdict::NotInArchive { version },
                    (Some(archive_sha256), version) if archive_sha256 == sha256 => {
                        Verdict::Identical { version, sha256 }
                    }
                    (Some(archive_sha256), version) => Verdict::Different {
                        version,
                        sha256,
                        archive_sha256,
                    },
                }
            }
        };
        comparisons.push(Comparison {
            source: output.package.clone(),
            binary: output.output.clone(),
            verdict,
        });
    }
    Ok(comparisons)
}
