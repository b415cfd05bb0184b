"""Times the HTTP endpoints of a devnet's nodes and of the dashboard.

Requests that need a signature are left to their callers. `publish` times /v1/append and uploads to
the log, and `logs` times /run-logs. `hearth-bench run` and `log` load uploads to mirrors, /v1/poll,
/v1/link, /v1/estimates and /v1/peer.
"""

import json
import platform
import re
import struct
from typing import Any

from timer import find_node, send_request, time_request

CHANNEL = "staging"
MAX_QUERY_LENGTH = 4096
MAX_BATCH_LENGTH = 96
# Starts the body of an evidence request.
FORMAT_VERSION = b"\1"


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def encode_ids(ids: list[str]) -> bytes:
    return struct.pack("<I", len(ids)) + bytes.fromhex("".join(ids))


def encode_release_selector() -> bytes:
    """Encodes the start of a request about the latest release, for this host's platform."""
    return FORMAT_VERSION + encode_string(CHANNEL) + b"\0" + encode_string(f"{platform.machine()}-linux")


def encode_bundle_request(package: str, detail: int) -> bytes:
    """Encodes the `BundleRequest` of a new client that accepts the network's target policy."""
    packages = struct.pack("<I", 1) + encode_string(package)
    return encode_release_selector() + packages + struct.pack("<QQBIBI", 0, 0, 0, 0, detail, 0)


def time_gets(role: str, url: str, paths: list[str]) -> None:
    for path in paths:
        time_request(role, "GET", url, path)


def time_log(closure: list[dict[str, Any]]) -> None:
    url = find_node("log")["url"]
    size = json.loads(send_request("GET", f"{url}/v1/status").output)["log_size"]
    paths = ["/health", "/metrics", "/checkpoint", "/v1/status", "/v1/state", "/v1/known-amendments", "/v1/members"]
    paths += ["/v1/entries?start=0", f"/v1/entries?start={size // 2}", "/tile/0/000"]
    time_gets("log", url, [*paths, "/tile/entries/000", f"/v1/actions/{closure[-1]['action']}"])
    actions = encode_ids([package["action"] for package in closure[:MAX_QUERY_LENGTH]])
    time_request("log", "POST", url, "/v1/records", actions)
    time_request("log", "POST", url, "/v1/has-objects", actions)


def time_scheduler(package: str) -> None:
    paths = ["/health", "/metrics", "/v1/status", f"/v1/releases/{CHANNEL}"]
    paths += ["/v1/machines", "/v1/capacities", "/v1/builder-versions"]
    time_gets("scheduler", find_node("scheduler")["url"], [*paths, f"/v1/releases/{CHANNEL}?package={package}"])


def time_mirror(package: str, closure: list[dict[str, Any]]) -> None:
    url = find_node("mirror")["url"]
    outputs = [package["output"] for package in closure]
    blob_path = f"/blobs/{outputs[0]['id'][:2]}/{outputs[0]['id']}"
    batch = ",".join(f"{output['id']}.{output['size']}" for output in outputs[:MAX_BATCH_LENGTH])
    paths = ["/health", "/metrics", "/v1/lost-outputs", "/v1/peers", "/v1/evidence-size", "/evidence/head"]
    paths += [f"/v1/{report}/{CHANNEL}/1?min_size=0" for report in ("availability", "disputes")]
    time_gets("mirror", url, [*paths, blob_path, f"/v1/blobs?{batch}"])
    time_request("mirror", "HEAD", url, blob_path)
    time_request("mirror", "POST", url, "/v1/has-blobs", encode_ids([output["id"] for output in outputs]))
    time_request("mirror", "POST", url, "/v1/peers", struct.pack("<H", int(url.rsplit(":", 1)[1])))
    for text in ("", package):
        body = encode_release_selector() + encode_string(text)
        time_request("mirror", "POST", url, "/v1/search", body)
    for detail, name in enumerate(("minimal", "roots", "graph")):
        time_request(f"mirror, {name}:", "POST", url, "/v1/bundle", encode_bundle_request(package, detail))


def find_link(url: str, path: str, pattern: str) -> str:
    page = send_request("GET", url + path).output.decode()
    return str(re.findall(f'href="([^"]*{pattern}[^"]*)"', page)[0])


def time_dashboard(url: str, package: str) -> None:
    channel_path = f"/channels/{CHANNEL}"
    disputed_path, failed_path = f"{channel_path}/packages/disputed", f"{channel_path}/packages/failed"
    paths = ["/", "/style.css", "/operators", "/cluster", channel_path, f"{channel_path}?name={package[:-1]}"]
    paths += [f"{channel_path}/disputes", f"{channel_path}/packages/{package}", disputed_path]
    paths += ["/trends", f"/search?name={package[:-1]}", f"{disputed_path}/history", find_link(url, "/operators", "/operators/")]
    paths += [f"{channel_path}/{page}" for page in ("failures", "releases", "releases/1")]
    paths += [f"{channel_path}/{page}?packages={package}" for page in ("watch", "feed")]
    paths += [find_link(url, disputed_path, pattern) for pattern in ("/actions/", "/diff/")]
    time_gets("dashboard", url, [*paths, find_link(url, failed_path, "/logs/")])
