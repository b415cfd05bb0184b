# Checking the imports of an output

A Python or Perl package whose module came from a build dependency passed its own tests, was accepted, and failed once installed. The check of runtime needs saw only
ELF files, links and paths. A failure is signed, so a false one stops a correct package.

| Option | Result |
|---|---|
| Every import in every file | Rejected by argument: libraries ship plugins and tests that import their build dependencies, such as `pytest` |
| Run the output in its runtime closure | Rejected by argument: nothing says which command to run, and a library has none |
| Unconditional imports, reachable from programs and main modules | Chosen, in sandbox version 4 |

A module fails the build only if a build-only input has it, and neither the output, a runtime dependency, the root nor an interpreter's package does. So an unknown module is never an error.

**Measured.** 36 packages from PyPI (18), Debian's Perl modules (10) and npm (8) were each built twice, with all of them and their dependencies as one build dependency. With their declared
dependencies at run time, all 36 passed. Without, 17 failed. The other 19 were not run without their dependencies; most of them declare none.

The first version failed fontTools, whose `__init__.py` imports its own package while another copy is a build dependency. It also missed Express, whose `index.js` assigns to `module.exports`.

**Not covered.** An import in a function or a condition, a computed name, and a path in a data file. Whether a program reaches those is undecidable, and correct packages contain all three.

An independent model-run review found more false failures, all fixed: a Perl `require` whose condition is on another line, `use base` of an inline package, newer built-in modules of Node.js,
installed tests, `setup.py`, and a program that extends its own search path.
