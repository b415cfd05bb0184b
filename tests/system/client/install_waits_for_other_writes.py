#!/usr/bin/env python3
# Promise: none by id; a hang. An install's flush (C4) must not wait for the writes of other programs.
# Trigger: another program has 120 MB of dirty data on the client's disk, which writes 4 MB/s (ext4 on a loop device on a
#   rate-limited FUSE file). The package has one small file and one symlink. CONTROL=1 leaves out the symlink.
# Expected: the install takes at most 12 s, as it does without the symlink.
# Got: it waits in syncfs for all of the other program's data, about 30 s.
import ctypes, multiprocessing, struct, time
from overload_cluster import *

IMAGE_BYTES, DIRTY_MEGABYTES = 512 << 20, get_setting("DIRTY_MEGABYTES", 120)
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 16, 18, 20, 25, 26, 36, 42


def serve_image(device, image, seconds_per_byte):
    """Serves `image` as the root of a FUSE mount, until it is unmounted."""
    while True:
        try:
            request = os.read(device, 2 << 20)
        except OSError:
            return
        _, opcode, request_id = struct.unpack_from("<IIQ", request)
        error, response = 0, b""
        if opcode == INIT:
            response = struct.pack("<IIIIHHII", 7, 31, 0, 1 << 5, 16, 12, 128 << 10, 1).ljust(64, b"\0")
        elif opcode == GETATTR:
            response = struct.pack("<QII6Q10I", 3600, 0, 0, 1, IMAGE_BYTES, IMAGE_BYTES // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
        elif opcode == OPEN:
            response = struct.pack("<QII", 0, 0, 0)
        elif opcode in (READ, WRITE):
            _, offset, size = struct.unpack_from("<QQI", request, 40)
            if opcode == READ:
                response = os.pread(image, size, offset)
            else:
                os.pwrite(image, request[80:80 + size], offset)
                response = struct.pack("<II", size, 0)
                time.sleep(size * seconds_per_byte.value)
        elif opcode in (FORGET, INTERRUPT, BATCH_FORGET):
            continue
        elif opcode not in (RELEASE, FSYNC, FLUSH):
            error = -38
        os.write(device, struct.pack("<IiQ", 16 + len(response), error, request_id) + response)


def check_install(cluster):
    source = cluster.directory / "collection/sources/tool"
    source.mkdir(parents=True)
    (source / "file").write_text("content")
    if not IS_CONTROL:
        (source / "link").symlink_to("file")
    text = '[[package]]\nname = "tool"\nversion = "1"\nimport = { path = "sources/tool" }\n' + format_synthetic_package("first", 1)
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 60))
    image_file, slow_file, disk = cluster.directory / "image", cluster.directory / "slow", cluster.directory / "homes/disk"
    image = os.open(image_file, os.O_RDWR | os.O_CREAT)
    os.ftruncate(image, IMAGE_BYTES)
    subprocess.check_call(["mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0", "-O", os.environ.get("EXT4_FEATURES", "has_journal"), image_file])
    slow_file.touch()
    disk.mkdir()
    device, seconds_per_byte = os.open("/dev/fuse", os.O_RDWR), multiprocessing.RawValue("d", 0)
    if ctypes.CDLL(None).mount(b"slow", bytes(slow_file), b"fuse", 0, f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()):
        raise SetupError("cannot mount a FUSE file")
    multiprocessing.Process(target=serve_image, args=(device, image, seconds_per_byte), daemon=True).start()
    os.close(device)
    subprocess.check_call(["mount", "-t", "ext4", "-o", "loop", slow_file, disk], timeout=30)
    try:
        cluster.require_success("init", "--trust-file", cluster.trust_file, home="disk/home")
        cluster.require_success("install", "first", home="disk/home")
        subprocess.check_call(["sync", "-f", disk])
        seconds_per_byte.value = 1 / 4e6
        (disk / "other_program.data").write_bytes(b"x" * (DIRTY_MEGABYTES * 10**6))
        start = time.monotonic()
        cluster.require_success("install", "tool", home="disk/home", timeout=240)
        seconds = time.monotonic() - start
    finally:
        seconds_per_byte.value = 0
        subprocess.call(["umount", disk])
        subprocess.call(["umount", "-l", slow_file])
    return seconds <= 12, f"the install of 7 bytes took {seconds:.1f} s beside {DIRTY_MEGABYTES} MB of another program's dirty data"


run_case(check_install, operator_count=3, scheduler_count=1, mirror_count=3)
