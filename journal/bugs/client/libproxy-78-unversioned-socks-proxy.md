# `ALL_PROXY=socks://` broke every command with an HTTP client

**Found by.** An independent model-run test of other projects' bug reports.

**Symptom.** Even an offline `sync` exited 1.

**Cause.** reqwest rejects the scheme without a version, which GNOME exports.

**Fix.** It means `socks5h`. Ignoring the variable was rejected, because requests would bypass the proxy.

**Cost.** A SOCKS4 proxy must be named with its version.

**Test.** `sends_requests_through_a_socks_proxy` in crates/hearth-io/tests/proxy.rs, and the script.
