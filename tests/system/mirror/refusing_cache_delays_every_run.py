#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M14 (failed sources come last), B6 and docs/caches.md ("a cache is trusted for nothing").

Trigger: the only listed cache answers every request with 429, and the mirrors take 0.6 s to answer a download.
A release has a chain of four packages, each with a small input.
Expected: the cache is skipped after the first wait, and the release is accepted within 45 s.
Seen: each run that needs a download waits 24 s, because a cache is a suspect only if the mirror delivers within 0.5 s.
CONTROL=1 has a cache that answers 502.
"""

import http.server

from package_devnet import *
from replica_proxy import ProxyHandler

CACHE_PORT = 7490
REQUEST_TIMES = []


class RefusingHandler(http.server.BaseHTTPRequestHandler):
    def refuse_request(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        REQUEST_TIMES.append(time.monotonic())
        self.send_error(502 if IS_CONTROL else 429)

    do_GET = do_POST = refuse_request

    def log_message(self, *arguments):
        pass


def start_slow_proxy(url):
    class Handler(ProxyHandler):
        def do_GET(self):
            time.sleep(0.6)
            self.handle_request()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.routes, server.upstream_address = {}, url.removeprefix("http://")
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check_case(network):
    network.start_network("--operators", 3)
    builders = network.list_nodes("builder")
    urls = [network.urls[name].rstrip("/") for name in network.list_nodes("mirror")]
    overrides = ", ".join(f'"{url}" = "{start_slow_proxy(url)}"' for url in urls)
    for name in builders:
        network.stop_node(name)
        path = Path(network.get_config_path(name))
        path.write_text(f"url_overrides = {{ {overrides} }}\n{path.read_text()}")
        network.start_node(name)
    path = Path(network.get_config_path(builders[0]))
    original_config = path.read_text()
    network.stop_node(builders[0])
    path.write_text(f'{original_config}\n[serve_cache]\nlisten = "127.0.0.1:{CACHE_PORT}"\n')
    network.start_node(builders[0])
    require(wait_until(lambda: "serving a cache" in network.read_node_log(builders[0]), 30), "no scheduler accepted the cache")
    time.sleep(8)
    network.stop_node(builders[0])
    path.write_text(original_config)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", CACHE_PORT), RefusingHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    network.start_node(builders[0])
    recipes = []
    for index in range(4):
        source = Path(network.collection, f"sources/data-{index}")
        source.mkdir(parents=True)
        (source / "file").write_bytes(os.urandom(1000))
        recipes.append(f'[[package]]\nname = "data-{index}"\nversion = "1"\nimport = {{ path = "sources/data-{index}" }}\n')
        dependencies = [f"data-{index}"] + [f"step-{index - 1}"] * (index > 0)
        recipes.append(format_synthetic_package(f"step-{index}", 1, 100, f"build_dependencies = {json.dumps(dependencies)}"))
    start_time = time.monotonic()
    result = network.publish_release("".join(recipes), must_succeed=False, timeout_seconds=75)
    duration = time.monotonic() - start_time
    require(REQUEST_TIMES, f"no builder asked the cache: {get_last_line(result)}")
    return result.returncode == 0 and duration <= 45, (
        f"publish --wait exits {result.returncode} after {duration:.0f} s and {len(REQUEST_TIMES)} requests to the cache")


run_case(check_case)
