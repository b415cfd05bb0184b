# Containers in sources

**Problem.** Independent checks published a key through eight variants of the documented containers. The search knew each format by one signature at offset 0,
dropped the errors of decoders, and decoded the base64 of each 64 KiB alone. Every gap passed the file.

**Invariant.** A container that the search recognizes is searched completely, or its file is refused.

| Option | Result |
|---|---|
| One more signature for each find | the next variant passes again |
| Refuse every unknown binary file | no source with an image would publish |
| libarchive | a C parser of untrusted input, and no help with base64 or with the policy for errors |
| Decode each level into a temporary file and map it | the simplest code, but a `.tar.xz` would need its unpacked size in `TMPDIR` |
| **Stream the containers at the start, and spool a stream from its first embedded signature** | chosen |

- Each level has its own reader, which keeps its decoder's error. So a truncated outer stream is never mistaken for a damaged inner one. Only the end of input passes.
- The libraries' decoders of several frames consume what follows the last one, and report `bsdtar`'s padding as an error. A loop over single frames leaves those bytes to the search.
- A signature at another offset is often a program's constant, so its errors do not count. A zip member's local header is distinctive enough that they do.
  Local headers also reveal the members that the central directory omits.
- A line of base64 cannot be told from an adjacent word. So the whole run is searched in four alignments, and each block of equal lines as a file of its own.
  Testing every line as the start of a file was rejected on paper: a signature of three bytes would occur by chance in a large run.
- Widths alone do not show where a value starts: a key after a longer word looked like that word's last line. So each segment is a file too:
  lines of at least 60 standard digits with only line breaks and indentation between them, which is all that the previous release decoded. Its errors do not count.
- Headers are searched as text and for base64: all that precedes a tar member's data, and the first 64 KiB of a compressed file.
- Formats without a decoder are refused by signature, or by suffix if they have none.
- ELF files are now decoded too, but only Hearth's keys count. Another key in an ELF file, and any key in an unrecognized encoding, still passes.

**Cost.** CPU seconds of `hearth build` up to its refusal, one run each on a loaded machine.

| Tree | Before | After |
|---|---|---|
| 413 unpacked crates, 326 MB | 2.0 | 1.9 |
| their `.crate` files, 50 MB | 1.5 | 2.0 |
| a JDK, 562 MB | 4.0 | 9.4 |
| shared libraries, 686 MB | 1.3 | 4.4 |

Skipping the bytes that can start no run of base64 lowered the last row from 8.4. The other rows were measured without it.
Segments and headers were added later. In debug builds, one run each, 25 `.crate` files took 7.6 s instead of 7.1, and 0.7 MB of base64 in quoted lines 0.47 s instead of 0.33.
One of the 413 crates is newly refused, for two zstd fixtures that cannot be decoded. Precompressed `.br` files and deliberately corrupt fixtures need `allow.private_keys` too.

**Tests.** crates/hearth-collection/tests/encoded_secrets.rs wraps keys in 240 seeded stacks of real encoders, intact, truncated and damaged. It also requires that each searchable stack passes without a key.

## Rows with any separator

**Problem.** The collector of runs lists the bytes that may separate lines. A key in `b'...'` lines, or after `REM`, passed, and hexadecimal was not decoded at all.

| Option | Result |
|---|---|
| More separators in the collector of runs | a separator with letters looks like data to a collector that sees one byte at a time |
| Join every long word | `echo DATA >>a_long_file_name` puts a word between the lines |
| **Join the long words of one width, and take the first and last line by the text beside them** | chosen, in transcriptions.rs |

- The same module decodes base32, hexadecimal and decimal rows, and escape sequences. Its results are guesses, so a decoder's error refuses nothing.
- It works on a buffer that grows while rows continue, since a first line is known only from later ones. The buffer has 32 MiB at most, so a key at the end of a larger compressed value is missed.
- Still missed: lines of varying width with letters between them, dumps of compressed data with `*` for repeated lines, and keys other than Hearth's in ELF files.

**Cost.** CPU seconds of `hearth build` up to its refusal, three alternating runs on a loaded machine.

| Tree | Before | After |
|---|---|---|
| 486 unpacked crates, 574 MB | 3.0 to 3.1 | 5.1 to 6.0 |
| shared libraries, 210 MB | 0.8 to 1.0 | 1.1 to 1.2 |

The first version ran the pattern for numbers over all text, and took 2.4 times as long as before on the crates. It now runs only on long ranges of such characters.
In those crates, 11 more files are refused. All are in three cryptographic libraries, of which one was not refused before.

## Dumps and base85

**Problem.** A dump was one more kind of row, known by an offset at the start of a line. Any prefix, a wider line or little-endian words hid the key. Base85 was not decoded.

- **Dumps** are now read apart from other rows, so neither can take the other's digits. Lines join if their offsets have one width and increase, which also skips the column of characters.
  The words are decoded in each radix and byte order that their width allows.
- **Base85** has almost every printable character, so source code looks like it. Searching only for the encoded prefix of a Hearth key would be free, but would miss PEM, DER and Git's compressed patches.
  Instead, lines of one width are decoded in three alphabets and five alignments if some of their digits are as varied as random ones.
- Random keys in 48 forms from real encoders showed four more gaps, which are closed: `hexdump -x`, Ascii85's terminator, a last row of fewer than 8 bytes, and `%41` inside a bytes literal.
  The last version missed none of 1,000 keys for each of 3 kinds of key in each form of base85 or literal, nor any of 12 for each other pair.

| Filter for base85 | CPU seconds on the crates, 5.0 before |
|---|---|
| distinct digits, in each alphabet | 10.5 |
| also short runs of one case, tested once for each 64 KiB | 9.3 |
| tested once for each column, before the alphabets | 8.0 |
| **also without the short words into which another alphabet splits a line** | 7.5 |

**Cost.** CPU seconds of `hearth build` up to its refusal, on a loaded machine. The crates had three alternating runs, and the others one. The `/usr` rows lack the last filter.

| Tree | Before | After | Refused files before | After |
|---|---|---|---|---|
| unpacked crates, 592 MB | 4.4 to 5.3 | 6.9 to 8.4 | 82 | 82 |
| `/usr/share`, 833 MB | 14.9 | 19.3 | 22 | 22 |
| `/usr/local`, 201 MB | 3.4 | 5.0 | 0 | 0 |
| `/usr/include`, 129 MB | 1.5 | 2.4 | 0 | 0 |
| shared libraries | 5.8 | 6.3 | 1 | 1 |
| 13 MB of Z85 | 0.1 | 2.6 | 0 | 0 |
