//! How the charter's history assigns channels to trust domains.

use std::collections::BTreeSet;

use hearth_core::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

mod support;
use support::{NETWORK, create_charter, create_key};

struct History {
    charter: Charter,
    domains: TrustDomains,
}

fn create_keys(number: u8) -> BTreeSet<PublicKey> {
    [create_key(number).public_key()].into()
}

fn create_join(channel: &str, joins: Option<&str>) -> CharterChange {
    CharterChange::Domain {
        channel: channel.parse().unwrap(),
        joins: joins.map(|name| name.parse().unwrap()),
    }
}

impl History {
    /// `stable` and `staging` have key 10, and `community` has key 11.
    fn new() -> Self {
        let channels = [("stable", 10), ("staging", 10), ("community", 11)]
            .map(|(name, key)| (name.parse().unwrap(), create_keys(key)));
        let charter = Charter {
            channels: channels.into(),
            ..create_charter()
        };
        Self {
            domains: TrustDomains::new(&charter),
            charter,
        }
    }

    fn apply_change(&mut self, change: CharterChange) -> Result<(), CharterError> {
        self.charter = self.charter.apply_change(change.clone())?;
        self.domains.apply_change(&change);
        Ok(())
    }

    fn set_key(&mut self, channel: &str, key: u8) {
        let channel = channel.parse().unwrap();
        let keys = create_keys(key);
        self.apply_change(CharterChange::Publishers { channel, keys })
            .unwrap();
    }

    fn get_domains<const N: usize>(&self, channels: [&str; N]) -> [u32; N] {
        channels.map(|name| self.domains.get_domain(&name.parse().unwrap()).unwrap().0)
    }
}

#[test]
fn only_genesis_channels_share_a_domain_by_equal_keys() {
    let mut history = History::new();
    history.set_key("added", 10);
    history.set_key("community", 10);
    assert_eq!(
        history.get_domains(["community", "stable", "staging", "added"]),
        [0, 1, 1, 2]
    );
}

#[test]
fn a_domain_outlasts_a_rotation_and_has_no_channel_while_the_keys_differ() {
    let mut history = History::new();
    history.set_key("stable", 12);
    assert_eq!(history.get_domains(["stable", "staging"]), [2, 3]);
    history.set_key("staging", 12);
    assert_eq!(history.get_domains(["stable", "staging"]), [1, 1]);
}

#[test]
fn nested_rotations_resume_their_own_domains() {
    let mut history = History::new();
    let channels = ["stable", "staging", "community"];
    history.set_key("community", 10);
    history
        .apply_change(create_join("community", Some("stable")))
        .unwrap();
    history.set_key("community", 11);
    history.set_key("stable", 12);
    history.set_key("staging", 12);
    assert_eq!(history.get_domains(channels), [3, 3, 2]);
    history.set_key("stable", 11);
    history.set_key("staging", 11);
    assert_eq!(history.get_domains(channels), [1, 1, 1]);
}

#[test]
fn a_move_ends_a_suspended_domain() {
    let mut history = History::new();
    history.set_key("staging", 12);
    history.apply_change(create_join("stable", None)).unwrap();
    history.set_key("staging", 10);
    assert_eq!(history.get_domains(["stable", "staging"]), [4, 2]);
}

#[test]
fn joining_needs_the_keys_and_the_signatures_of_the_domain() {
    let mut history = History::new();
    let join = create_join("community", Some("stable"));
    assert!(history.apply_change(join.clone()).is_err());
    history.set_key("community", 10);
    for (signers, is_valid) in [(&[1, 2][..], false), (&[11], false), (&[10], true)] {
        let body = Amendment {
            previous: history.charter.compute_hash(),
            change: join.clone(),
        };
        let keys = Vec::from_iter(signers.iter().copied().map(create_key));
        let amendment = MultiSigned::new(&NETWORK, &keys, body);
        let result = history.charter.apply_amendment(&NETWORK, &amendment);
        assert_eq!(result.is_ok(), is_valid, "{signers:?}");
    }
    history.apply_change(join).unwrap();
    assert_eq!(history.get_domains(["community"]), [1]);
    // Domain 0 is empty now, and keeps the draws of its former publishers.
    history.apply_change(create_join("stable", None)).unwrap();
    assert_eq!(history.get_domains(["stable", "staging"]), [2, 1]);
    for change in [
        create_join("none", None),
        create_join("stable", Some("none")),
    ] {
        assert!(history.apply_change(change).is_err());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..ProptestConfig::default() })]

    #[test]
    fn the_channels_of_a_domain_always_have_equal_keys(
        steps in prop::collection::vec((0..4usize, 0..5usize, prop::option::of(10..13u8)), 0..20),
    ) {
        let (mut history, names) = (History::new(), ["stable", "staging", "community", "added"]);
        for (channel, other, key) in steps {
            match key {
                Some(key) => history.set_key(names[channel], key),
                None => drop(history.apply_change(create_join(names[channel], names.get(other).copied()))),
            }
            for channels in history.domains.group_channels().values() {
                let keys = BTreeSet::from_iter(channels.iter().map(|name| &history.charter.channels[*name]));
                prop_assert_eq!(keys.len(), 1);
            }
        }
    }

    #[test]
    fn changes_of_keys_give_no_channel_a_domain_that_holds_releases_of_other_publishers(
        steps in prop::collection::vec((0..3usize, 10..13u8), 0..20),
    ) {
        let (mut history, names) = (History::new(), ["stable", "staging", "community"]);
        history.set_key("community", 10);
        history.apply_change(create_join("community", Some("stable"))).unwrap();
        let mut memberships = BTreeSet::new();
        for (channel, key) in steps {
            memberships.extend(history.get_domains(names).into_iter().zip(names));
            history.set_key(names[channel], key);
            let get_keys = |name: &str| &history.charter.channels[&name.parse::<ChannelName>().unwrap()];
            for (domain, name) in history.get_domains(names).into_iter().zip(names) {
                for (_, other) in memberships.iter().filter(|each| each.0 == domain) {
                    prop_assert_eq!(get_keys(name), get_keys(other));
                }
            }
        }
    }
}
