//! The files in `/etc` that an installed system has, and that unpacked packages usually lack.

use std::io;
use std::path::Path;

use crate::Input;

/// Each is added unless the root has it.
const DEFAULT_FILES: [(&str, &str); 8] = [
    ("hostname", "localhost\n"),
    ("hosts", "127.0.0.1 localhost\n::1 localhost\n"),
    ("machine-id", "00000000000040008000000000000000\n"),
    (
        "nsswitch.conf",
        "passwd: files\ngroup: files\nhosts: files dns\n",
    ),
    (
        "protocols",
        "ip 0 IP\nicmp 1 ICMP\ntcp 6 TCP\nudp 17 UDP\nipv6 41 IPv6\nipv6-icmp 58 IPv6-ICMP\n",
    ),
    ("resolv.conf", "nameserver 127.0.0.1\n"),
    (
        "services",
        "echo 7/tcp\necho 7/udp\ndaytime 13/tcp\ndaytime 13/udp\nftp 21/tcp\nssh 22/tcp\n\
         telnet 23/tcp\nsmtp 25/tcp mail\ndomain 53/tcp\ndomain 53/udp\nhttp 80/tcp www\n\
         ntp 123/udp\nhttps 443/tcp\n",
    ),
    ("shells", "/bin/sh\n"),
];
/// Each line is appended unless the root's file has one with its id.
const ACCOUNT_FILES: [(&str, [&str; 3]); 2] = [
    (
        "passwd",
        [
            "root:x:0:0:root:/root:/bin/sh",
            "builder:x:1000:1000::/build:/bin/sh",
            "nobody:x:65534:65534:nobody:/nonexistent:/bin/false",
        ],
    ),
    (
        "group",
        ["root:x:0:", "builder:x:1000:", "nogroup:x:65534:"],
    ),
];
/// A longer account file is left as it is.
const MAX_ACCOUNT_FILE_BYTES: u64 = 1 << 20;

/// Creates the tree `directory`, which takes precedence over the trees of `root`.
pub(crate) fn create_standard_files(root: &Input, directory: &Path) -> io::Result<()> {
    fs_err::create_dir(directory)?;
    if root
        .find_entry("etc")?
        .is_some_and(|(_, metadata)| !metadata.is_dir())
    {
        return Ok(());
    }
    let directory = directory.join("etc");
    fs_err::create_dir(&directory)?;
    let find_file = |name: &str| root.find_entry(Path::new("etc").join(name));
    for (name, content) in DEFAULT_FILES {
        if find_file(name)?.is_none() {
            fs_err::write(directory.join(name), content)?;
        }
    }
    if find_file("mtab")?.is_none() {
        fs_err::os::unix::fs::symlink("/proc/self/mounts", directory.join("mtab"))?;
    }
    for (name, lines) in ACCOUNT_FILES {
        let existing = match find_file(name)? {
            None => Vec::new(),
            Some((path, metadata))
                if metadata.is_file() && metadata.len() <= MAX_ACCOUNT_FILE_BYTES =>
            {
                fs_err::read(path)?
            }
            Some(_) => continue,
        };
        let content = append_accounts(&String::from_utf8_lossy(&existing), &lines);
        fs_err::write(directory.join(name), content)?;
    }
    Ok(())
}

fn append_accounts(existing: &str, lines: &[&str]) -> String {
    let is_missing = |line: &&str| {
        let id = line.split(':').nth(2);
        existing.lines().all(|other| other.split(':').nth(2) != id)
    };
    existing
        .lines()
        .chain(lines.iter().copied().filter(is_missing))
        .flat_map(|line| [line, "\n"])
        .collect()
}
