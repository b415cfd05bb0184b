# Suites with one codename blocked every later import

Found by an independent model-run check of the importers, as a regression. With `main` and a newer `main-updates` of the codename `main`, the second import failed with "the InRelease of main is older".

**Cause.** A suite raised the date under both its `Suite` and its `Codename`, so it raised that of another suite.

**Fix.** Dates are kept by the pair of both fields, which covers a change of the requested name, and by the requested name, which covers a release of Debian that changes the pair. No cost.

**Test.** The script, and `suites_with_one_codename_have_separate_dates`.
