//! A self-contained directory from which `hearth node` runs. It can be moved to another machine,
//! because its configuration holds relative paths.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use hearth_api::{format_trust_file, read_trust_file};
use hearth_core::{Charter, SecretKey};
use hearth_io::fs::write_durable;
use hearth_io::key_file::{read_key_file, write_key_file};

use crate::exit::ExitStatus;

pub(crate) const CONFIG_FILE_NAME: &str = "config.toml";
pub(crate) const DATA_DIRECTORY_NAME: &str = "data";
const KEY_FILE_NAME: &str = "node.key";
pub(crate) const TRUST_FILE_NAME: &str = "trust.toml";

#[derive(serde::Deserialize)]
struct TrustSetting {
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    trust_file: PathBuf,
}

#[derive(Debug)]
pub(crate) struct NodeDirectory {
    pub path: PathBuf,
    pub config: toml::Table,
}

impl NodeDirectory {
    pub(crate) fn new(path: PathBuf) -> Self {
        let config = toml::toml! {
            data_directory = DATA_DIRECTORY_NAME
            trust_file = TRUST_FILE_NAME
        };
        Self { path, config }
    }

    /// Configures a listener on the port of `url`, with TLS if it is an `https` URL.
    pub(crate) fn set_listener(&mut self, url: &str) -> anyhow::Result<()> {
        let parsed = reqwest::Url::parse(url).with_context(|| format!("invalid URL {url:?}"))?;
        let port = parsed
            .port_or_known_default()
            .with_context(|| format!("{url} has no port"))?;
        let host = choose_listen_address(parsed.host_str().unwrap_or_default());
        self.config.insert(
            "listen".into(),
            SocketAddr::from((host, port)).to_string().into(),
        );
        if parsed.scheme() == "https" {
            self.config.extend(toml::toml! {
                [tls]
                certificate_file = "tls.crt"
                key_file = "tls.key"
            });
        }
        Ok(())
    }

    /// Names the key file in the configuration. Its owner puts the file in the directory.
    pub(crate) fn set_key_file(&mut self) {
        self.config.insert("key_file".into(), KEY_FILE_NAME.into());
    }

    /// Returns the node's key, and generates it if the directory has none.
    pub(crate) fn ensure_key(&mut self) -> anyhow::Result<SecretKey> {
        self.set_key_file();
        ensure_key_file(&self.path.join(KEY_FILE_NAME))
    }

    /// Returns whether the directory has a configuration, and fails if that is of another network.
    pub(crate) fn check_existing_config(&self, genesis: &Charter) -> anyhow::Result<bool> {
        let config_path = self.path.join(CONFIG_FILE_NAME);
        if !config_path.exists() {
            return Ok(false);
        }
        let TrustSetting { trust_file } = hearth_io::load_toml(&config_path)?;
        // An absolute path may exist only on the machine that the directory is for.
        let is_remote = trust_file.is_absolute() && !trust_file.exists();
        let path = self.path.join(if is_remote {
            TRUST_FILE_NAME.into()
        } else {
            trust_file
        });
        if (!is_remote || path.exists()) && read_trust_file(&path)? != *genesis {
            let error = anyhow::anyhow!("{} holds a node of another network", self.path.display());
            return Err(ExitStatus::InvalidInput.wrap_with_hint(error, "name a new directory"));
        }
        Ok(true)
    }

    /// Writes the configuration and a copy of the trust file.
    pub(crate) fn write(&self, genesis: &Charter) -> anyhow::Result<()> {
        write_durable(
            &self.path.join(TRUST_FILE_NAME),
            format_trust_file(genesis).as_bytes(),
        )?;
        Ok(write_durable(
            &self.path.join(CONFIG_FILE_NAME),
            self.config.to_string().as_bytes(),
        )?)
    }
}

/// Returns `host` if it is a loopback address, or else every interface of its address family.
fn choose_listen_address(host: &str) -> IpAddr {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// Returns the key in `path`, and generates it first if the file does not exist.
pub(crate) fn ensure_key_file(path: &Path) -> anyhow::Result<SecretKey> {
    if !path.exists() {
        write_key_file(path, &SecretKey::generate())?;
    }
    Ok(read_key_file(path)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listener_matches_the_family_and_the_scope_of_its_url() {
        for (url, expected) in [
            ("http://localhost:81", "127.0.0.1:81"),
            ("http://127.0.0.2:81", "127.0.0.2:81"),
            ("http://[::1]:81", "[::1]:81"),
            ("http://[2001:db8::1]", "[::]:80"),
            ("https://log.example.org", "0.0.0.0:443"),
        ] {
            let mut node = NodeDirectory::new(PathBuf::new());
            node.set_listener(url).unwrap();
            assert_eq!(node.config["listen"].as_str(), Some(expected));
        }
    }
}
