# Proving that the disk has a tree

A tree may enter the store only once its bytes are on the disk. Three independent finds showed that a successful flush does not prove it.

| Flush | Misses |
|---|---|
| `syncfs` on a descriptor that was opened before the writes | everything on overlayfs and FUSE |
| `fsync` of a reopened file | an error whose inode the kernel has evicted |
| either | an error that a network file system reported at `close` |

## Options

1. **`fsync` on each writing descriptor.** It misses nothing, but gives up `syncfs` for large installs on every file system, and needs a flusher in the download, the copy and the union. Not built.
2. **Keep the descriptors open until the flush.** A closure has more files than the limit of descriptors. Not built.
3. **Hash after the `fsync`.** While the inode is cached, the `fsync` reports the error. Once it is evicted, so are its pages, and the hash reads the disk. One of the two always sees the failure.

The third is built, in the one function that flushes trees. `syncfs` alone remains the proof on ext4, XFS, btrfs and tmpfs, so a large cold install there does the same work as before.
On any other file system, `syncfs` still comes first for the symlinks, and then each file gets its `fsync`. Directories get none there, because an overlay can lie on btrfs,
whose [log replay fails after that](bugs/client/power_loss_without_symlinks_breaks_btrfs.md). A union has no hash, so a file that it must copy is flushed through the descriptor that wrote it.

An install still waits for other programs' writes wherever it needs `syncfs`, because [no other call writes a symlink](bugs/client/install_waits_for_other_writes.md).

## Cost

Cold installs of one package, in milliseconds, alternating with a58d3112 on a machine with a load of about 50. The disk is ext4 without a journal, so it takes `syncfs` in both.
The path with an `fsync` for each file on a journaled disk, and the comparison with Nix, have not been timed.

| Home | Package | a58d3112 | With the proof |
|---|---|---|---|
| ext4 | 20 files of 5 kB | 35, 41, 40 | 34, 59, 46 |
| | 20 of 10 MB | 302, 253, 339 | 243, 292, 325 |
| | 10,240 of 4 kB | 763, 1,235, 691 | 643, 702, 691 |
| overlayfs on it | 20 of 5 kB | 131, 146, 128 | 139, 111, 131 |
| | 20 of 10 MB | 619, 474, 504 | 716, 530, 412 |
| | 10,240 of 4 kB | 866, 1,722, 1,619 | 1,544, 2,515, 2,024 |
