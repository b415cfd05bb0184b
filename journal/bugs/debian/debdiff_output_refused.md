# `import` refused debdiff's output

Found by an independent model-run test of the fixes to publishing and Debian. The error claimed that the patch lacks the content
of a file.

**Cause.** Any text after a `diff` line counted as a translated message of diff, including `only in patch2:`.

**Fix.** Such a line is refused only if it names one of the compared directories, as each of those messages does. English prose
with the word "a" still needs a leading `#` there, which the error says.

**Test.** `annotations_of_debdiff_are_no_omission`.
