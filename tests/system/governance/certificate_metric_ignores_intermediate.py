#!/usr/bin/env python3
# CI: required
"""Promise: O32 (metrics give the certificate's expiry, and an alert covers certificates with under 14 days left).

Trigger: `tls.crt` holds a leaf that is valid for 90 days, and its intermediate, which is valid for 2 days. No client accepts the chain afterwards.
Expected: the metric is under 14 days away, so that HearthCertificateExpires fires.
CONTROL=1 swaps the two lifetimes.
"""

import re
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, wait_until


def create_certificate(name, day_count, issuer, *extensions):
    options = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    options += [word for extension in extensions for word in ("-addext", extension)]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}",
                    "-days", str(day_count), "-keyout", f"{name}.key", "-out", f"{name}.crt", *options], check=True, capture_output=True)


def fetch_metrics():
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="root.crt"))
    try:
        return urllib.request.build_opener(*handlers).open("https://127.0.0.1:7701/metrics", timeout=3).read().decode()
    except OSError:
        return None


network = Network(mirror_count=1, operator_count=0)
create_certificate("root", 365, None, "keyUsage=critical,keyCertSign")
create_certificate("intermediate", 90 if IS_CONTROL else 2, "root", "keyUsage=critical,keyCertSign")
create_certificate("leaf", 2 if IS_CONTROL else 90, "intermediate", "basicConstraints=critical,CA:FALSE", "subjectAltName=IP:127.0.0.1")
Path("chain.crt").write_text(Path("leaf.crt").read_text() + Path("intermediate.crt").read_text())
network.create_node("cache-1")
network.update_config("cache-1", tls={"certificate_file": "../../chain.crt", "key_file": "../../leaf.key"})
network.start_nodes("cache-1", wait=False)
metrics = wait_until(fetch_metrics)
if not metrics:
    raise RuntimeError("the cache serves no metrics over TLS")
expiry = int(re.search(r"^hearth_cache_certificate_expiry_timestamp_seconds (\d+)", metrics, re.MULTILINE)[1])
day_count = round((expiry - time.time()) / 86400)
exit_with(int(day_count >= 14), f"the chain expires in 2 days, and the metric in {day_count}")
