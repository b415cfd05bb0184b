//! One Ed25519 key for each smallest majority of a charter's replicas, which only all of its members
//! can use. An outside cosigner that knows only these keys accepts no checkpoint from a minority.
//!
//! A key is the MuSig aggregate of its members' cosigner keys, so it needs no key generation. The
//! members sign with FROST (RFC 9591). See `journal/dishonest-replica.md`.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use frost_ed25519::keys::{KeyPackage, PublicKeyPackage, SigningShare, VerifyingShare};
use frost_ed25519::round1::{NonceCommitment, SigningCommitments, SigningNonces};
use frost_ed25519::round2::SignatureShare;
use frost_ed25519::{
    Ed25519Group, Ed25519ScalarField, Field, Group, Identifier, SigningPackage, VerifyingKey,
};
use hearth_core::{
    Amendment, Charter, CharterChange, MultiSigned, Replica, SecretKey, hash_in_domain,
};
use hearth_tlog::{Checkpoint, NoteKey, NoteSignature};
use itertools::Itertools;

type Scalar = <Ed25519ScalarField as Field>::Scalar;
type Point = <Ed25519Group as Group>::Element;

/// A member's two nonce commitments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commitment([[u8; 32]; 2]);

impl Commitment {
    pub(crate) fn decode(&self) -> anyhow::Result<SigningCommitments> {
        let [hiding, binding] = self.0.map(|bytes| NonceCommitment::deserialize(&bytes));
        Ok(SigningCommitments::new(hiding?, binding?))
    }
}

/// A member's secret for one signature. A second use would reveal its key, so it has no copy.
pub(crate) struct Nonces {
    secret: SigningNonces,
    pub commitment: Commitment,
}

impl Nonces {
    pub(crate) fn generate(key: &SecretKey) -> anyhow::Result<Self> {
        let share = SigningShare::deserialize(compute_scalar(key).as_bytes())?;
        let (secret, public) = frost_ed25519::round1::commit(&share, &mut rand_core::OsRng);
        let encode =
            |point: &NonceCommitment| anyhow::Ok(<[u8; 32]>::try_from(&point.serialize()?[..])?);
        Ok(Self {
            secret,
            commitment: Commitment([encode(public.hiding())?, encode(public.binding())?]),
        })
    }
}

fn compute_scalar(key: &SecretKey) -> Scalar {
    let key = ed25519_dalek::SigningKey::from(*key.expose_seed());
    Scalar::from_bytes_mod_order(key.to_scalar().to_bytes())
}

struct Member {
    identifier: Identifier,
    /// Turns the member's cosigner key into its FROST share.
    share_factor: Scalar,
    point: Point,
}

impl Member {
    fn compute_verifying_share(&self) -> anyhow::Result<VerifyingShare> {
        let bytes = Ed25519Group::serialize(&(self.point * self.share_factor))?;
        Ok(VerifyingShare::deserialize(&bytes)?)
    }
}

struct MajorityKey {
    /// By replica id.
    members: BTreeMap<u64, Member>,
    note_key: NoteKey,
}

impl MajorityKey {
    /// Fails unless the ascending `ids` are a smallest majority of `charter`, with prime-order keys.
    fn new(charter: &Charter, ids: &[u64]) -> anyhow::Result<Self> {
        let find_key = |id: &u64| {
            let replica = charter.replicas.iter().find(|replica| replica.id == *id);
            replica.map(|replica| replica.cosigner_key.0)
        };
        let keys: Option<Vec<_>> = ids.iter().map(find_key).collect();
        let keys = keys
            .filter(|keys| keys.len() == charter.get_majority())
            .with_context(|| format!("replicas {ids:?} are not a smallest majority"))?;
        let mut sum = Ed25519Group::identity();
        let mut members = BTreeMap::new();
        let numbers = 1..=keys.len() as u16;
        for ((id, key), number) in ids.iter().zip(&keys).zip(numbers.clone()) {
            // The hash keeps a member from choosing a key that cancels the others.
            let hash = hash_in_domain("majority-key", &(&keys, key));
            let coefficient = Scalar::from_bytes_mod_order(hash);
            let point = Ed25519Group::deserialize(key)?;
            sum += point * coefficient;
            // FROST multiplies each share by its Lagrange coefficient, so this divides by that.
            let others = numbers.clone().filter(|other| *other != number);
            let others = others.map(Scalar::from);
            let differences = others.clone().map(|other| other - Scalar::from(number));
            let ratio = differences.product::<Scalar>() * others.product::<Scalar>().invert();
            let member = Member {
                identifier: number.try_into()?,
                share_factor: coefficient * ratio,
                point,
            };
            members.insert(*id, member);
        }
        Ok(Self {
            members,
            note_key: NoteKey::for_log(&charter.origin, Ed25519Group::serialize(&sum)?),
        })
    }
}

/// Returns the keys that an outside cosigner must know for the origin of `charter`. A majority with
/// an invalid key cannot sign, and has none.
pub fn list_majority_keys(charter: &Charter) -> Vec<NoteKey> {
    if let [replica] = &charter.replicas[..] {
        return vec![NoteKey::for_log(&charter.origin, replica.key.0)];
    }
    let ids = charter.replicas.iter().map(|replica| replica.id).sorted();
    ids.combinations(charter.get_majority())
        .filter_map(|ids| Some(MajorityKey::new(charter, &ids).ok()?.note_key))
        .collect()
}

/// The replicas of a charter whose keys a cosigner may know.
pub(crate) struct SignerSet {
    pub charter: Charter,
    /// Those that still have the same cosigner key.
    pub current_ids: Vec<u64>,
}

/// Returns the set of `charter`, and then, newest first, each earlier one of which a majority remains.
pub(crate) fn list_signer_sets(
    genesis: &Charter,
    amendments: &[MultiSigned<Amendment>],
    charter: &Charter,
) -> Vec<SignerSet> {
    let amended = amendments
        .iter()
        .filter_map(|each| match &each.body.change {
            CharterChange::Replicas(replicas) => Some(replicas),
            _ => None,
        });
    let is_current = |replica: &&Replica| {
        let mut current = charter.replicas.iter();
        current.any(|each| (each.id, each.cosigner_key) == (replica.id, replica.cosigner_key))
    };
    let create_set = |replicas: &Vec<Replica>| SignerSet {
        charter: Charter {
            replicas: replicas.clone(),
            ..charter.clone()
        },
        current_ids: Vec::from_iter(replicas.iter().filter(is_current).map(|each| each.id)),
    };
    let earlier_sets = amended.rev().chain([&genesis.replicas]).map(create_set);
    let earlier_sets =
        earlier_sets.filter(|set| set.current_ids.len() >= set.charter.get_majority().max(2));
    std::iter::once(create_set(&charter.replicas))
        .chain(earlier_sets)
        .unique_by(|set| (set.current_ids.clone(), set.charter.get_majority()))
        .collect()
}

/// The second round of one majority's signature of one checkpoint.
pub(crate) struct SigningRound {
    key: MajorityKey,
    verifying_key: VerifyingKey,
    package: SigningPackage,
}

/// The ids of the members whose shares are invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("replicas {0:?} sent invalid signature shares")]
pub(crate) struct InvalidShares(pub Vec<u64>);

impl SigningRound {
    /// `commitments` are by replica id, and select the majority.
    pub(crate) fn new(
        charter: &Charter,
        checkpoint: &Checkpoint,
        commitments: &BTreeMap<u64, Commitment>,
    ) -> anyhow::Result<Self> {
        let key = MajorityKey::new(charter, &Vec::from_iter(commitments.keys().copied()))?;
        let commitments = commitments
            .iter()
            .map(|(id, commitment)| anyhow::Ok((key.members[id].identifier, commitment.decode()?)));
        let text = checkpoint.to_string();
        Ok(Self {
            package: SigningPackage::new(commitments.try_collect()?, text.as_bytes()),
            verifying_key: VerifyingKey::deserialize(&key.note_key.public_key)?,
            key,
        })
    }

    /// Returns the share of replica `id`, whose cosigner key is `key`.
    pub(crate) fn sign_share(
        &self,
        id: u64,
        key: &SecretKey,
        nonces: Nonces,
    ) -> anyhow::Result<Vec<u8>> {
        let members = &self.key.members;
        let member = members.get(&id).context("this replica is no member")?;
        let key_package = KeyPackage::new(
            member.identifier,
            SigningShare::deserialize((compute_scalar(key) * member.share_factor).as_bytes())?,
            member.compute_verifying_share()?,
            self.verifying_key,
            members.len() as u16,
        );
        Ok(frost_ed25519::round2::sign(&self.package, &nonces.secret, &key_package)?.serialize())
    }

    /// Returns the signature line. `shares` are by replica id. The error may be [`InvalidShares`].
    pub(crate) fn combine_shares(
        &self,
        shares: &BTreeMap<u64, Vec<u8>>,
    ) -> anyhow::Result<NoteSignature> {
        let members = &self.key.members;
        let mut decoded = BTreeMap::new();
        let mut verifying_shares = BTreeMap::new();
        let mut invalid_ids = Vec::new();
        for (id, member) in members {
            verifying_shares.insert(member.identifier, member.compute_verifying_share()?);
            match shares.get(id).map(|each| SignatureShare::deserialize(each)) {
                Some(Ok(share)) => drop(decoded.insert(member.identifier, share)),
                _ => invalid_ids.push(*id),
            }
        }
        ensure!(invalid_ids.is_empty(), InvalidShares(invalid_ids));
        let keys = PublicKeyPackage::new(verifying_shares, self.verifying_key, None);
        let name_culprits = |error: frost_ed25519::Error| {
            let culprits = members
                .iter()
                .filter(|(_, member)| error.culprits().contains(&member.identifier));
            InvalidShares(culprits.map(|(id, _)| *id).collect())
        };
        let signature =
            frost_ed25519::aggregate(&self.package, &decoded, &keys).map_err(name_culprits)?;
        Ok(NoteSignature {
            name: self.key.note_key.name.clone(),
            key_id: self.key.note_key.compute_id(),
            bytes: signature.serialize()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{DrawPolicy, Quorum, Services};
    use hearth_tlog::SignedCheckpoint;
    use rand::seq::IteratorRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{ReplicaKeys, describe_replica};

    fn create_key(id: u64) -> SecretKey {
        SecretKey::from_seed([id as u8; 32])
    }

    fn create_charter(replica_count: u64) -> Charter {
        let describe = |id| describe_replica(id, format!("http://log-{id}"), &create_key(id));
        Charter {
            origin: "example.org/log".into(),
            sequence: 0,
            curators: Quorum {
                threshold: 1,
                keys: [create_key(0).public_key()].into(),
            },
            channels: Default::default(),
            replicas: (1..=replica_count).rev().map(describe).collect(),
            services: Services {
                mirror_urls: Vec::new(),
                schedulers: Vec::new(),
                target_policy: DrawPolicy::DEFAULT,
            },
        }
    }

    #[test]
    fn every_majority_has_a_key_and_no_other_set_can_sign() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for (replica_count, key_count) in [(2, 1), (3, 3), (4, 4), (5, 10), (7, 35)] {
            let charter = create_charter(replica_count);
            let keys = list_majority_keys(&charter);
            assert_eq!(keys.len(), key_count);
            for signer_count in 1..=replica_count as usize {
                let checkpoint = Checkpoint {
                    origin: charter.origin.clone(),
                    size: random.random(),
                    root: random.random(),
                };
                let ids = (1..=replica_count).sample(&mut random, signer_count);
                let derive_key = |id| {
                    ReplicaKeys::derive(&create_key(id))
                        .get_cosigner_key()
                        .clone()
                };
                let generate = |id: &u64| (*id, Nonces::generate(&derive_key(*id)).unwrap());
                let nonces = BTreeMap::from_iter(ids.iter().map(generate));
                let commitments = nonces.iter().map(|(id, each)| (*id, each.commitment));
                let round = SigningRound::new(&charter, &checkpoint, &commitments.collect());
                assert_eq!(round.is_ok(), signer_count == charter.get_majority());
                let Ok(round) = round else { continue };
                let sign =
                    |(id, nonces)| (id, round.sign_share(id, &derive_key(id), nonces).unwrap());
                let mut shares = BTreeMap::from_iter(nonces.into_iter().map(sign));
                let signed = SignedCheckpoint {
                    checkpoint,
                    signatures: vec![round.combine_shares(&shares).unwrap()],
                };
                assert_eq!(signed.count_signers(&keys), Ok(1));
                for invalid_share in [shares[&ids[1]].clone(), Vec::new()] {
                    shares.insert(ids[0], invalid_share);
                    let error = round.combine_shares(&shares).unwrap_err();
                    assert_eq!(error.downcast_ref(), Some(&InvalidShares(vec![ids[0]])));
                }
            }
        }
    }

    #[test]
    fn a_replica_cannot_cancel_the_other_members_key() {
        let mut charter = create_charter(2);
        let target = Ed25519Group::generator() * Scalar::from(7_u8);
        let other = Ed25519Group::deserialize(&charter.replicas[0].cosigner_key.0).unwrap();
        charter.replicas[1].cosigner_key.0 = Ed25519Group::serialize(&(target - other)).unwrap();
        let public_key = list_majority_keys(&charter)[0].public_key;
        assert_ne!(public_key, Ed25519Group::serialize(&target).unwrap());
    }
}
