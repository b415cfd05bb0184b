# Shared build logic in recipes

## Problem

Each example recipe repeated the commands of its build system: 15 lines for GNU Hello, of which 5 were its own.

## Options

| Option | Result |
|---|---|
| Build systems inside `hearth` | a new binary would change action ids, and two maintainers would publish different releases from one tree |
| A package of shell functions that recipes depend on | works without new code, but a mistyped parameter is silently ignored, and it cannot supply a root or dependencies |
| **Templates in the collection, copied into each recipe at load** | chosen. GNU Hello takes 7 lines. The formats and the builders are unchanged, and an unknown argument is an error at its line |

Arguments become shell variables before the script, and are not exported, so `make` does not see them.
The cost is one copy of the script in each recipe on the log, 200 to 600 bytes for the example templates.
