# A dependent that keeps its recipe keeps a yanked patch (open)

- **Found by** an independent model-run check of the fixes of retained sources.
- **Symptom.** While the archive has a new source of a program but no binary, apt installs the build that embeds its library's yanked patch.
- **Cause.** Fallbacks apply only to sources whose root is resolved again. A retained source keeps or freezes its inputs.
- **Fix.** None was tried, for lack of time. Yanking the dependent too stops apt from installing it.
- **Test.** The script, which is expected to fail.
