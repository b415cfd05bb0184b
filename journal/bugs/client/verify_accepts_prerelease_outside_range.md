# `verify` accepted a prerelease that npm's range excludes

Found by an independent model-run check of `verify`. With the range `^1 >= 1.0.0-a` and an entry of version `1.0.0-b`, it exited 0, and `npm ci` installed unwitnessed code.

**Cause.** Cargo's partial `^1` and `>1.0` match prereleases of their lowest version, and npm's do not. [Reading npm's syntax](verify_refuses_npm_range_syntax.md) extended the error to more spellings.

**Fix.** A prerelease satisfies an alternative only if each comparator is complete or has the operator `<`. A number of 16 digits or a version above 256 bytes, which npm may reject, satisfies nothing.
Of 480,000 random pairs with prereleases, partial versions and spaces, 95 were accepted although npm's `semver` rejects them. Now none is.

**Cost.** A prerelease under a range that mixes a partial `^` or `>` with a prerelease is `not covered`, if another source has an entry of the same name.

**Test.** `ranges_follow_npm`, and tests/system/client/verify_accepts_prerelease_outside_range.py.
