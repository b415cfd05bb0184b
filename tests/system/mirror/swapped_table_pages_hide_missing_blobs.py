#!/usr/bin/env python3
"""Promises: M6 (a mirror finds deleted blobs and restores them), M5, M8. docs/blobs.md: "a damaged table is replaced".
Trigger: two 4 KiB pages of a stopped mirror's blobs.redb are swapped, as by misdirected writes. Its blob files are then lost.
Expected: the mirror replaces the table and copies every blob from its two healthy peers within 60 s.
Seen: it keeps the table, never restores the blobs of those pages, and answers /health with 200.
Cause: crates/hearth-mirror/src/store/database.rs, `Database::open`, verifies no page. Each row still matches its own checksum,
  so `Reader::read_row` reports the rows of a misplaced page as absent.
CONTROL=1 leaves the pages in place.
"""

import itertools
import signal

from log_devnet import IS_CONTROL, require, run_case, wait_until
from propagation_checks import list_health_statuses

PAGE_BYTES, LEAF_PAGE_TYPE, BLOB_ROW_TAG, MAX_TRIAL_COUNT = 4096, 1, b"b", 25


def list_leaf_pages(table, blob_path):
    """Returns the slice of each page, used or free, that holds the row of `blob_path`."""
    pages = (slice(offset, offset + PAGE_BYTES) for offset in range(0, len(table), PAGE_BYTES))
    return [page for page in pages if table[page.start] == LEAF_PAGE_TYPE and BLOB_ROW_TAG + bytes.fromhex(blob_path.name) in table[page]]


def check_promise(devnet):
    devnet.start_network()
    collection, mirror = devnet.work_directory / "collection", devnet.list_nodes("mirror")[0]
    collection.mkdir()
    recipe = '[[package]]\nname = "package-{}"\nversion = "1"\nsynthetic = {{ cpu_ms = 0, output_bytes = 100 }}\n'
    (collection / "packages.toml").write_text("".join(map(recipe.format, range(200))))
    devnet.run_hearth("publish", collection, "--channel", "stable", "--wait")
    require(wait_until(lambda: len(list(mirror.data_directory.glob("blobs/*/*"))) >= 200, 30), "the mirror lacks outputs after 30 s")
    mirror.stop_process(signal.SIGTERM)
    blob_paths, table_path = sorted(mirror.data_directory.glob("blobs/*/" + "?" * 64)), mirror.data_directory / "blobs.redb"
    original = table_path.read_bytes()
    pairs = list(itertools.product(list_leaf_pages(original, blob_paths[60]), list_leaf_pages(original, blob_paths[140])))
    # A swap of two free pages has no effect, so each pair is a separate trial.
    for first, second in require(pairs[:MAX_TRIAL_COUNT], "no leaf page holds the rows of the blobs"):
        table = bytearray(original)
        if not IS_CONTROL:
            table[first], table[second] = original[second], original[first]
        table_path.write_bytes(table)
        for path in blob_paths:
            path.unlink()
        mirror.start_process()
        if not wait_until(lambda: all(path.exists() for path in blob_paths), 60):
            missing_count = sum(not path.exists() for path in blob_paths)
            return False, f"{missing_count} of {len(blob_paths)} blobs are missing after 60 s; /health is {list_health_statuses(devnet, 'mirror')}"
        mirror.stop_process()
    return True, f"the mirror restored all {len(blob_paths)} blobs in each of {len(pairs[:MAX_TRIAL_COUNT])} trials"


run_case(check_promise)
