# A slow `Proxy-Auto-Detect` program failed `apt update`

- **Found by** a model-run check of the fix for apt's proxies.
- **Symptom.** A program that took 8 s made the method's requests time out.
- **Cause.** It ran inside a request, and again for each new connection pool.
- **Fix.** The method and the hook run it for all known sources and replicas at once, before the first request, and keep the results.
- **Cost.** It runs for hosts that may not be asked. For a host that a later amendment adds, it still runs once inside a request.
- **Test.** `apt_proxy_is_ignored.sh`, whose program now takes 8 s.
