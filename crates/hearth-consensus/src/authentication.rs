//! Message authentication between two replicas.
//!
//! Their Ed25519 keys give a static X25519 secret, as in libsodium's key conversion, and messages
//! carry a keyed BLAKE3 tag, so a request costs no signature. A request's tag is in its header and
//! is checked before the body is read. A response's tag covers the request's nonce, so it is
//! fresh. Requests can be replayed, which every handler tolerates. Confidentiality is TLS's job.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use hearth_core::{NetworkId, PublicKey, SecretKey, hash_in_domain};
use sha2::{Digest, Sha512};

const SCHEME: &str = "Hearth-Peer-1 ";

#[derive(Clone, Copy)]
pub(crate) struct PairKey([u8; 32]);

/// The content of a request's `Authorization` header.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Credential {
    pub sender_id: u64,
    nonce: u128,
    body_hash: [u8; 32],
    tag: [u8; 32],
}

impl Credential {
    pub(crate) fn to_header(&self) -> String {
        format!("{SCHEME}{}", hex::encode(hearth_io::wire::encode(self)))
    }

    pub(crate) fn from_header(header: &str) -> Option<Self> {
        borsh::from_slice(&hex::decode(header.strip_prefix(SCHEME)?).ok()?).ok()
    }

    pub(crate) fn covers_body(&self, body: &[u8]) -> bool {
        blake3::hash(body) == self.body_hash
    }
}

impl PairKey {
    /// Returns `None` if `peer` is not a curve point of large order.
    pub(crate) fn derive(network: &NetworkId, own: &SecretKey, peer: &PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(peer.0)
            .decompress()
            .filter(|point| !point.is_small_order())?;
        let scalar = *Sha512::digest(own.expose_seed()).first_chunk()?;
        let secret = point.to_montgomery().mul_clamped(scalar).0;
        let mut keys = [own.public_key().0, peer.0];
        keys.sort_unstable();
        Some(Self(hash_in_domain("peer-key", &(network, keys, secret))))
    }

    /// A `blake3::Hash` compares in constant time.
    fn compute_tag(&self, fields: &impl BorshSerialize, body: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.0)
            .update(&hearth_io::wire::encode(fields))
            .update(body)
            .finalize()
    }

    fn compute_request_tag(&self, credential: &Credential) -> blake3::Hash {
        self.compute_tag(
            &("request", credential.sender_id, credential.nonce),
            &credential.body_hash,
        )
    }

    pub(crate) fn create_credential(&self, sender_id: u64, body: &[u8]) -> Credential {
        let mut credential = Credential {
            sender_id,
            nonce: rand::random(),
            body_hash: blake3::hash(body).into(),
            tag: [0; 32],
        };
        credential.tag = self.compute_request_tag(&credential).into();
        credential
    }

    pub(crate) fn is_authentic(&self, credential: &Credential) -> bool {
        self.compute_request_tag(credential) == credential.tag
    }

    pub(crate) fn append_response_tag(&self, request: &Credential, response: &mut Vec<u8>) {
        response.extend(
            self.compute_tag(&("response", request.tag), response)
                .as_bytes(),
        );
    }

    pub(crate) fn strip_response_tag<'a>(
        &self,
        request: &Credential,
        response: &'a [u8],
    ) -> Option<&'a [u8]> {
        let (body, tag) = response.split_last_chunk::<32>()?;
        (self.compute_tag(&("response", request.tag), body) == *tag).then_some(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_key(network: u8, own: u8, peer: u8) -> PairKey {
        let peer = SecretKey::from_seed([peer; 32]).public_key();
        PairKey::derive(
            &NetworkId([network; 32]),
            &SecretKey::from_seed([own; 32]),
            &peer,
        )
        .unwrap()
    }

    #[test]
    fn only_the_pair_on_the_same_network_accepts_a_request() {
        let header = derive_key(0, 1, 2)
            .create_credential(1, b"body")
            .to_header();
        let mut credential = Credential::from_header(&header).unwrap();
        assert!(derive_key(0, 2, 1).is_authentic(&credential));
        assert!(credential.covers_body(b"body") && !credential.covers_body(b"bodY"));
        assert!(!derive_key(0, 3, 1).is_authentic(&credential));
        assert!(!derive_key(1, 2, 1).is_authentic(&credential));
        credential.sender_id = 2;
        assert!(
            !derive_key(0, 1, 2).is_authentic(&credential),
            "a reflected request"
        );
    }

    #[test]
    fn response_is_bound_to_one_request() {
        let key = derive_key(0, 1, 2);
        let (first, second) = (
            key.create_credential(1, b"body"),
            key.create_credential(1, b"body"),
        );
        let mut response = b"answer".to_vec();
        key.append_response_tag(&first, &mut response);
        assert_eq!(
            key.strip_response_tag(&first, &response),
            Some(&b"answer"[..])
        );
        assert_eq!(key.strip_response_tag(&second, &response), None);
        response[0] ^= 1;
        assert_eq!(key.strip_response_tag(&first, &response), None);
    }
}
