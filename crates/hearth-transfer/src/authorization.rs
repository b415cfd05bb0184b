//! The signature that accompanies every upload.

use axum::http::HeaderMap;
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{BlobId, BlobRef, NetworkId, PublicKey, SecretKey, Signable, Signed};
use hearth_io::HttpError;

/// Holds an [`UploadAuthorization`] in hexadecimal.
pub(crate) const AUTHORIZATION_HEADER: &str = "hearth-authorization";

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct BlobUpload {
    blob: BlobRef,
}

impl Signable for BlobUpload {
    const DOMAIN: &'static str = "blob-upload";
}

/// Names the one blob that may be uploaded, and the key that signed for it: a builder key for a
/// mirror, or a publisher key for a log replica.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadAuthorization(Signed<BlobUpload>);

impl UploadAuthorization {
    pub fn sign(network: &NetworkId, key: &SecretKey, blob: BlobRef) -> Self {
        Self(Signed::new(network, key, BlobUpload { blob }))
    }

    /// Reads the authorization of a `PUT` of blob `id`, and checks its signature. The caller
    /// decides whether the signer may upload.
    pub fn from_headers(
        headers: &HeaderMap,
        network: &NetworkId,
        id: BlobId,
    ) -> Result<Self, HttpError> {
        let authorization: Self = headers
            .get(AUTHORIZATION_HEADER)
            .and_then(|value| hearth_core::decode(&hex::decode(value).ok()?).ok())
            .ok_or_else(|| {
                HttpError::forbidden(format!(
                    "the {AUTHORIZATION_HEADER} header is missing or malformed"
                ))
            })?;
        let signed_id = authorization.get_blob().id;
        if signed_id != id {
            return Err(HttpError::forbidden(format!(
                "the signature covers blob {signed_id}, not {id}"
            )));
        }
        authorization
            .0
            .verify(network)
            .map_err(HttpError::forbidden)?;
        Ok(authorization)
    }

    pub fn get_blob(&self) -> BlobRef {
        self.0.body.blob
    }

    pub fn get_signer(&self) -> PublicKey {
        self.0.signer
    }

    pub fn to_header_value(&self) -> String {
        hex::encode(hearth_core::encode(self))
    }
}
