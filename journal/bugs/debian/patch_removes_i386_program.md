# A patch's version removed an i386 program

- **Found by** an independent model-run test of the apt method.
- **Cause.** Installed binaries of another architecture were ignored unless they were `Multi-Arch: same`.
- **Fix.** `list_breaking_builds` holds back a patch whose own version breaks a relation of such an installed binary.
- **Cost.** The patch does not reach that machine until the dependent is rebuilt or removed. `apt update` names it.
- **Test.** The script (required in CI).
