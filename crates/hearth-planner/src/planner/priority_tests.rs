//! The forecast on small graphs. The fleet finishes 10 ms of one action's work in each millisecond.

use hearth_core::{DerivationId, Platform, Recipe, SyntheticJob};

use super::*;
use crate::planner::constants::RUN_OVERHEAD_MS;

const NOW: Millis = 1_000_000;

struct Fixture {
    graph: Graph,
    fleet: Fleet,
    estimates: Estimates,
}

fn create_recipe(index: usize, version: &str) -> Recipe {
    let job = hearth_core::Job::Synthetic(SyntheticJob::default());
    Recipe::new(format!("package-{index}").parse().unwrap(), version, job)
}

impl Fixture {
    fn new() -> Self {
        let mut fleet = Fleet::default();
        let platform = fleet.add_platform(&Platform::get_host());
        fleet.platforms[platform].threshold = 10;
        fleet.platforms[platform].total_speed = 100.0;
        Self {
            graph: Graph::default(),
            fleet,
            estimates: Estimates::default(),
        }
    }

    fn add_release(&mut self, index: ReleaseIndex, package_count: usize) {
        let release = OpenRelease {
            channel: format!("channel-{index}").parse().unwrap(),
            sequence: 1,
            domain: Default::default(),
            reference_operator: None,
            opened_at: NOW,
            package_count,
            demand: 0.0,
            changed_count: package_count,
            due_at: NOW,
            slowdown: Default::default(),
            first_builds: Default::default(),
        };
        self.graph.releases.insert(index, release);
    }

    /// Adds a package to the latest release. Its version "1" had `work_ms` and `agreement`.
    fn add_version(
        &mut self,
        version: &str,
        work_ms: f32,
        agreement: Agreement,
        dependencies: &[u32],
    ) -> &mut Vertex {
        let index = self.graph.vertices.len();
        self.estimates
            .add_history(&create_recipe(index, "1"), Some(work_ms), agreement);
        let recipe = create_recipe(index, version);
        self.graph.add_vertex(Vertex {
            id: DerivationId::new(&recipe.compute_id(), &[]),
            releases: Vec::from_iter(self.graph.releases.keys().last().copied()),
            platform: 0,
            prior: self.estimates.get_prior(&recipe, &recipe.compute_id()),
            demand: 0.0,
            is_expedited: false,
            dependencies: dependencies.to_vec(),
            dependents: Vec::new(),
            action: None,
            requested_action: None,
            has_output: false,
            contested_action: None,
            has_doubtful_output: false,
            has_doubtful_input: false,
            forecast: VertexForecast::default(),
        });
        self.graph.vertices[index].as_mut().unwrap()
    }

    fn add_package(&mut self, work_ms: f32, dependencies: &[u32]) -> &mut Vertex {
        self.add_version("1", work_ms, Agreement::Unanimous, dependencies)
    }

    /// Returns the forecast of each open vertex.
    fn update_forecasts(&mut self) -> Vec<VertexForecast> {
        let jobs = &mut JobTable::default();
        Forecaster::default().update_forecast(
            NOW,
            &mut self.graph,
            jobs,
            &self.fleet,
            &self.estimates,
        );
        let vertices = self.graph.vertices.iter().flatten();
        vertices.map(|vertex| vertex.forecast).collect()
    }
}

#[test]
fn a_long_chain_is_due_at_its_own_end_and_other_actions_with_the_load() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 1_000);
    fixture.add_package(10_000.0, &[]);
    fixture.add_package(80_000.0, &[0]);
    fixture.add_package(1_000.0, &[0]);
    for work_ms in [9_000.0, 10_000.0, 10_000.0] {
        fixture.add_package(work_ms, &[]);
    }
    let forecasts = fixture.update_forecasts();
    let due_times = Vec::from_iter(forecasts.iter().map(|forecast| forecast.due_at - NOW));
    assert_eq!(due_times[..4], [90_200, 90_200, 12_000, 12_000]);
    assert_eq!(forecasts[0].chain_ms, 80_000.0 + RUN_OVERHEAD_MS);
}

#[test]
fn all_actions_of_a_small_release_are_due_with_its_longest_chain() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 3);
    fixture.add_package(10_000.0, &[]);
    fixture.add_package(80_000.0, &[0]);
    fixture.add_package(1_000.0, &[]);
    assert_eq!(fixture.update_forecasts()[2].due_at - NOW, 90_200);
}

#[test]
fn a_speculative_output_lets_the_dependents_start_at_once() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 1_000);
    fixture.add_package(10_000.0, &[]).has_output = true;
    fixture.add_package(20_000.0, &[0]);
    assert_eq!(fixture.update_forecasts()[1].finish_ms, 20_100.0);
}

#[test]
fn two_releases_share_the_fleet_until_the_smaller_ends() {
    let mut fixture = Fixture::new();
    for (release, package_count) in [(0, 300), (1, 100)] {
        fixture.add_release(release, package_count);
        for _ in 0..package_count {
            fixture.add_package(1_000.0, &[]);
        }
    }
    let forecasts = fixture.update_forecasts();
    let due_times = [0, 300].map(|index| forecasts[index].due_at - NOW);
    assert_eq!(due_times, [40_000, 20_000]);
}

#[test]
fn the_inputs_of_a_package_share_its_demand_and_are_expedited_with_it() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 1_000);
    fixture.add_package(1_000.0, &[]).demand = 1.0;
    fixture.add_package(1_000.0, &[]);
    fixture.add_package(1_000.0, &[]);
    let dependent = fixture.add_package(1_000.0, &[0, 1]);
    dependent.demand = 10.0;
    dependent.is_expedited = true;
    let forecasts = fixture.update_forecasts().into_iter();
    let actual = forecasts.map(|forecast| (forecast.demand, forecast.is_expedited));
    let expected = [(6.0, true), (5.0, true), (0.0, false), (10.0, true)];
    assert_eq!(Vec::from_iter(actual), expected);
}

#[test]
fn the_longest_chain_of_local_inputs_counts_also_after_they_close() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 1_000);
    let id = fixture
        .add_version("1", 5_000.0, Agreement::Unreproducible, &[])
        .id;
    fixture.add_version("1", 3_000.0, Agreement::Unreproducible, &[0]);
    fixture.add_version("1", 7_000.0, Agreement::Unreproducible, &[]);
    fixture.add_package(1_000.0, &[1, 2]);
    assert_eq!(fixture.update_forecasts()[3].local_work_ms, 8_000.0);
    fixture.graph.remove_vertex(&id);
    assert_eq!(fixture.update_forecasts()[2].local_work_ms, 8_000.0);
}

#[test]
fn a_changed_recipe_of_an_unreproducible_package_is_expected_to_take_both_levels() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 1_000);
    let vertex = fixture.add_version("2", 10_000.0, Agreement::Unreproducible, &[]);
    // Only priorities may depend on another recipe's runs.
    assert_eq!(vertex.prior.agreement, Agreement::Unanimous);
    fixture.add_package(1_000.0, &[0]);
    let forecasts = fixture.update_forecasts();
    assert_eq!(forecasts[0].finish_ms, 30_100.0);
    assert_eq!(forecasts[1].finish_ms, 30_100.0 + 11_100.0);
}

#[test]
fn the_loads_of_two_platforms_do_not_add_up() {
    let mut fixture = Fixture::new();
    let platform = fixture.fleet.add_platform(&"other-linux".parse().unwrap());
    fixture.fleet.platforms[platform].threshold = 10;
    fixture.fleet.platforms[platform].total_speed = 100.0;
    fixture.add_release(0, 1_000);
    for index in 0..50 {
        fixture.add_package(1_000.0, &[]).platform = usize::from(index >= 30);
    }
    assert_eq!(fixture.update_forecasts()[49].due_at - NOW, 3_000);
}

#[test]
fn the_slices_of_a_release_cause_a_logarithmic_number_of_forecasts() {
    let mut fixture = Fixture::new();
    fixture.add_release(0, 1_000);
    let forecaster = Forecaster {
        next_update_at: Millis::MAX,
    };
    let mut forecast_count = 0;
    for _ in 0..1_000 {
        fixture.add_package(1_000.0, &[]);
        if forecaster.is_due(NOW, &fixture.graph, true) {
            fixture.update_forecasts();
            forecast_count += 1;
        }
    }
    assert_eq!(forecast_count, 9);
    assert!(forecaster.is_due(NOW, &fixture.graph, false));
}
