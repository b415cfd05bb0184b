//! A pause and a concurrent build void a run whose result they may have changed.

use hearth_sandbox::{Console, HostError};
use rustix::process::{Signal, kill_process};

use crate::signals::list_process_chain;
use crate::{Fixture, create_mount, list_profiles};

#[test]
fn pause_of_init_voids_the_run() {
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        fixture.read_log("kill -CONT 1");
        let pause_init = |_: &[u8]| {
            let init = list_process_chain()[1];
            kill_process(init, Signal::STOP).unwrap();
            kill_process(init, Signal::CONT).unwrap();
        };
        let result = fixture.run_with_console("echo; sleep 20", Console::Stream(&pause_init));
        assert!(matches!(result, Err(HostError::Disturbed(_))), "{result:?}");
    }
}

#[test]
fn lock_on_an_input_voids_the_run_unless_the_build_holds_it() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        let path = fixture.directory.join("input");
        let input = std::fs::File::create(&path).unwrap();
        fixture.sources.push(create_mount("input", &path));
        let script = "flock -n /src/input true || echo locked";
        let log = fixture.read_log(&format!("exec 9< /src/input; flock 9; {script}"));
        assert_eq!(log, "locked\n");
        input.lock_shared().unwrap();
        fixture.read_log("flock -sn /src/input true");
        for script in [script, "flock -w 1 /src/input true"] {
            let result = fixture.run_script(script);
            assert!(matches!(result, Err(HostError::Disturbed(_))), "{result:?}");
        }
    }
}
