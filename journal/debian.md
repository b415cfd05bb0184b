# Debian sources as a collection

Nobody writes 37,000 recipes, so they have to come from an archive's indexes. The figures are for Debian 13.8, from debug
builds on a 32-core machine with a load average above 100, one run each.

## The root

| Option | Cost |
|---|---|
| one unpacked root for each source, as an import | 650 MB for the median source, and 24,548 distinct roots |
| one overlayfs layer for each `.deb` | no maintainer script runs, and the kernel refuses more than 500 layers |
| **two root layers that run dpkg on `.deb` imports** | 35 s for the base once, and then 9 s for zlib's layer |

The executor knows nothing of dpkg. The importer unpacks only dash, coreutils, dpkg and their libraries, and the base layer
does the rest. It orders `Pre-Depends` itself, so that the second layer needs no `--force-depends` and dpkg checks the
resolver's result. Templates gained `root_layers`, because each recipe file would otherwise repeat 145 names and two scripts.

## Cycles

Removing a small feedback arc set would rebuild more inputs, but the set depends on a traversal order, and one upload
could then change recipes anywhere. Every edge within a strongly connected component is pinned instead. The base is always
pinned: zlib and libxml2 are in it, so a rebuilt base would make each of them an input of everything. For the whole archive,
10,704 binaries are pinned.

## Resolution and signatures

`apt-get satisfy` took 4.7 s for each root. The importer parses with `deb822-fast`, `debian-control` and `debversion`, turns
each relation into a list of indexes once, and propagates forced dependencies before it chooses alternatives. `--all` takes
24 s and resolves 37,473 of 37,478 sources. Of the rest, two have too many binaries, two exceed the recipe size limit by an
upper bound, and one has a conflict. A SAT solver could gain at most that one, so none was tried.

`gpgv` checks the signature, as it does for apt on Debian 12. An OpenPGP crate was not tried: it would add a second set of
cryptographic libraries to the binary for one call.

## The clock

dpkg clamps file times to the changelog's date, which works only if the sealed clock starts later. No index has that date,
and `--all` may not download sources. The date of `InRelease` is a bound, but it changes with every update of the archive.
So a recipe keeps its epoch until something else in its file changes. The cost is that imports into two directories at
different dates give different action ids.

## The index for apt

| Option | Problem |
|---|---|
| the publisher or a mirror signs `Packages` | a central key, whose holder must also follow every verdict and every client's policy |
| the method reads each `.deb` | `apt update` downloads the whole channel |
| a second output for each `.deb`'s stanza | halves the limit of 379 binaries for a source |
| **`out` has all stanzas, and each binary's output has its own too** | a source with a disputed `.deb` costs the download of its accepted ones |

The names come from a mirror's listing, which is not signed. A mirror could omit a security update from it, so the method
rebuilds the release's trie from the verified packages and compares the root.

## Results

- zlib's seven `.deb` files are bit-identical to the archive's, from `hearth build` and from a network of three operators.
- Fifteen random sources under 300 kB, with at most 90 binaries besides the base, all built sealed. Seven of the 14 that were
  compared equal the archive's files. The others show newer packaging tools, or other machine code.
- A cached root was ready 1 to 2 s after the build started. Twelve new layers took 3 to 32 s, with a median of 10 s. The three
  nearest to the archive's median size, of 55 to 76 binaries, took 20 to 31 s. Each layer is a full copy of the base.
- A changelog patch to zlib was rebuilt with its dependent pigz in 80 s, and `apt upgrade` fetched 88.8 kB.
- man-db failed on the sandbox's limit of 512 directory levels at that time: gnulib's test of `getcwd` nests more.
- apt 2.6.1 and 3.0.4 both work with the method.
