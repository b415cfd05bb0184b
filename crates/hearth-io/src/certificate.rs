//! A listener's certificate, which follows renewals on disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use x509_cert::der::Decode;

use crate::tls::read_certificates;

/// A handshake reads the files again if the last one that did is this old.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A listener's certificate chain and private key, both PEM.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    #[serde(deserialize_with = "crate::deserialize_path")]
    pub certificate_file: PathBuf,
    #[serde(deserialize_with = "crate::deserialize_path")]
    pub key_file: PathBuf,
}

impl TlsConfig {
    /// Fails if the key is not that of the certificate, as in the middle of a renewal.
    fn read_key(&self) -> anyhow::Result<Arc<CertifiedKey>> {
        let key = PrivateKeyDer::from_pem_file(&self.key_file)
            .with_context(|| format!("cannot read a TLS key from {}", self.key_file.display()))?;
        let certificates = read_certificates(&self.certificate_file)?;
        CertifiedKey::from_der(certificates, key, &aws_lc_rs::default_provider())
            .map(Arc::new)
            .with_context(|| format!("cannot use certificate {}", self.certificate_file.display()))
    }

    /// Returns the Unix time at which the chain expires, if the files hold a valid pair.
    pub(crate) fn read_expiry(&self) -> Option<i64> {
        let key = self.read_key().ok()?;
        let expiries = key.cert.iter().filter_map(|bytes| {
            let certificate = x509_cert::Certificate::from_der(bytes).ok()?;
            let expiry = certificate.tbs_certificate().validity().not_after;
            expiry.to_unix_duration().as_secs().try_into().ok()
        });
        expiries.min()
    }

    pub(crate) fn create_acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let server =
            rustls::ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(CertificateResolver::new(self)?));
        Ok(Arc::new(server).into())
    }
}

#[derive(Debug)]
struct CertificateResolver {
    config: TlsConfig,
    state: Mutex<ResolverState>,
}

#[derive(Debug)]
struct ResolverState {
    /// The latest valid pair.
    key: Arc<CertifiedKey>,
    read_at: Instant,
    has_warned: bool,
}

impl CertificateResolver {
    fn new(config: &TlsConfig) -> anyhow::Result<Self> {
        let state = ResolverState {
            key: config.read_key()?,
            read_at: Instant::now(),
            has_warned: false,
        };
        Ok(Self {
            config: config.clone(),
            state: Mutex::new(state),
        })
    }

    fn get_current_key(&self) -> Arc<CertifiedKey> {
        let mut state = self.state.lock();
        if state.read_at.elapsed() >= RELOAD_INTERVAL {
            state.read_at = Instant::now();
            // Other handshakes do not wait for the disk.
            let result = parking_lot::MutexGuard::unlocked(&mut state, || self.config.read_key());
            let had_warned = std::mem::replace(&mut state.has_warned, result.is_err());
            match result {
                Ok(key) => state.key = key,
                Err(_) if had_warned => {}
                Err(error) => tracing::warn!("serving the previous certificate: {error:#}"),
            }
        }
        state.key.clone()
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_current_key())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn renewed_certificate_is_served_once_its_key_matches() {
        let directory = tempfile::tempdir().unwrap();
        let config = TlsConfig {
            certificate_file: directory.path().join("certificate"),
            key_file: directory.path().join("key"),
        };
        let [old, new] =
            [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());
        std::fs::write(&config.certificate_file, old.cert.pem()).unwrap();
        std::fs::write(&config.key_file, old.signing_key.serialize_pem()).unwrap();
        let resolver = CertificateResolver::new(&config).unwrap();
        for (path, contents, expected) in [
            (&config.certificate_file, String::new(), &old),
            (&config.certificate_file, new.cert.pem(), &old),
            (&config.key_file, new.signing_key.serialize_pem(), &new),
        ] {
            std::fs::write(path, contents).unwrap();
            tokio::time::advance(RELOAD_INTERVAL).await;
            assert_eq!(resolver.get_current_key().cert[0], *expected.cert.der());
        }
    }
}
