//! Reports on releases of `library`, and of `application`, which needs `library:dev` at run time.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_api::status::{MAX_LISTED_REGRESSION_COUNT, PackageStatus, ReleaseQuery, ReleaseStatus};
use hearth_api::{list_regressions, report_lost, report_release};
use hearth_core::*;
use hearth_state::fixture::{UnsignedLog, wrap_unsigned};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Each operator's variants of `out` and `dev`, or its failure.
type Runs = [Option<[u8; 2]>];

const AGREEING: &Runs = &[Some([1, 2]); 3];
const ESCALATING: &Runs = &[Some([1, 3]), Some([1, 4]), Some([1, 5]), Some([1, 6])];
const INCONCLUSIVE: &Runs = &[Some([1, 3]), Some([1, 4]), Some([1, 5]), None, None];
const FAILING: &Runs = &[None; 3];
const LIBRARIES: [&str; 3] = ["first", "second", "unbuilt"];

struct Network(UnsignedLog);

impl Network {
    fn new() -> Self {
        Self(UnsignedLog::new(&[1; 5], (0..5).map(OperatorId), DrawPolicy::DEFAULT).unwrap())
    }

    fn publish_library(&mut self, channel: &str, version: &str, runs: &Runs) {
        let create_recipe = |name: &str, version| Recipe {
            outputs: [("dev".parse().unwrap(), ["include".to_owned()].into())].into(),
            ..Recipe::new(
                name.parse().unwrap(),
                version,
                Job::Synthetic(SyntheticJob::default()),
            )
        };
        let application = Recipe {
            dependencies: [("library:dev".parse().unwrap(), DependencyKind::Runtime)].into(),
            ..create_recipe("application", "1")
        };
        let packages =
            [create_recipe("library", version), application].map(|each| Arc::new(each.into()));
        let channel = channel.parse().unwrap();
        self.0.append_release(&channel, &packages, true).unwrap();
        self.build_package(&channel, "library", runs);
        self.build_package(&channel, "application", &[Some([8, 9]); 3]);
    }

    fn build_package(&mut self, channel: &ChannelName, name: &str, runs: &Runs) {
        let log = &mut self.0;
        let member = log
            .state
            .find_member(channel, &name.parse().unwrap(), &Platform::get_host());
        let id = member.unwrap().unwrap().1;
        let index = log.state.get_size();
        let Some(candidate) = log.state.find_candidate(&id).unwrap() else {
            return;
        };
        let schedule = Schedule {
            actions: vec![(id, candidate.action)],
            ..Schedule::default()
        };
        log.append_schedule(schedule).unwrap();
        log.append_seed(index, Seed([0; 32])).unwrap();
        for (key, run) in (0..).zip(runs) {
            let outcome = match run {
                Some(variants) => {
                    let names = ["out", "dev"].map(|name| name.parse().unwrap());
                    let blobs = variants.map(|variant| BlobRef::from_nar(&[variant]));
                    Outcome::Success {
                        outputs: names.into_iter().zip(blobs).collect(),
                    }
                }
                None => Outcome::Failure {
                    log: BlobRef::from_nar(&[0]),
                },
            };
            let record = Record::new(candidate.action, Level::Base, outcome);
            log.append_record(KeyIndex(key), record).unwrap();
        }
    }

    fn yank_library(&mut self, channel: &str, version: &str) {
        self.yank_package(channel, "library", version);
    }

    fn yank_package(&mut self, channel: &str, package: &str, version: &str) {
        let advisory = Advisory {
            channel: channel.parse().unwrap(),
            package: package.parse().unwrap(),
            version: version.to_owned(),
            is_yanked: true,
            issued_at_ms: 0,
            message: String::new(),
        };
        self.0
            .append(Entry::Advisory(wrap_unsigned(advisory)))
            .unwrap();
    }

    fn get_status(&self, package: Option<&str>) -> ReleaseStatus {
        let query = ReleaseQuery {
            package: package.map(|name| name.parse().unwrap()),
            ..ReleaseQuery::default()
        };
        let channel = "staging".parse().unwrap();
        let platform = Platform::get_host();
        report_release(|| &self.0.state, &channel, &query, &platform)
            .unwrap()
            .unwrap()
    }

    /// Panics if the state is locked twice at once.
    fn list_regressions(&mut self) -> String {
        let [source, target] = ["staging", "stable"].map(|name| name.parse().unwrap());
        let sequence = self.0.state.get_channels()[&source].release.body.sequence;
        let state = RefCell::new(&mut self.0.state);
        let lock_state = || RefMut::map(state.borrow_mut(), |state| &mut **state);
        let regressions = list_regressions(lock_state, (&source, sequence), &target).unwrap();
        let rows = regressions
            .packages
            .iter()
            .map(|(name, _, status)| format!("{name} {}", status.as_str()));
        Vec::from_iter(rows).join(", ")
    }
}

#[test]
fn release_is_not_settled_while_a_named_output_is_built() {
    let mut network = Network::new();
    network.publish_library("staging", "1", ESCALATING);
    assert_eq!(network.get_status(None).progress.building_count, 1);
    let package = network.get_status(Some("library")).package.unwrap();
    assert_eq!(package.status, PackageStatus::Installable);
    assert_eq!(package.unbound_outputs, ["dev".parse().unwrap()]);
}

#[test]
fn inconclusive_named_output_is_a_blocker() {
    let mut network = Network::new();
    network.publish_library("staging", "1", INCONCLUSIVE);
    for package in [None, Some("application")] {
        let status = network.get_status(package);
        assert_eq!(status.progress.inconclusive_count, 1);
        assert_eq!(status.blockers[0].name.as_str(), "library");
        assert_eq!(status.blockers[0].dependent_count, 1);
    }
}

#[test]
fn regressions_compare_each_output() {
    for (before, after, expected) in [
        (
            AGREEING,
            ESCALATING,
            "library building, application waiting",
        ),
        (
            AGREEING,
            INCONCLUSIVE,
            "library inconclusive, application blocked",
        ),
        (INCONCLUSIVE, FAILING, "library failed"),
        (INCONCLUSIVE, INCONCLUSIVE, ""),
        (AGREEING, AGREEING, ""),
    ] {
        let mut network = Network::new();
        network.publish_library("stable", "1", before);
        network.publish_library("staging", "2", after);
        assert_eq!(network.list_regressions(), expected);
    }
}

#[test]
fn regressions_include_the_yanks_of_both_channels() {
    for (baseline, yanks, is_refused) in [
        (Some(AGREEING), &[("staging", "2")][..], true),
        (Some(AGREEING), &[("stable", "2")], true),
        (Some(AGREEING), &[("staging", "2"), ("stable", "2")], true),
        (None, &[("staging", "2")], true),
        (None, &[("staging", "2"), ("stable", "2")], false),
        (Some(AGREEING), &[("staging", "1"), ("stable", "1")], false),
        (Some(AGREEING), &[("stable", "1"), ("stable", "2")], false),
        (Some(FAILING), &[("stable", "2")], false),
    ] {
        let mut network = Network::new();
        if let Some(runs) = baseline {
            network.publish_library("stable", "1", runs);
        }
        network.publish_library("staging", "2", AGREEING);
        for (channel, version) in yanks {
            network.yank_library(channel, version);
        }
        let expected = if is_refused {
            "application yanked, library yanked"
        } else {
            ""
        };
        assert_eq!(network.list_regressions(), expected, "{yanks:?}");
    }
}

#[test]
fn any_lost_output_is_reported_in_any_release() {
    let mut network = Network::new();
    network.publish_library("staging", "1", AGREEING);
    network.publish_library("staging", "2", &[Some([3, 4]); 3]);
    let state = &network.0.state;
    let channel = "staging".parse().unwrap();
    let count_lost = |sequence, variant| {
        let logged = state
            .get_release(&channel, Some(sequence))
            .unwrap()
            .unwrap();
        let reasons = [(BlobRef::from_nar(&[variant]).id, String::new())].into();
        report_lost(state, &logged, None, &reasons).unwrap().len()
    };
    let counts = [1, 2].map(|sequence| [1, 2, 3, 4].map(|variant| count_lost(sequence, variant)));
    assert_eq!(counts, [[1, 1, 0, 0], [0, 0, 1, 1]]);
}

#[test]
fn yank_of_a_dependency_on_the_target_masks_no_yank_of_the_source() {
    for has_baseline in [true, false] {
        let mut network = Network::new();
        network.publish_library("staging", "1", AGREEING);
        if has_baseline {
            network.publish_library("stable", "1", AGREEING);
        }
        network.yank_package("staging", "application", "1");
        network.yank_library("stable", "1");
        assert_eq!(network.list_regressions(), "application yanked");
    }
}

#[test]
fn pending_release_is_not_settled_and_allows_no_promotion() {
    let mut network = Network::new();
    network
        .0
        .append(Entry::Rules(SLICED_RELEASE_RULES_VERSION))
        .unwrap();
    let create_package = |index| {
        let name = format!("package-{index}").parse().unwrap();
        Arc::new(Recipe::new(name, "1", Job::Synthetic(SyntheticJob::default())).into())
    };
    let packages = Vec::from_iter((0..3_000).map(create_package));
    let [source, target] = ["staging", "stable"].map(|name| name.parse().unwrap());
    network
        .0
        .append_release(&target, &packages[..1], true)
        .unwrap();
    network.yank_package("staging", "package-9", "1");
    network.0.start_release(&source, &packages, true).unwrap();
    let status = network.get_status(None);
    assert!(status.is_pending && status.progress.waiting_count == 3_000);
    let package = network.get_status(Some("package-9")).package.unwrap();
    assert_eq!(package.status, PackageStatus::Waiting);
    for (channel, baseline) in [(&source, &target), (&target, &source)] {
        let regressions = list_regressions(|| &network.0.state, (channel, 1), baseline).unwrap();
        assert!(regressions.is_pending && regressions.count > 0);
    }
}

/// Returns a package with the outputs `out` and `dev`.
fn create_dependent(name: &str, dependencies: &[String]) -> Arc<Package> {
    let job = Job::Synthetic(SyntheticJob::default());
    let dependencies = dependencies.iter().map(|input| input.parse().unwrap());
    let recipe = Recipe {
        outputs: [("dev".parse().unwrap(), ["include".to_owned()].into())].into(),
        dependencies: dependencies
            .map(|input| (input, DependencyKind::Build))
            .collect(),
        ..Recipe::new(name.parse().unwrap(), "1", job)
    };
    Arc::new(recipe.into())
}

/// The name of a promotion check, and the libraries below it.
type Check = (String, Vec<String>);

/// Returns `LIBRARIES`, and packages that need random ones, each below a promotion check.
fn create_checked_packages(random: &mut StdRng) -> (Vec<Arc<Package>>, Vec<Check>) {
    let mut packages = Vec::from_iter(LIBRARIES.map(|name| create_dependent(name, &[])));
    let mut checks = Vec::new();
    for index in 0..MAX_LISTED_REGRESSION_COUNT {
        let mut inputs = Vec::from_iter(LIBRARIES.map(String::from));
        inputs.retain(|name| name == "unbuilt" || random.random_bool(0.6));
        let name = format!("package-{index}");
        let check_name = format!("{name}{PROMOTION_CHECK_SUFFIX}");
        packages.push(create_dependent(&name, &inputs));
        packages.push(create_dependent(&check_name, &[name]));
        checks.push((check_name, inputs));
    }
    (packages, checks)
}

#[test]
fn deferred_updates_hide_no_failure_below_a_promotion_check() {
    let channel = "staging".parse().unwrap();
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut network = Network::new();
        let rules = Entry::Rules(SLICED_RELEASE_RULES_VERSION);
        network.0.append(rules).unwrap();
        let (packages, checks) = create_checked_packages(&mut random);
        network.0.append_release(&channel, &packages, true).unwrap();
        network.0.appends_derivation_slices = false;
        let mut failed_libraries = Vec::new();
        let mut blocked_count = 0;
        for library in &LIBRARIES[..2] {
            network.build_package(&channel, library, FAILING);
            failed_libraries.push(library.to_string());
            assert!(network.0.state.has_deferred_updates() || failed_libraries.len() > 1);
            loop {
                let previous_count = blocked_count;
                blocked_count = network.get_status(None).progress.blocked_count;
                assert!(blocked_count >= previous_count.max(1), "seed {seed}");
                let report = network.list_regressions();
                let rows = BTreeSet::from_iter(report.split(", "));
                for (name, inputs) in &checks {
                    let is_blocked = inputs.iter().any(|input| failed_libraries.contains(input));
                    let status = if is_blocked { "blocked" } else { "waiting" };
                    let expected = format!("{name} {status}");
                    assert!(rows.contains(&*expected), "seed {seed}: {expected}");
                }
                if !network.0.state.has_deferred_updates() || random.random_bool(0.3) {
                    break;
                }
                network.0.append(Entry::DerivationSlice).unwrap();
            }
        }
    }
}
