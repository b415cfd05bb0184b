# An image's entrypoint came from another output

**Found by.** A model-run replay of other projects' bug reports.

**Symptom.** The image of `tool tool:dev` started `tool-config`.

**Cause.** Only the `bin` of the first output in name order was listed.

**Fix.** All outputs are listed, without their data files.

**Test.** The script of this name.
