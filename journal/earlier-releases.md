# Changes of the releases up to 0.1.0

The [changelog](../CHANGELOG.md) has their upgrade steps, and [formats.md](../docs/formats.md#releases) their commits.

## 0.1.0 (c4c34014)

### Changed

- A release's status, `--wait`, `disputes`, `promote` and the dashboard cover every named output.
- Commands, builders, schedulers and caches store the amendments that they have verified, and learn new ones from any node.
- A leader or a planner that cannot serve hands over and fails `/health`. Polls are limited by address, key and operator.
- A replica verifies its whole index at each start, and exits if a rebuilt one gives another root.
- The leader refuses a change of replicas that the running ones could not carry.
- A replica without a leader listens for 3 s before it resumes the log, and exits if it holds a fork. After `--accept-data-loss`, `term` exceeds 2^53.
- `audit`, `promote` and `status` compare the answers of a majority of the replicas. `search` verifies its matches.
- The leader refuses a new publisher key in a domain while a channel that has left it has an unfinished release there.
- A package whose local input fails repeatedly on a quorum of operators is `failed`. A superseded build keeps idle slots until its time limit.
- A volunteer's cache refuses suspended operators, and fills beyond `max_monthly_bytes`. Caches may list each other as `upstream`.
- A package with any local output counts in `needs_local_build_count`.
- Subscribers and reference operators build what they missed in all live releases. Every budget of local builds survives a failover.
- `hearth-bench age` compares medians in `latency_ratio`, and means in `mean_latency_ratio`.
- A profile keeps its variant while the policy permits it. Once one package needs the local build of a waived output, all use it, unless it is pinned. `upgrade` reports another variant as a change.
- If a local build does not reproduce an accepted sibling, the install takes the sibling from that build, unless a package was built against the accepted one.
  The accepted one returns once nothing needs that build.
- `install`, `why` and `audit` warn of a release of format 1 or 2, which has no trust domain.
- A launcher passes on a symlink's name and an ignored SIGPIPE. After `fsck client --repair`, `upgrade` restores every generation.
- A patch reaches a library whose i386 instance is installed: apt is offered the archive's unpatched i386 file under the same version.
- A failed disk write, a paused sandbox, a concurrent build's lock on an input and an exhausted `RLIMIT_MSGQUEUE` void a run.
  `isolated` builds are slower, because every system call is traced. `build --check` also repeats root layers and local inputs.
- Except on XFS, tmpfs and ext4 with a journal, an install flushes with `syncfs`, which waits for other programs' writes.
- apt is not offered a patch whose version would remove an installed dependent.
- Every install asks the log for at most 1 s, and says so if the log does not answer.
- Without a `/pkg` directory on the host, a program's `/` is read-only, and a launcher exits 126 in a deleted working directory.
- A mirror keeps `min_free_bytes` free of blobs, and answers 507 beyond it. A builder syncs each output before its record.
- The yank of a Debian file or patch covers it in every version, also for existing advisories. `yank` prints what it publishes,
  and needs `--release` for an apt version that several patches have, also with `--undo`.
- apt is offered a raised version only above one that the machine has installed, and siblings of one build fall back together.
- Each source URL is checked against its `sha256` once on each machine, unless the recipe equals the released one.
- In version 3 of the sandbox, a read does not change an access time, directories have a link count of 1, and the clock counts the sleeps
  and timers of Go programs. Commit 0bd8b3e has an earlier state of that version: upgrade its builders together, and give a new
  version to a package that no longer reproduces.
- Format 2 actions run as in f65d1ca. Restoration and `challenge` also try the root layers of 4ae497b.
- `fsck mirror` exits 3 for a missing blob, head or table, and needs room for a copy of that table in `TMPDIR`. A mirror verifies the last copies before it evicts its own.
- A node drops log lines that stderr does not take, waits up to 5 s for its port, and sends `Cache-Control: no-store` by default.
- The log divides the target's forgery risk among the seeds that a leader can choose. With five replicas, 400 equal operators need 9 votes instead of 8.
- An action that is open when the target's `max_colluding_fraction` or `threshold` changes passes only by the count clause.
- On up to nine operators, the others repeat their runs when an absent operator leaves the votes split. On fewer than 18, a serial vote takes two to six builds, so that mostly reproducible packages are accepted.
- A failed read from the disk, or a quota that a write through a mapping exceeds, voids a run. A paused builder no longer blocks its builds' logs.
- Sealing counts the sleeps and timers of programs from Go 1.14 or later.
- With `--no-mirrors`, a release or channel that the sources lack gives exit status 4 instead of 2.
- `--peers mdns` finds IPv6 peers, and a proxy of the form `socks://` means `socks5h://`.
- `why`, `diff`, `logs` and a `search` without a match wait up to 5 s for the log instead of 1 s.
- During a rollout, a checkpoint waits for distant replicas after every 3 s, so that `min_replicas` above a majority can be met.
- An output does not show as `lost` while one of its mirrors does not answer. Remove a mirror that is gone for good from the charter.
- Uploads of at least 1 MiB resume after a mirror's restart. Failed downloads count against a volunteer's `max_monthly_bytes`.
- A mirror whose `url` is not in the charter fails `/health` while an evicted output has too few copies on listed mirrors, and copies it. `fsck mirror` derives its table from the evidence if both tables are absent.
- `promote` refuses a package that no mirror serves on the source channel, also without a reachable scheduler. It first waits up to 20 s for a rebuild.
- A run that hangs, is dropped or gives no record is retried on another machine of its operator. A planner that no builder and no scheduler reaches hands over.

### Fixed

`journal/bugs` has each bug with its cause and the cost of its fix.

- `declare-lost`, a failed flush, a damaged last entry or a restored backup of a grown log could lose acknowledged entries.
- One replica or its URL could forge receipts, hide releases, or stop the schedulers and mirrors. Retired replicas still counted.
- One unreachable, slow or replaced leader stopped the log, and a replica could not recover after its peers had changed.
- False reports or polls of one operator could stall a release, and one builder's reboot could make a package `Local`.
- Eviction, the upgrade, a change of mirrors, a key rotation or a builder's power loss could lose an accepted output.
- Damaged evidence made accepted packages pending. Restorations, one large upload or a flood of queries could stop every mirror.
- A temporary suspension bound packages as `Local` or left them inconclusive, and a change of the target policy withdrew acceptances.
- A huge `min_operators`, the replacement of a majority, or the amendments of one side channel could stop the network. So could a closed or blocked stderr.
- An install after a failed flush kept corrupt bytes, `fsck --repair` deleted intact trees, and a launcher could run a program in `/`.
- A program could be installed or built with another variant of its library than it was built against.
- `publish` could publish a private key or an old source under a new URL. An import could delete a source, and apply a patch
  twice or not at all.
- apt installed yanked files, missed security updates, and removed packages in `full-upgrade`.
- Runs that hung or waited held capacity, and retries went to broken machines.
- Builders signed runs that a disk fault or an outside signal had changed.
- The sandbox could change a system call, substitute a build's own file, end a wait early, or show the real time.

## The format 3 preview (4ae497b)

### Added

- Trust domains, and `hearth network propose-domain`.
- A daily [budget](../docs/scheduler.md#the-budget-of-local-builds) for packages that become local through their inputs.
- A builder with `[serve_cache]` [serves inputs](../docs/caches.md) to the other builders.
- `audit` reports each package's number of builds, and flags one that its versions and rebuilds do not explain.
- The dashboard shows which machines are online, every build of an operator, the logs of successful builds, the packages of
  earlier releases, and what newly fails between two releases. Its tables fit a phone.
- `publish` and `review` take package names, and `publish --wait --strict` exits 3 if a package failed.
- `hearth debian setup-apt`. `import debian` and `debian compare` take several suites and mirrors, and `yank` the version that apt shows.

### Changed

- Channels share builds only within a trust domain.
- A root script after the first runs on an overlay, and sees the earlier files with their stored, read-only modes. Debian sources share a
  layer with their largest common build dependency, from the next import.
- `install`, `disputes` and `review` use the build times that the scheduler measured. They guessed from the size of the sources.
- Packages that need a local build are ordered by demand and critical path like all others. They were background work, so the
  others finish later than before, and a whole rebuild sooner.
- While many actions are open, a busy log commits every 16 ms and cosigns every 80 ms, which more than halves its CPU time in a rebuild.
- A builder's `max_cache_bytes` defaults to 40% of the free disk, up to 100 GiB. It was 20 GiB.
- A run frees its slot during a long download, and a builder's small inputs share requests.
- A scheduler sends a builder each closure node once, and a mirror stores a small upload in one commit.
- An overloaded replica or scheduler answers 429, where a replica answered 503. A query's body is at most 256 KiB. A scheduler's
  `/health` fails while it cannot follow the log, append to it, query any mirror or reach the planner.
- A path in an output has at most 3,072 bytes. A builder runs a failed `isolated` build twice before it signs the failure.
- A signal from outside voids an `isolated` run too, so that profile needs `kernel.yama.ptrace_scope` below 3. The files that a build
  has read are hashed again after it.
- [Deltas](../docs/deltas.md) are about 30% smaller and pass caching proxies. Their format and request headers are new, so old and new
  programs exchange whole blobs. A large output on a fast link does not wait for them.
- A client gives up after about 9 s when every source of evidence stalls. That took up to 15 s for each source. The same holds
  when every source of blobs stalls.
- An overloaded mirror answers 429, and failure logs have three copies.
- Actions of format version 3 are judged by the [odds rule](../docs/policy.md#the-draw-rule), which needs fewer builds and
  lets weights follow capacity.
- `diff` and the dashboard show the differing lines of text files.
- `build`, `review` and `publish` download only the sources that they need, and show their progress.
- A client remembers each yank, for all profiles, until it sees the withdrawal. Only the log makes an answer `confirmed`.
- `status --json` has the states `yanked`, `lost`, `unbuildable` and `abandoned`, each with its count. They were
  `installable`, `accepted`, `building` or `waiting`.
- A package is `unbuildable` after repeated host errors, and is still tried again. An output that no rebuild restores is `lost`.
  See the [scheduler](../docs/scheduler.md).
- A builder's poll lists each finished run until the log has its record, and schedulers exchange whole states in place of events.
  Schedulers and builders must be upgraded together.
- A scheduler keeps build times for each trust domain, and learns them again in the first rebuild. `estimates.v1` in its
  data directory can be deleted.
- In a saturated fleet, actions with slack wait up to 60 s for operators that left in an outage.

### Fixed

- The publishers of any channel could draw until colluders won, and so get forged bytes accepted on another channel.
- One cut link between the planner and the log's leader, or between two schedulers, could stop every rollout.
- Status polls slowed releases and could depose the log's leader. `upgrade` said "not known" during a rollout.
- A run that a restarted builder dropped counted as completed until it was overdue, which stalled some failovers too.
- Preemption could restart a build without end.
- A channel could stop another's builds by declaring huge `resources` for the same recipes.
- A disputed action could wait for ever for operators with host errors, and an action on a refuted speculative output for its input.
- A node waits 5 s for a killed predecessor to release its directory.
- A mirror or another follower on a slow link never received a large page of the log.
- Differing runs of three or four operators often ended as inconclusive instead of disputed.
- `status` and the dashboard called a yanked package and its dependents installable, and `info` omitted a dependency's yank.
- The dashboard missed the end of a rebuild, did not update an idle page, cleared the search field, showed unbuildable and
  superseded packages as building, and undercounted contradicted results.
- A source could hide a yank from a pinned query.
- A program of the default profile dropped a project's environment. `sync --locked` accepted a wrong release.
- `sync` and `init` replaced symlinked files. An upgrade with one unavailable output sometimes moved nothing.
- `build --check` marked identical outputs, `diff` compared an operator with itself, and `gc` omitted local builds' inputs.
- A builder signed what it built from a damaged cache.
- Mirrors evicted the outputs of `isolated` recipes. A copying recipe or one late dissent could lose or pin an output.
- A long output path, and other errors that the recipe causes, were retried for ever instead of failing.
- Uploads stalled behind nginx's default body limit, and a mirror with a full disk was healthy.
- After a leader change, a large fleet's retries could keep the log from recovering.
- Colluders' records made every builder read a long list of missing blobs, and restoration after a large loss overloaded the mirrors.
- A mirror or a builder kept gigabytes of its last peak in idle threads, and an overloaded mirror ran out of descriptors.
- A scheduler or a mirror kept following a replica that lagged.
- A large template exhausted the memory, and a blank value in a node's configuration gave no clear error.
- apt did not install a rebuilt or corrected `.deb` that kept its version, and did not converge beside Debian's archive.
- apt lost a package while its next build was pending, and a whole channel to one invalid recipe or to a package of another platform.
- The apt method ignored `Acquire::Retries`, showed no progress and left directories behind. The importer ignored
  `Acquire-By-Hash`, and refused dates that apt accepts.
- A root layer could not open a file of mode 0, so Debian roots with systemd and dbus did not install.

## The format 2 release (f65d1ca)

### Added

- Named outputs, platforms, resource needs and advisories in releases, and templates that recipes share.
- Packages that do not reproduce: the network retries under the `serial` profile, dependents keep building, and clients
  build the differing output locally after asking (`--build-locally`).
- `hearth import debian`, an apt method, and `hearth debian compare`.
- Clients and builders download a changed output as a delta, and identical files in one output once.
- `hearth-bench age`, and the shape `uniform`.
- A `bin` directory in each profile, and the commands `env`, `shell`, `link`, `info`, `pin`, `sync`, `review` and `yank`.
- `hearth build` fetches accepted dependencies, builds in parallel, and can keep going and keep a failed tree.
- `diff` looks inside archives and names ELF sections. `disputes` ranks by local build time and demand.
- The dashboard has search, release history and comparison, operator pages, the time left and the reason for waiting.
- Mirrors keep to a disk budget (`max_bound_bytes`, `max_variant_bytes`), and have evicted outputs rebuilt on demand.
- Builders have a `cpu_count` limit, and can share a cache (`cache_urls`).
- Builds have a logical clock, pseudo-terminals, `fakeroot`, System V IPC and the standard files of a POSIX system.
- The Cargo profile `dist` builds the packaged binary with whole-program optimization. `release` no longer does.

### Changed

- A client accepts only the output that the log bound. An operator votes once, whatever its capacity. The default
  threshold for 400 equal operators is 9.
- A package is `installable` only while a mirror serves its closure, and `accepted` otherwise. `--wait` waits for the former.
- Uploads are chunked and resume, and the vouchers of an output share one upload.
- Schedulers, mirrors and dashboards keep the log's state on disk, so memory and restart time do not grow with its length.
- `hearth replica declare-lost` is one command that survives a restart, and stays safe if the replica returns.
- A mirror's `/health` answers 503 while it lacks blobs that it should hold.
- `install` waits up to 120 s for an output that mirrors are restoring.
- `hearth-bench` models links, whole closures and duration noise, so its figures are not comparable with earlier ones.
- Inputs and installed files are dated 1980-01-02, so ZIP archives accept them.

### Fixed

- Stale mirrors, schedulers and sources could hide a release, roll one back, or report an accepted action as pending.
- `publish --wait` and `status --wait` exited 0 on a superseded release. They exit 3.
- A full disk or a lack of memory on a builder could become a signed result, and builds could escape their limits.
- Sealed builds saw stale file times, host settings and the wrong version of a dependency.
- Mirrors kept empty blobs after a power loss, and did not restore lost ones.
- Uploads longer than 90 s failed, and polls and appends waited behind them.
- A hung or oversized recipe starved other releases, and actions whose inputs were lost never finished.
- A large rebuild saturated the planner's link with repeated closures.
- Slow disks on log replicas stopped appends or prevented elections.
- Caches stayed with upstreams that refuse, static hosts that reject `POST` were unusable, and SOCKS proxies failed.
- `gc` deleted the files of running programs, and installed programs could load the host's libraries.
- `logs`, `why` and `diff` ignored `HEARTH_TRUST_FILE`.
