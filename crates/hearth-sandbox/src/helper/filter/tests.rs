//! Compares docs/system-calls.md with the filter and the stub.

use std::collections::{BTreeMap, BTreeSet};
use std::process::{Command, Stdio};

use super::*;
use crate::helper::seal::stub::{CallClass, classify_call};

const TABLE: &str = include_str!("../../../../../docs/system-calls.md");

/// Returns the number of each call that the kernel's headers name.
fn list_system_calls() -> BTreeMap<String, u32> {
    let output = Command::new("cc")
        .args(["-dM", "-E", "-include", "asm/unistd.h", "-"])
        .stdin(Stdio::null())
        .output()
        .unwrap();
    let parse_line = |line: &str| {
        let (name, number) = line.strip_prefix("#define __NR_")?.split_once(' ')?;
        Some((name.to_owned(), number.parse().ok()?))
    };
    let text = String::from_utf8(output.stdout).unwrap();
    text.lines().filter_map(parse_line).collect()
}

/// Returns the actions that `filter` can take for the call `number`, over all arguments.
fn list_actions(filter: &[sock_filter], number: u32) -> BTreeSet<u32> {
    let mut actions = BTreeSet::new();
    // Each state is an instruction's index, and the accumulator if no argument has determined it.
    let mut states = BTreeSet::from([(0, None)]);
    while let Some((index, accumulator)) = states.pop_first() {
        let sock_filter { code, jt, jf, k } = filter[index];
        let code = u32::from(code);
        match (code & 7, k) {
            (BPF_RET, _) => actions.extend([k]),
            (BPF_LD, NUMBER) => states.extend([(index + 1, Some(number))]),
            (BPF_LD, ARCHITECTURE) => states.extend([(index + 1, Some(AUDIT_ARCH_X86_64))]),
            (BPF_JMP, _) => {
                let result = accumulator.map(|value| match code & 0xf0 {
                    BPF_JEQ => value == k,
                    BPF_JGE => value >= k,
                    test => panic!("the test {test:#x} is applied to the call's number"),
                });
                for (branch, offset) in [(true, jt), (false, jf)] {
                    if result != Some(!branch) {
                        states.insert((index + 1 + usize::from(offset), accumulator));
                    }
                }
            }
            _ => states.extend([(index + 1, None)]),
        }
    }
    actions
}

fn describe_handling(actions: &BTreeSet<u32>) -> &'static str {
    match Vec::from_iter(actions.iter().copied())[..] {
        _ if actions.contains(&TRACE) => "supervised",
        [ALLOW] => "runs",
        _ if actions.contains(&ALLOW) => "restricted",
        [action] if action == fail_with(0) => "ignored",
        _ => "refused",
    }
}

#[test]
fn table_describes_every_system_call() {
    let profile = SandboxProfile::default();
    let filter = compile_filter(&profile);
    let calls = list_system_calls();
    assert!(calls.len() > 330, "the headers name {} calls", calls.len());
    for (name, number) in calls {
        let handling = describe_handling(&list_actions(&filter, number));
        if number >= FIRST_UNKNOWN_CALL {
            assert_eq!(handling, "refused", "{name}");
            continue;
        }
        let rows = TABLE.lines().filter(|line| line.starts_with("| `"));
        let rows = rows.map(|line| Vec::from_iter(line.split('|').map(str::trim)));
        let rows = Vec::from_iter(rows.filter(|cells| cells[1].contains(&format!("`{name}`"))));
        let [cells] = &rows[..] else {
            panic!("the table has {} rows for {name}", rows.len());
        };
        assert_eq!(cells[2], handling, "the handling of {name}");
        let class = classify_call(number.into(), profile.get_features());
        let advances_clock = name.contains("utime")
            || matches!(
                class,
                Some(CallClass::Open | CallClass::OpenAt | CallClass::Write | CallClass::Replace)
            );
        assert_eq!(
            cells[3] == "yes",
            advances_clock,
            "the file times of {name}"
        );
    }
}
