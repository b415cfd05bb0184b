//! Answers an open of a random device, or of a file in `/proc` that describes the host.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use rustix::fs::{AtFlags, FileType, Mode, OFlags};

use super::emulate::{Call, Completion};
use super::stub::WRITE_FLAGS;

const SUBSTITUTE_NAME: &str = "substitute";
const RANDOM_DEVICES: [u64; 2] = [libc::makedev(1, 8), libc::makedev(1, 9)];

impl Call<'_, '_> {
    /// Handles `open` or `openat`, and resumes the thread.
    pub(super) fn open_file(mut self) -> io::Result<()> {
        let path_index = usize::from(self.number == libc::SYS_openat);
        let path = self.tracee.read_string(self.get_arguments()[path_index]);
        let path = path.unwrap_or_default();
        let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
        let flags = self.get_arguments()[path_index + 1] as i32;
        let mut is_procfs_entry = path.starts_with(b"/proc/");
        let is_random_device;
        if !self.shared.features.resolves_opened_paths {
            is_random_device = !is_procfs_entry && matches!(name, b"random" | b"urandom");
        } else {
            let arguments = self.get_arguments();
            let directory = [libc::AT_FDCWD as u64, arguments[0]][path_index];
            let follows_last_link = flags & libc::O_NOFOLLOW == 0;
            let target = self
                .resolve_path_argument(directory, arguments[path_index], follows_last_link)
                .unwrap_or_default();
            // A path can leave `/proc` through a link such as `cwd`.
            is_procfs_entry &= target.starts_with("/proc")
                && target
                    .file_name()
                    .is_some_and(|last| last.as_encoded_bytes() == name);
            is_random_device = has_random_device_number(&target);
            // The stub does not announce a write to a path with this prefix.
            if path.starts_with(b"/pr") && flags & WRITE_FLAGS != 0 {
                self.prepare_write()?;
            }
        }
        if is_random_device {
            let disposition = self.open_random_device(flags);
            return self.resume_with(disposition);
        }
        let content = is_procfs_entry
            .then(|| self.create_procfs_content(name))
            .flatten();
        let Some(content) = content else {
            return self.tracee.resume(0);
        };
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
        let directory = &self.shared.mounts.substitute_directory;
        let file = rustix::fs::openat(
            directory,
            SUBSTITUTE_NAME,
            flags,
            Mode::from_raw_mode(0o444),
        );
        File::from(file?).write_all(&content)?;
        let address_space = self.task.process.borrow().address_space.clone();
        self.set_argument(
            path_index,
            address_space.borrow().get_substitute_path_address(),
        );
        // All threads share the name, so no other stop is handled until this open, which cannot
        // block, has returned. Other statuses are still collected: if the process dies, the exit of
        // its main thread is reported only after those of the others.
        let result = self
            .run_until_exit(Completion::RestoreArguments)
            .and_then(|()| {
                loop {
                    let (stopped, status) = self.shared.own_kills.wait_for_task()?;
                    self.shared.deferred_statuses.push_back((stopped, status));
                    if stopped == self.tracee {
                        return Ok(());
                    }
                }
            });
        let directory = &self.shared.mounts.substitute_directory;
        rustix::fs::unlinkat(directory, SUBSTITUTE_NAME, AtFlags::empty())?;
        result
    }

    fn create_procfs_content(&mut self, name: &[u8]) -> Option<Vec<u8>> {
        Some(match name {
            b"uuid" => format_uuid(&self.task.random.read_bytes(16)).into_bytes(),
            // The real files name the host's paths, devices, users and limits.
            b"mountinfo" => {
                b"1 1 0:1 / / ro - tmpfs tmpfs ro\n2 1 0:2 / /proc ro - proc proc ro\n".to_vec()
            }
            b"mounts" => b"tmpfs / tmpfs ro 0 0\nproc /proc proc ro 0 0\n".to_vec(),
            b"cgroup" => b"0::/\n".to_vec(),
            b"gid_map" | b"limits" | b"mountstats" | b"uid_map" => Vec::new(),
            _ => return None,
        })
    }
}

fn has_random_device_number(path: &Path) -> bool {
    rustix::fs::lstat(path).is_ok_and(|status| {
        FileType::from_raw_mode(status.st_mode).is_char_device()
            && RANDOM_DEVICES.contains(&status.st_rdev)
    })
}

fn format_uuid(random_bytes: &[u8]) -> String {
    let digits: String = random_bytes
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect();
    format!(
        "{}-{}-4{}-8{}-{}\n",
        &digits[..8],
        &digits[8..12],
        &digits[13..16],
        &digits[17..20],
        &digits[20..]
    )
}
