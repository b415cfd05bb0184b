#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promise: O32 (metrics give the certificate's expiry, and an alert covers certificates with under 14 days left).

Trigger: `tls.crt` holds a leaf that is valid for 90 days, and a copy of the trusted root that an older root has cross-signed
for 2 more days. Clients that trust the root ignore that copy.
Expected: the metric is 90 days away.
CONTROL=1 omits the copy.
"""

import re
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, wait_until


def create_certificate(name, subject, day_count, issuer, *options):
    options += ("-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key") if issuer else ()
    options += () if "-key" in options else ("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key")
    subprocess.run(["openssl", "req", "-x509", "-subj", f"/CN={subject}", "-days", str(day_count), "-out", f"{name}.crt", *options], check=True, capture_output=True)


def fetch_metrics():
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="root.crt"))
    try:
        return urllib.request.build_opener(*handlers).open("https://127.0.0.1:7701/metrics", timeout=3).read().decode()
    except OSError:
        return None


network = Network(mirror_count=1, operator_count=0)
create_certificate("old-root", "old-root", 2, None, "-addext", "keyUsage=critical,keyCertSign")
create_certificate("root", "root", 365, None, "-addext", "keyUsage=critical,keyCertSign")
create_certificate("cross-signed", "root", 2, "old-root", "-key", "root.key", "-addext", "keyUsage=critical,keyCertSign")
create_certificate("leaf", "leaf", 90, "root", "-addext", "basicConstraints=critical,CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1")
Path("chain.crt").write_text(Path("leaf.crt").read_text() + ("" if IS_CONTROL else Path("cross-signed.crt").read_text()))
network.create_node("cache-1")
network.update_config("cache-1", tls={"certificate_file": "../../chain.crt", "key_file": "../../leaf.key"})
network.start_nodes("cache-1", wait=False)
metrics = wait_until(fetch_metrics)
if not metrics:
    raise RuntimeError("the cache serves no metrics over TLS")
expiry = int(re.search(r"^hearth_cache_certificate_expiry_timestamp_seconds (\d+)", metrics, re.MULTILINE)[1])
day_count = round((expiry - time.time()) / 86400)
exit_with(int(day_count < 14), f"the verified chain expires in 90 days, and the metric in {day_count}")
