#!/usr/bin/env python3
# Promises M7, M6 and U9: an evicted output returns on request. docs/blobs.md#routes: only a blob is cacheable, "and every
# other response is no-store".
# Trigger: the mirrors' charter URLs are nginx proxies with `proxy_cache_valid 200 1h`, which obey Cache-Control.
# Expected: an evicted output of an old release installs.
# Got: /v1/lost-outputs, /v1/missing-blobs, /v1/availability and /health have no Cache-Control. The scheduler and the builders
# read the cached empty lists, so no evicted or lost output is restored.
# CONTROL=1 leaves `proxy_cache_valid` out, so that only blobs are cached.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    mirrors, directory = network.list_nodes("mirror"), f"{network.work_directory}/nginx"
    os.mkdir(directory)
    servers = "".join(f"server {{ listen 127.0.0.1:{9400 + index}; location / {{ proxy_pass {network.urls[name]}; }} }}"
                      for index, name in enumerate(mirrors))
    temporary_paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    open(f"{directory}/nginx.conf", "w").write(
        f"daemon off; master_process off; user root; pid {directory}/pid; events {{}} http {{ access_log off; {temporary_paths}"
        f"proxy_cache_path {directory}/cache keys_zone=mirror:1m; proxy_cache mirror;"
        f"{'' if IS_CONTROL else 'proxy_cache_valid 200 1h;'} {servers} }}")
    network.start_process("proxy", ["nginx", "-p", directory, "-e", f"{directory}/error.log", "-c", f"{directory}/nginx.conf"])
    urls = [f"http://127.0.0.1:{9400 + index}" for index in range(3)]
    require(wait_until(lambda: send_request(urls[0] + "/health")[0] == 200, 10), "nginx did not start")
    network.amend_mirror_urls(urls)
    for name, url in zip(mirrors, urls):
        network.restart_nodes([name], url=url, max_bound_bytes=3_000_000)
    network.restart_nodes(network.list_nodes("builder"))
    network.wait_for_health(mirrors)
    network.publish_release(format_synthetic_package("library", "1", 2_000_000))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    network.publish_release(format_synthetic_package("library", "2", 2_000_000))
    require(wait_until(lambda: not network.list_holders(blob_id), 20), "version 1 was not evicted")
    # The proxies have dropped the old blob too. Each builder has read each mirror's list.
    for path in glob.glob(f"{directory}/cache/*"):
        if os.path.getsize(path) > 1_000_000:
            os.remove(path)
    time.sleep(10)
    result = network.install_in_new_home("library", "--release", 2, timeout_seconds=60)
    return result.returncode == 0, f"install of the evicted output: exit status {result.returncode}: {get_last_line(result)}"


run_case(check_case)
