//! Authenticated encryption between two replicas: libsodium's `crypto_box` under their charter keys.
//!
//! A request's credential is in its header, and is checked before the body is read. The body and the
//! response are bound to that credential, so a response is fresh. Requests can be replayed, which
//! every handler tolerates.

use borsh::{BorshDeserialize, BorshSerialize};
use dryoc::classic::crypto_box::{
    Mac, Nonce, crypto_box_beforenm, crypto_box_detached_afternm_inplace,
    crypto_box_open_detached_afternm_inplace,
};
use dryoc::classic::crypto_sign_ed25519::{
    crypto_sign_ed25519_pk_to_curve25519, crypto_sign_ed25519_sk_to_curve25519,
};
use hearth_core::{NetworkId, PublicKey, SecretKey};

const SCHEME: &str = "Hearth-Peer-2 ";

#[derive(Clone, Copy)]
pub(crate) struct PairKey {
    group_id: NetworkId,
    key: [u8; 32],
}

/// The content of a request's `Authorization` header.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Credential {
    pub sender_id: u64,
    sealed: Vec<u8>,
}

/// What a sealed message is, so that none can stand in for another.
#[derive(BorshSerialize)]
pub(crate) enum Purpose<'a> {
    Credential { sender_id: u64 },
    Request(&'a Credential),
    Response(&'a Credential),
}

impl Credential {
    pub(crate) fn to_header(&self) -> String {
        format!("{SCHEME}{}", hex::encode(hearth_io::wire::encode(self)))
    }

    pub(crate) fn from_header(header: &str) -> Option<Self> {
        borsh::from_slice(&hex::decode(header.strip_prefix(SCHEME)?).ok()?).ok()
    }
}

impl PairKey {
    /// Returns `None` if `peer` is not a curve point of prime order.
    pub(crate) fn derive(group_id: &NetworkId, own: &SecretKey, peer: &PublicKey) -> Option<Self> {
        let mut secret_key = [0; 32];
        let mut public_key = [0; 32];
        let key_pair = [&own.expose_seed()[..], &own.public_key().0].concat();
        crypto_sign_ed25519_sk_to_curve25519(&mut secret_key, key_pair.first_chunk()?);
        crypto_sign_ed25519_pk_to_curve25519(&mut public_key, &peer.0).ok()?;
        Some(Self {
            group_id: *group_id,
            key: crypto_box_beforenm(&public_key, &secret_key).ok()?,
        })
    }

    pub(crate) fn seal(&self, purpose: Purpose<'_>, mut message: Vec<u8>) -> Vec<u8> {
        message.extend(hearth_io::wire::encode(&(self.group_id, purpose)));
        let (mut mac, nonce): (Mac, Nonce) = (Mac::default(), rand::random());
        crypto_box_detached_afternm_inplace(&mut message, &mut mac, &nonce, &self.key);
        message.extend(mac.iter().chain(&nonce));
        message
    }

    pub(crate) fn open(&self, purpose: Purpose<'_>, sealed: &[u8]) -> Option<Vec<u8>> {
        let (sealed, nonce) = sealed.split_last_chunk()?;
        let (ciphertext, mac) = sealed.split_last_chunk()?;
        let mut message = ciphertext.to_vec();
        crypto_box_open_detached_afternm_inplace(&mut message, mac, nonce, &self.key).ok()?;
        let suffix = hearth_io::wire::encode(&(self.group_id, purpose));
        message.truncate(message.strip_suffix(&suffix[..])?.len());
        Some(message)
    }

    pub(crate) fn create_credential(&self, sender_id: u64) -> Credential {
        Credential {
            sender_id,
            sealed: self.seal(Purpose::Credential { sender_id }, Vec::new()),
        }
    }

    pub(crate) fn is_authentic(
        &self,
        &Credential {
            sender_id,
            ref sealed,
        }: &Credential,
    ) -> bool {
        self.open(Purpose::Credential { sender_id }, sealed)
            .is_some()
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
        let header = derive_key(0, 1, 2).create_credential(1).to_header();
        let mut credential = Credential::from_header(&header).unwrap();
        assert!(derive_key(0, 2, 1).is_authentic(&credential));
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
        let first = key.create_credential(1);
        let second = key.create_credential(1);
        let mut response = key.seal(Purpose::Response(&first), b"answer".to_vec());
        assert_eq!(
            key.open(Purpose::Response(&first), &response).unwrap(),
            b"answer"
        );
        assert_eq!(key.open(Purpose::Response(&second), &response), None);
        assert_eq!(key.open(Purpose::Request(&first), &response), None);
        response[0] ^= 1;
        assert_eq!(key.open(Purpose::Response(&first), &response), None);
    }
}
