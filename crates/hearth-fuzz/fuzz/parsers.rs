//! Runs the target that `$HEARTH_FUZZ_TARGET` names under libFuzzer.

#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<&hearth_fuzz::Target> = LazyLock::new(|| {
    let name = std::env::var("HEARTH_FUZZ_TARGET").unwrap_or_default();
    hearth_fuzz::find_target(&name).expect("HEARTH_FUZZ_TARGET names a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| (TARGET.check_input)(input));
