//! A whole network on loopback, with each node in its own process and directory.
//!
//! `hearth devnet`, `hearth demo`, the benchmarks and the integration tests all start their
//! networks here. Every key is generated locally and lies in the network's directory.

mod manifest;
mod network;
mod node;
mod ports;

pub use manifest::{Manifest, NodeEntry};
pub use network::{Devnet, DevnetOperator, DevnetOptions};
pub use node::{Node, Role};
pub use ports::reserve_address;
pub use rustix::process::Signal;
