# The stored blob format

## Problem

A blob must be one static file that any web server can serve, compressed, and verifiable in ranges against a plain BLAKE3
id. A client has to take part of it from one untrusted source and the rest from another, and a mirror has to notice that its
own copy has rotted without decompressing it for each request.

## Options

| Option | Trouble |
|---|---|
| One zstd stream, as Nix has | No ranges, and nothing is verified before the last byte. Not built. |
| A bao-tree outboard with 16 KiB groups | It authenticates uncompressed offsets, so compression needs a second index, and a frame cannot be checked before all of it has arrived anyway. Not built. |
| Independent zstd frames, each a BLAKE3 subtree, with one chaining value each in the header | Chosen. 40 bytes for each frame, and the header of a 1.5 GB blob is 114 kB. |

The frame size trades compression against the memory of each transfer and the work that a failure loses. For the 1.79 GB
install closure at zstd level 3:

| Frame | 64 KiB | 256 KiB | 512 KiB | 1 MiB | 4 MiB | whole blob |
|---|---|---|---|---|---|---|
| Compressed, MB | 628.7 | 591.2 | 583.6 | 575.0 | 567.6 | 565.9 |
| Over the whole blob | 11.1% | 4.5% | 3.1% | 1.6% | 0.3% | |

We took 512 KiB, since a client keeps about four frames for each of dozens of transfers within 300 MB. The speed of other
sizes was not measured.

## Details

- **No raw frames.** We expected incompressible data to need a flag that skips zstd. It does not: on one core of a loaded
  machine, 1 MiB of random bytes encodes at 3.7 GB/s and decodes, with its hash, at 6.2 GB/s; 4 KiB takes 6 and 2 µs. Without
  the flag, and with the header in a skippable frame, every stored file is valid input for `zstd -d`.
- **A CRC-32 for each frame.** It proves nothing against a forger. It lets a server check what it sends without decompressing,
  and it makes every flipped byte an error, including the bits of a zstd header that do not change the output.
- **Offsets belong to a copy.** Two zstd versions can give different frames for one blob, so the fetcher reads the header of
  each source that it takes a range from. Assuming one layout would save a round trip and let one liar make honest sources
  look corrupt.
- **Our own NAR code.** Frames arrive asynchronously, so the parser has to accept pushed slices and keep no thread. It is
  also the place where unsafe names are refused.
