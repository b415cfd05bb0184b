//! The planner's size depends on the open work, and not on the releases before it.

use crate::network::{Ending, Network, Script, create_package, get_name};

/// The length of the `Debug` text grows with every collection of the planner.
fn measure_size(network: &mut Network) -> usize {
    network.advance(31_000);
    format!("{:?}", network.planner).len()
}

#[test]
fn releases_behind_an_unbuildable_package_leave_nothing_behind() {
    let mut network = Network::new(3, |index, task| match get_name(task) {
        "blocker" => Script::with_ending(Ending::OverLimit),
        _ => Script::with_ending(Ending::Output(index as u64)),
    });
    let mut sizes = Vec::new();
    for version in 0..200 {
        let mut leaf = create_package("leaf", &[]);
        std::sync::Arc::make_mut(&mut leaf.recipe).version = version.to_string();
        let dependents =
            (0..10).map(|index| create_package(&format!("program-{index}"), &["blocker"]));
        network.publish(
            "stable",
            dependents.chain([create_package("blocker", &[]), leaf]),
        );
        network.advance(3_000);
        if version % 50 == 49 {
            sizes.push(measure_size(&mut network));
        }
    }
    network.restart_scheduler();
    sizes.push(measure_size(&mut network));
    assert!(
        sizes.iter().all(|size| 10 * size < 11 * sizes[0]),
        "{sizes:?}"
    );
}
