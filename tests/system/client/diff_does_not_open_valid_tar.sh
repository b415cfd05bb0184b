#!/bin/bash
# CI: required
# A6, docs/auditing.md (`diff` looks inside tar files).
# Trigger: the member `stamp` differs in tar files that have a pax value with a newline, or other data after the end marker.
# Expected: `hearth diff` shows `stamp` in each. Seen: only byte ranges. CONTROL=1 omits the newline and the data.
# Cause: `add_tar` in crates/hearth-blob/src/diff/archive.rs discards all members after an error in a pax record or after the end marker.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package cp od
python3 - "$COLLECTION/sources/variants" "${CONTROL:-}" <<'END' || fail_setup "cannot write the archives"
import io, pathlib, sys, tarfile

def create_tar(index, pax_headers):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tarfile.PAX_FORMAT) as archive:
        header = tarfile.TarInfo("stamp")
        header.size, header.pax_headers = 4, pax_headers
        archive.addfile(header, io.BytesIO(b"%03d\n" % index))
    return buffer.getvalue()

separator, trailer = (",", b"") if sys.argv[2] else ("\n", b"signature")
for index in range(256):
    directory = pathlib.Path(sys.argv[1], str(index))
    directory.mkdir(parents=True)
    (directory / "acl.tar").write_bytes(create_tar(index, {"SCHILY.acl.access": separator.join(["user::rw-", "group::r--", "other::r--"])}))
    (directory / "trailer.tar").write_bytes(create_tar(index, {}) + trailer)
END
write_recipe package 'skip_serial = true' $'profile = "isolated"\nsources.variants.path = "sources/variants"' <<'END'
cp -r /src/variants/$(($(od -An -N1 -tu1 /dev/urandom)))/. $out
END
start_network
publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
for _ in $(seq 20); do hearth -q diff package >"$WORK/diff" 2>&1 && grep -q '^+++' "$WORK/diff" && break; sleep 1; done
grep -q '^+++' "$WORK/diff" || fail_setup "diff: $(tail -2 "$WORK/diff")"
cat "$WORK/diff"
report_comparison "archives whose member is shown" 2 "$(grep -c '^  stamp$' "$WORK/diff")"
