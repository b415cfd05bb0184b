# An empty `HEARTH_HOME` broke every launcher

**Found by.** An independent model-run check of the client.

**Symptom.** Launchers exited with a usage error.

**Cause.** The parser validated the variable, although a launcher does not use it.

**Fix.** A launcher does not read it. Other commands still refuse the empty value, which may be a typing error.

**Test.** The script of this name.
