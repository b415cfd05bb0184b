# A builder's cache changed accepted bytes

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Two recipes' first layers had equal bytes and other times. Builders reused the second layer of one for the other, so the network accepted a gzip header that no empty cache gives.

**Cause.** The key hashed the archives of the lower layers, which hold no times, although version 4 shows times to the script.

**Fix.** The key also has the digest of each lower layer's times, which its manifest already stored. Layers with equal bytes and times are still shared. Modes, hard links and holes are normalized, so nothing else
distinguishes two layers. It applies to every version, and builders compose each cached layer above the first once more.

**Tests.** The script.
