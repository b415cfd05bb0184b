# The apt method read a directory source as root

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** It warned, and parsed untrusted files as root.
- **Cause.** It copied apt's fallback for `file:` sources that the sandbox user cannot read.
- **Fix.** It always drops its privileges.
- **Cost.** `apt update` fails, with a warning that names the directory, until that is readable or `APT::Sandbox::User` is root.
- **Test.** The script.
