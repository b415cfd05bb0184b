# A patch never reached a library with an i386 instance

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** `apt update` warned, and the amd64 library stayed unpatched.
- **Cause.** dpkg requires one version for all instances, so the method withheld the library.
- **Fix.** The archive's i386 file of the same source version is offered under the channel's version, with its versions of the siblings. Its
  shared files are replaced by those of the amd64 file, because dpkg refuses a differing changelog or header in the middle of an upgrade.
- **Cost.** The i386 code is unpatched under a patched version; `Source` keeps the true one. The amd64 file is fetched twice, and the i386
  data is recompressed. `dpkg --verify` reports the replaced files for i386. `apt update` runs `apt-cache` twice more on such machines.
- **Tests.** The script, and `debian/i386_instance_shares_patched_file.sh`.
