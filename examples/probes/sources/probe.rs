//! Prints the time, random values and the host's identity, as Rust's standard library sees them.

use std::collections::HashSet;
use std::time::SystemTime;
use std::{fs, thread};

fn main() -> std::io::Result<()> {
    let list_in_hash_order = || (0..16).collect::<HashSet<u8>>();
    println!("{:?}", SystemTime::now());
    println!("{:?}", list_in_hash_order());
    println!("{:?}", thread::spawn(list_in_hash_order).join());
    println!("{:p}", Box::new(0));
    fs::write("new-file", "")?;
    println!("{:?}", fs::metadata("new-file")?.modified()?);
    println!("{}", thread::available_parallelism()?);
    print!("{}", fs::read_to_string("/proc/sys/kernel/hostname")?);
    Ok(())
}
