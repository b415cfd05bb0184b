//! The behaviors that differ between the versions of the sandbox. docs/sandbox.md lists their effects.

use crate::SandboxProfile;

macro_rules! define_features {
    ($($version:literal => { $($(#[$documentation:meta])* $name:ident,)* })*) => {
        /// A change that can alter the bytes of any build needs a flag here, under the unreleased version.
        #[derive(Debug, Clone, Copy, Default)]
        pub struct SandboxFeatures {
            $($($(#[$documentation])* pub $name: bool,)*)*
        }

        impl SandboxProfile {
            pub fn get_features(&self) -> SandboxFeatures {
                SandboxFeatures {
                    $($($name: self.get_version() >= $version,)*)*
                }
            }
        }
    };
}

// Each group has the first version with its features.
define_features! {
    3 => {
        /// Access times, change times and explicit modification times do not depend on the host.
        pins_file_times,
        /// A directory offset stays valid after an entry's removal.
        has_stable_directory_offsets,
        /// Random devices and files of `/proc` are recognized by their resolved paths.
        resolves_opened_paths,
        /// A random device accepts writes and stays blocking, and `getrandom` validates its flags.
        emulates_random_calls,
        /// The `ioctl` requests on extents fail.
        rejects_extent_requests,
        /// An ignored signal interrupts no call, and a signal goes to the thread that Linux selects.
        restores_signal_rules,
        /// A socket's timeout advances the logical clock.
        counts_socket_timeouts,
        /// A wall clock deadline that the program computes again gets its whole duration again.
        renews_repeated_deadlines,
        /// Waits below 1 ms do not restart the timeout of a stalled clock.
        detects_stalls_between_short_waits,
        /// The supervisor handles the stops of all threads in turn.
        has_fair_stop_order,
        /// Under `serial`, a blocked SIGSEGV keeps its handler.
        preserves_fault_mask,
        /// The stub also makes reads and lookups, preserves the flags, and can be relocated.
        has_read_stub,
        /// A call site is patched only at a verified instruction boundary.
        verifies_call_sites,
        /// The timers of a program from Go 1.14 or later advance the logical clock.
        counts_go_timers,
        /// A root script sees every declared output of the root.
        shows_root_outputs_to_layers,
        /// Search paths and the check of runtime needs follow symbolic links in inputs.
        follows_input_links,
        /// The check of runtime needs covers `/pkg/.search`, `lib64` and oversized ELF files.
        checks_indirect_needs,
    }
    4 => {
        /// The stub reports short counts and EFAULT, and passes a program's own seccomp filter.
        has_checking_stub,
        /// Every call that can wait on a socket with a timeout is timed from its entry.
        times_all_socket_calls,
        /// The remainder of an interrupted transfer raises no signal and consumes no socket error.
        continues_transfers_exactly,
        /// A file that appears between a failed lookup and the first sleep ends a polling loop.
        records_failed_lookups,
        /// The sleeps of a finished polling loop do not make an ancestor's next sleep a part of that loop.
        confines_polling_loops,
        /// An `isolated` build's process is traced even if the build itself traces its parent.
        traces_detached_descendants,
        /// The timers of a program from before Go 1.14 advance the logical clock.
        counts_go_timer_callbacks,
        /// A Go timer counts with its requested duration, and a tick only if it is received.
        ignores_go_timer_lateness,
        /// The check of runtime needs covers the imports of Python, Perl and Node.js.
        checks_imports,
        /// A root layer keeps the whole-second modification times that its script sets.
        keeps_layer_file_times,
        /// A root script may start with an unpack script: see [`crate::split_root_script`].
        unpacks_layer_inputs,
    }
    5 => {
        /// `getdents` lists a directory as `getdents64` does.
        emulates_getdents,
        /// A removal and a change of mode or owner advance the file clock to the end of a sleep.
        dates_metadata_changes,
        /// The priority, the scheduling policy and every resource limit are independent of the builder's.
        emulates_thread_attributes,
        /// `fcntl` grants no lease.
        rejects_leases,
        /// An explicit file time outside the range of 32-bit seconds does not depend on the file system.
        pins_distant_file_times,
        /// A replaced file is recognized by its resolved path.
        resolves_edited_files,
        /// `getrandom` returns a short count for a buffer that is only partly writable.
        has_partial_getrandom,
        /// `munmap` of the vDSO leaves the stub in place.
        keeps_unmapped_stub,
        /// The stub hides an overlay's change times from a root script, and reports the calls that need an offset.
        has_offset_stub,
        /// A loop whose rounds grow by a constant factor gets the real rate of the clock after few readings.
        detects_calibration_loops,
        /// The outputs of one input appear on one device.
        merges_inputs_on_one_device,
        /// The removal of an extended attribute and `name_to_handle_at` fail on every file system.
        rejects_file_handles,
    }
}
