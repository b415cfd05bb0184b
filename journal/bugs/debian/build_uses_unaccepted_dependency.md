# `build` used its own output of an accepted dependency

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** It printed an id that the network does not accept.
- **Cause.** The local store had precedence over the network.
- **Fix.** The accepted output has precedence.
- **Cost.** A build with cached dependencies asks the network too, for 3 s if the log is silent. `--no-fetch` avoids that.
- **Test.** The script (required in CI).
