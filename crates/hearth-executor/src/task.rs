//! Assembles a task where no scheduler supplies one.

use std::collections::HashSet;
use std::sync::Arc;

use hearth_api::scheduler::{Build, LocalBuild, Task};
use hearth_core::{ActionId, ClosureId, ClosureNode, Content};

/// Returns `None` if a lookup fails for a closure or a local input that `build` needs.
pub fn create_task(
    build: Build,
    get_closure: impl Fn(&ClosureId) -> Option<Arc<ClosureNode>>,
    get_local_build: impl Fn(&ActionId) -> Option<LocalBuild>,
) -> Option<Task> {
    let (mut closure, mut local_builds) = (Vec::new(), Vec::new());
    let (mut visited_closures, mut visited_actions) = (HashSet::new(), HashSet::new());
    let mut pending = build.inputs.clone();
    while let Some(id) = pending.pop() {
        if !visited_closures.insert(id) {
            continue;
        }
        let node = get_closure(&id)?;
        pending.extend(&node.runtime_dependencies);
        if let Content::Local(action) = node.content
            && visited_actions.insert(action)
        {
            let local_build = get_local_build(&action)?;
            pending.extend(&local_build.build.inputs);
            local_builds.push(local_build);
        }
        closure.push(node);
    }
    Some(Task {
        build,
        closure,
        local_builds,
    })
}
