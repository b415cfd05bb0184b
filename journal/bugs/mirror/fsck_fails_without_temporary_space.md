# fsck reported a full TMPDIR as damage

An independent model-run test of the mirrors saw `fsck mirror` exit 3 on an intact mirror. Any error in copying `blobs.redb` counted as a problem
of the mirror. A full or absent temporary directory is now an error of the command. The check still needs space for the copy.

Test: `tests/system/mirror/fsck_fails_without_temporary_space.py`.
