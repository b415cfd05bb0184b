//! A node whose stderr takes no line.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use hearth_devnet::reserve_address;
use rustix::process::{Pid, Signal, kill_process};

use crate::workspace::Workspace;

const TIMEOUT: Duration = Duration::from_secs(30);

fn wait_until<T>(mut find_value: impl FnMut() -> Option<T>) -> Option<T> {
    let start_time = Instant::now();
    while start_time.elapsed() < TIMEOUT {
        if let Some(value) = find_value() {
            return Some(value);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    None
}

fn assert_node_serves_and_stops(stderr: UnixStream) {
    let workspace = Workspace::new();
    let ports =
        ["mirror", "scheduler", "log", "log", "log"].map(|role| (role, reserve_address().unwrap()));
    let options = ports
        .each_ref()
        .map(|(role, (address, _))| format!("--{role} http://{address}"));
    workspace.run(&format!(
        "network create --origin example.org/test --directory network {}",
        options.join(" ")
    ));
    let mut command = workspace.create_command("node mirror --config network/mirror-1/config.toml");
    let mut node = command.stderr(OwnedFd::from(stderr)).spawn().unwrap();
    let response = wait_until(|| {
        let mut stream = TcpStream::connect(ports[0].1.0).ok()?;
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").ok()?;
        stream.read_exact(&mut [0]).ok()
    });
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    let status = wait_until(|| node.try_wait().unwrap());
    node.kill().unwrap();
    node.wait().unwrap();
    assert!(response.is_some(), "the node did not answer");
    assert!(status.is_some_and(|status| status.success()), "{status:?}");
}

#[test]
fn a_closed_stderr_does_not_affect_a_node() {
    let (writer, _) = UnixStream::pair().unwrap();
    assert_node_serves_and_stops(writer);
}

#[test]
fn a_stderr_that_is_not_read_does_not_affect_a_node() {
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    assert_node_serves_and_stops(writer);
}
