//! A replica's three keys, which derive from its one key file.

use hearth_core::{
    Charter, NetworkId, PublicKey, Replica, SecretKey, Signable, Signed, VrfKey, VrfProof,
};
use hearth_tlog::{Checkpoint, NoteKey, NoteSignature, NoteSigner};

/// Signs checkpoints and produces seed shares.
pub struct ReplicaKeys {
    key: SecretKey,
    cosigner_key: SecretKey,
    vrf_key: vrf_r255::SecretKey,
}

impl ReplicaKeys {
    pub fn derive(key: &SecretKey) -> Self {
        let mut scalar = *key.derive_key("vrf").expose_seed();
        // An odd value below 2^252 is a canonical, nonzero scalar.
        scalar[0] |= 1;
        scalar[31] &= 0x0f;
        Self {
            key: key.clone(),
            cosigner_key: key.derive_key("cosigner"),
            vrf_key: vrf_r255::SecretKey::from_bytes(scalar).expect("the scalar is canonical"),
        }
    }

    pub(crate) fn get_public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    pub(crate) fn get_cosigner_key(&self) -> &SecretKey {
        &self.cosigner_key
    }

    /// Returns the public cosigner key and VRF key.
    pub(crate) fn get_derived_keys(&self) -> (PublicKey, VrfKey) {
        let vrf_key = VrfKey(vrf_r255::PublicKey::from(self.vrf_key).to_bytes());
        (self.cosigner_key.public_key(), vrf_key)
    }

    pub(crate) fn get_verifier_key(&self, origin: &str) -> NoteKey {
        NoteKey::for_log(origin, self.key.public_key().0)
    }

    pub(crate) fn sign_response<T: Signable>(&self, network: &NetworkId, body: T) -> Signed<T> {
        Signed::new(network, &self.key, body)
    }

    pub fn prove_share(&self, input: &[u8; 32]) -> VrfProof {
        VrfProof(self.vrf_key.prove(input).to_bytes())
    }

    /// Returns the log signature and the cosignature of `replica`, whose keys these are.
    pub fn sign_checkpoint(
        &self,
        charter: &Charter,
        replica: &Replica,
        checkpoint: &Checkpoint,
        unix_seconds: u64,
    ) -> Vec<NoteSignature> {
        let text = checkpoint.to_string();
        let cosigner_name = charter.get_cosigner_name(replica);
        vec![
            NoteSigner::new(&charter.origin, *self.key.expose_seed()).sign(&text),
            NoteSigner::new(&cosigner_name, *self.cosigner_key.expose_seed())
                .cosign(&text, unix_seconds),
        ]
    }
}

/// Returns the charter's description of the replica that holds `key`.
pub fn describe_replica(id: u64, url: impl Into<String>, key: &SecretKey) -> Replica {
    let (cosigner_key, vrf_key) = ReplicaKeys::derive(key).get_derived_keys();
    Replica {
        id,
        url: url.into(),
        key: key.public_key(),
        cosigner_key,
        vrf_key,
    }
}
