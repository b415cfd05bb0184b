# Importing and verifying the packages of language registries

Only Debian had an importer. The example toolchain, Rust 1.63, built none of eight popular Rust programs, and a recipe needed one line for each locked crate.

## The client compares, not a second action

| Option | Result |
|---|---|
| A second action has the published archive as a source, and outputs it if the members match | Not built. The client would check two standard recipes, the comparison would run in the publisher's interpreter, and a fix to it would rebuild every package |
| An `import` job holds the published archive, and the client compares it with the rebuild | Chosen. The client downloads both archives, or one if they are identical. A debug build verified 32 packages in 0.51 s on loopback |

Of the 32 packages of one `uv.lock`, 18 were identical and 9 equivalent. Three had native code, one had no sdist, and psutil's `__init__.py` differed.

A lock has SHA-256 hashes and a recipe has BLAKE3 blob ids. The standard script runs `sha256sum --check`, so the witnesses link the two and no format changed.

The wheel's `Generator` is a constraint for uv and no requirement. As a requirement, it would let the wheel under test install any package into its own rebuild.

## Names

A name cannot hold `@` or `/`, and a release has one package of a name. A new format was not needed: a rebuild's name has the version and the start of the archive's hash,
which the client computes from the lock. The full hash decides, so the readable part need not be unique.

`glibc-runtime` was the first name of the C library, and every build script crashed: its path was one byte longer than the one that it replaces in the dynamic linker. The script now checks that.

## Sources

A recipe holds about 1,000 sources. One directory for all archives would share no blob between recipes or versions. Archives go into 512 directories by the hash of their
names, so a small lock has mostly one in each. Cargo's resolver needs every locked crate, but only its manifest, so those of other platforms are reduced to that. The eight programs
then have 93 MB of sources on disk.

## ZIP

The `zip` crate reads the central directory, as pip does, and keeps one member of each name. uv streams the local headers. Detecting that the two disagree takes the raw
structures, so `archive/zip.rs` reads them itself, and supports only what wheels use.

## Times

One run each, of a debug build on a busy 32-core machine. The large locks are synthetic, with tiny archives on loopback.

| Command | Small | 2,000 entries |
|---|---|---|
| `import cargo` | ripgrep with both toolchains: 22 s | not measured |
| `import pypi --lock` | 32 packages: 3.3 s | 18 s on four cores, with one run of uv for each |
| `import npm` | eslint with the Node.js toolchain: 4.1 s | 4.9 s, and 33 s to build |
| `verify` | 32 packages: 0.51 s | 0.25 s if none is covered; not measured otherwise |
| `serve pypi` | 27 wheels: 4.7 s with uv, 12.5 s with pip | not measured |
| `export oci` | eslint: 1.1 s | not measured |

`uv pip compile --only-binary` first resolved names too, and every package was skipped: its output omits sdists. `uv lock --no-build` keeps them.
