//! Founding, running and changing a network with the command line alone.

mod devnet;
mod domains;
mod fleet;
mod joining;
mod logging;
mod proposals;
mod roster_file;
mod rotation;
mod workspace;
