//! Reads a trust file from a path, or from a URL that pins its network id. The id is the hash of the
//! genesis charter, so the server needs no trust.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, anyhow};
use hearth_api::{parse_trust_file, read_trust_file};
use hearth_core::{Charter, NetworkId};
use hearth_io::wire::fetch_bytes;
use hearth_io::{ClientOptions, HttpUrl, Redirects, TomlFile, build_client};

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};

/// A charter takes at most 64 KiB in the log.
const MAX_TRUST_FILE_BYTES: usize = 1 << 20;
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const PIN_HINT: &str = "write `URL#NETWORK_ID`, with the id that the network's founders publish";

/// `source` is a path, or `URL#NETWORK_ID`. Call it outside of an async runtime.
pub(crate) fn load_genesis(source: &Path, context: &Context) -> anyhow::Result<Charter> {
    let Some(text) = source
        .to_str()
        .filter(|text| text.contains("://") && !source.exists())
    else {
        return Ok(read_trust_file(source)?);
    };
    let (url, expected_id) = parse_pinned_url(text)
        .map_err(|error| ExitStatus::InvalidInput.wrap_with_hint(error, PIN_HINT))?;
    let body = context.block_on(async {
        let request = build_client(&ClientOptions::default())?
            .get(&url)
            .redirects(Redirects::Any);
        fetch_bytes(request.timeout(DOWNLOAD_TIMEOUT), MAX_TRUST_FILE_BYTES)
            .await
            .with_context(|| format!("cannot download {url}"))
            .with_exit_status(ExitStatus::Unavailable)
    })?;
    let genesis = parse_trust_file(&TomlFile::new(
        url.to_string().as_ref(),
        &String::from_utf8_lossy(&body),
    ))?;
    let id = genesis.compute_network_id();
    if id != expected_id {
        let error = anyhow!("{url} has the trust file of network {id}, not of {expected_id}");
        return Err(ExitStatus::Refused.wrap_with_hint(
            error,
            "check the URL and the id with the network's founders",
        ));
    }
    Ok(genesis)
}

fn parse_pinned_url(text: &str) -> anyhow::Result<(HttpUrl, NetworkId)> {
    let (url, id) = text
        .rsplit_once('#')
        .context("the URL of the trust file pins no network id")?;
    // The parser's message would quote the fragment, which may be a part of a password.
    let id = id
        .trim()
        .parse()
        .ok()
        .context("the network id must have 64 hexadecimal digits")?;
    Ok((url.parse()?, id))
}
