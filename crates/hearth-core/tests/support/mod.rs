//! What several test files share.

use hearth_core::*;

pub(crate) const NETWORK: NetworkId = NetworkId([7; 32]);

pub(crate) fn create_key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub(crate) fn create_charter() -> Charter {
    let create_replica = |id: u8| Replica {
        id: id.into(),
        url: format!("http://127.0.0.1:{id}"),
        key: create_key(10 + id).public_key(),
        cosigner_key: create_key(20 + id).public_key(),
        vrf_key: (0..=u8::MAX)
            .map(|byte| {
                VrfKey(std::array::from_fn(
                    |index| if index == 0 { byte } else { 0 },
                ))
            })
            .filter(VrfKey::is_valid)
            .nth(id.into())
            .unwrap(),
    };
    Charter {
        origin: "example.org/hearth".into(),
        sequence: 0,
        curators: Quorum {
            threshold: 2,
            keys: [1, 2, 3].map(|n| create_key(n).public_key()).into(),
        },
        channels: [(
            "stable".parse().unwrap(),
            [create_key(4).public_key()].into(),
        )]
        .into(),
        replicas: (1..=3).map(create_replica).collect(),
        services: Services {
            mirror_urls: Vec::new(),
            schedulers: Vec::new(),
            target_policy: DrawPolicy::DEFAULT,
        },
    }
}
