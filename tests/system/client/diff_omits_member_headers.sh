#!/bin/bash
# CI: required
# A6, docs/auditing.md ("compares the members' order, modes, owners and times too"). Trigger: the archives of two variants differ
# in the content of the member `stamp`, and in a second member, `other`: its pax time, owner name, zip extended time, or its
# content after a tar's end marker or under a repeated zip name. Expected: `hearth diff` shows both differences.
# Seen: only `stamp`. CONTROL=1 makes `stamp` equal, and each difference shows as a byte range.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package cp od
stamp_step=1; is_control && stamp_step=0
python3 -W ignore - "$COLLECTION/sources/variants" "$stamp_step" <<'END' || fail_setup "cannot write the archives"
import io, pathlib, struct, sys, tarfile, zipfile

def create_tar(*members):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tarfile.PAX_FORMAT) as archive:
        for name, content, attributes in members:
            header = tarfile.TarInfo(name)
            for key, value in {"size": len(content), **attributes}.items():
                setattr(header, key, value)
            archive.addfile(header, io.BytesIO(content))
    return buffer.getvalue()

def create_zip(*members):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content, attributes in members:
            header = zipfile.ZipInfo(name)
            header.extra = attributes.get("extra", b"")
            archive.writestr(header, content)
    return buffer.getvalue()

for index in range(256):
    stamp, content = ("stamp", b"%03d\n" % (index * int(sys.argv[2])), {}), b"%03d" % index
    directory = pathlib.Path(sys.argv[1], str(index))
    directory.mkdir(parents=True)
    for name, archive in {
        "pax-time.tar": create_tar(stamp, ("other", b"", {"pax_headers": {"mtime": f"5.{index:03}"}})),
        "owner-name.tar": create_tar(stamp, ("other", b"", {"uname": f"user{index}"})),
        "concatenated.tar": create_tar(stamp) + create_tar(("other", content, {})),
        "extended-time.zip": create_zip(stamp, ("other", b"", {"extra": b"UT\5\0\1" + struct.pack("<I", 1704067200 + index)})),
        "repeated-name.zip": create_zip(stamp, ("other", content, {}), ("other", b"equal", {})),
    }.items():
        (directory / name).write_bytes(archive)
END
write_recipe package 'skip_serial = true' $'profile = "isolated"\nsources.variants.path = "sources/variants"' <<'END'
cp -r /src/variants/$(($(od -An -N1 -tu1 /dev/urandom)))/. $out
END
start_network
publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
for _ in $(seq 20); do hearth -q diff package >"$WORK/diff" 2>&1 && grep -q '^+++' "$WORK/diff" && break; sleep 1; done
grep -q '^+++' "$WORK/diff" || fail_setup "diff: $(tail -2 "$WORK/diff")"
cat "$WORK/diff"
# Lists each archive for which nothing but the text difference of `stamp` is shown.
incomplete_archives=$(awk '/^[a-z]/ { name = $0; line_counts[name] = 0 } /^ / && !/^  stamp$|^    @@|^    [-+][0-9]+$/ { line_counts[name]++ }
  END { for (name in line_counts) if (!line_counts[name]) print name }' "$WORK/diff" | sort | xargs)
report_comparison "archives with an omitted difference" "" "$incomplete_archives"
