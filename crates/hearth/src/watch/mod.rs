//! The parts of `hearth watch`: checks find root causes, the state turns their changes into
//! notifications, and a sink delivers those.

pub(crate) mod checks;
pub(crate) mod metrics;
pub(crate) mod sink;
pub(crate) mod state;
