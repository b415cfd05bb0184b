"""What every Python script shares: waits, HTTP requests, set-up errors and the verdict."""

import os
import re
import shutil
import struct
import subprocess
import sys
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL", "") not in ("", "0")
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def require(condition, message):
    """Returns `condition`, which the set-up needs to be true."""
    if not condition:
        raise SetupError(message)
    return condition


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of `predicate`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() <= deadline:
        time.sleep(interval_seconds)
    return result


def send_request(url, body=None, headers=None, timeout_seconds=5):
    """Returns the HTTP status and the response body. The status is 0 after a transport error."""
    try:
        with OPENER.open(urllib.request.Request(url, body, headers or {}), timeout=timeout_seconds) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except Exception as error:
        return 0, str(error).encode()


def encode_string(text):
    return struct.pack("<I", len(text.encode())) + text.encode()


def format_output(result):
    return " ".join((result.stdout + result.stderr).split())[:500]


def copy_root_programs(collection_directory, programs):
    """Copies the host's `programs`, with their shared libraries, to sources/root of `collection_directory`."""
    directory = Path(collection_directory, "sources/root")
    (directory / "bin").mkdir(parents=True, exist_ok=True)
    for path in map(shutil.which, programs):
        shutil.copy(path, directory / "bin")
        for library in re.findall(r"\s/(\S+)", subprocess.run(["ldd", path], capture_output=True, text=True).stdout):
            (directory / library).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy("/" + library, directory / library)


def write_root_package(collection_directory, programs=("sh", "sleep", "mkdir", "head", "cat")):
    """Writes the package `root`: the host's `programs` with their shared libraries."""
    copy_root_programs(collection_directory, programs)
    Path(collection_directory, "root.toml").write_text('[[package]]\nname = "root"\nversion = "1"\nimport = { path = "sources/root" }\n')


def print_node_logs(paths):
    for path in sorted(paths):
        print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-40:], sep="\n")


def exit_with_verdict(check_promise, work_directory, clean_up):
    """check_promise() returns whether the promise held, and a one-line observation.

    Unless it held, this prints the logs of the nodes below `work_directory`, before clean_up() deletes them.
    """
    sys.stdout.reconfigure(line_buffering=True)
    error_report = ""
    try:
        try:
            has_held, observation = check_promise()
            exit_status, last_line = (0, f"PASS: {observation}") if has_held else (1, f"FAIL: {observation}")
        except Exception as error:
            error_report = traceback.format_exc()
            exit_status, last_line = 2, f"SET-UP ERROR: {error}"
        if exit_status:
            print_node_logs(path for pattern in ("*/*/node.log", "*/*/*/node.log") for path in Path(work_directory).glob(pattern))
    finally:
        clean_up()
    print(error_report + " ".join(last_line.split()))
    sys.exit(exit_status)
