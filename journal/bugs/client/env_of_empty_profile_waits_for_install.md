# `hearth env` of an empty profile waited for an install

**Found by.** An independent model-run check of the client.

**Symptom.** A login blocked while another terminal asked `Build locally?`.

**Cause.** An empty profile has no view, so each call counted as the first and took the store's lock.

**Fix.** An exported profile without a generation needs no lock.

**Test.** The script of this name.
