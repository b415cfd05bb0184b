//! Root layers with an unpack script.

use hearth_core::join_root_script;

use super::*;

const BASE_SCRIPT: &str =
    "mkdir -p /opt/directory; echo base > /opt/file; ln -s directory /opt/link";
/// Each input is a script that writes its tree.
const UNPACK_SCRIPT: &str = "cd $out; for path in /pkg/*/unpack; do . $path; done";

fn add_input(fixture: &mut Fixture, name: &str, script: &str) {
    let script = format!("cat > $out/unpack <<'END'\n{script}\nEND");
    fixture.bind_outputs(&create_command(name, &[], &script), &[]);
}

fn create_unpacking_command(inputs: &[&str], root_script: &str, script: &str) -> Recipe {
    let base_script = join_root_script(Some(UNPACK_SCRIPT), BASE_SCRIPT);
    let mut recipe = create_layered_command(&[&base_script, root_script], script);
    let inputs = inputs.iter().map(|name| name.parse().unwrap());
    let dependencies = inputs.map(|input| (input, DependencyKind::Root(1)));
    recipe.dependencies.extend(dependencies);
    recipe
}

#[test]
fn roots_share_one_copy_of_an_unpacked_input() {
    let mut fixture = Fixture::new();
    for name in ["shared", "left", "right"] {
        let script = format!(
            "mkdir opt; echo /pkg/*/unpack > opt/{name}.txt; perl -e 'utime time, 1e9, q(opt/{name}.txt)'"
        );
        add_input(&mut fixture, name, &script);
    }
    let script =
        "cat /opt/list; perl -e 'print((stat)[9], q( )) for @ARGV' /opt/shared.txt /opt/list";
    for name in ["left", "right"] {
        let root_script = "cat /opt/*.txt > /opt/list";
        let recipe = create_unpacking_command(&["shared", name], root_script, script);
        fixture.build_recipe(&recipe);
        let expected = format!("/pkg/{name}/unpack\n/pkg/shared/unpack\n1000000000 1000000001 ");
        assert_eq!(fixture.log, expected);
        let plan = fixture.store.create_plan(&fixture.create_task(&recipe));
        assert_eq!(
            plan.unwrap().list_blobs().len(),
            1,
            "a cached root needs no input"
        );
    }
    let [path] = &fixture.find_stored_files("shared.txt")[..] else {
        panic!("expected one copy of shared.txt");
    };
    std::fs::remove_file(path).unwrap();
    fixture.build_recipe(&create_unpacking_command(
        &["shared"],
        ":",
        "cat /opt/*.txt",
    ));
    assert_eq!(fixture.log, "/pkg/shared/unpack\n");
}

#[test]
fn input_with_a_conflict_is_left_to_the_root_script() {
    let mut fixture = Fixture::new();
    let inputs = [
        ("added", "echo > directory/new"),
        ("directory-over-link", "mkdir link"),
        ("file-over-directory", "rm -r directory; echo > directory"),
        ("file-over-file", "echo changed > file"),
        ("first-duplicate", "echo > directory/duplicate"),
        ("link-beside-directory", "ln -s file other"),
        ("other-directory", "mkdir other"),
        ("second-duplicate", "echo > directory/duplicate"),
        ("without-files", "cd ..; rm -r opt"),
    ];
    for (name, script) in inputs {
        let script = format!("mkdir -p opt/directory; cd opt; echo {name} > {name}.txt; {script}");
        add_input(&mut fixture, name, &script);
    }
    let names = inputs.map(|(name, _)| name);
    // After a removal, the script runs on a copy.
    for root_script in ["test -f /pkg/first-duplicate/unpack", "rm /opt/link"] {
        let recipe = create_unpacking_command(&names, root_script, "cat /opt/file /opt/*.txt");
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, "base\nadded\nother-directory\n");
    }
}

#[test]
fn builds_of_one_plan_that_differ_in_the_unpack_script_have_their_own_roots() {
    let mut fixture = Fixture::new();
    add_input(&mut fixture, "input", "mkdir opt; echo $word > opt/word");
    let create_recipe = |name: &str| {
        let mut recipe = create_unpacking_command(&["input"], ":", "cat /opt/word");
        recipe.name = name.parse().unwrap();
        if let Job::Command(job) = &mut recipe.job {
            let unpack_script = format!("word={name}; {UNPACK_SCRIPT}");
            job.root_scripts[0] = join_root_script(Some(&unpack_script), BASE_SCRIPT);
        }
        recipe
    };
    let library = create_recipe("library");
    // The root of `library` is then cached, and its local copy is not.
    fixture.bind_outputs(&library, &["out"]);
    let mut app = create_recipe("app");
    app.dependencies
        .insert(library.name.into(), DependencyKind::Build);
    fixture.build_recipe(&app);
    assert_eq!(fixture.log, "library\napp\n");
}

#[test]
fn failure_of_an_unpack_script_is_that_of_the_build() {
    let mut fixture = Fixture::new();
    add_input(&mut fixture, "broken", "echo invalid archive; exit 3");
    let log = fixture.read_failure_log(&create_unpacking_command(&["broken"], ":", ":"));
    assert_eq!(
        log,
        "invalid archive\nhearth: a root script exited with code 3\n"
    );
}

#[test]
fn inputs_beyond_the_limit_of_overlayfs_are_not_unpacked() {
    let mut fixture = Fixture::new();
    let names = Vec::from_iter((0..510).map(|index| format!("input{index}")));
    for name in &names {
        let directory = fixture.directory.path().join(name);
        std::fs::create_dir(&directory).unwrap();
        let script = format!("mkdir opt; : > opt/{name}.txt");
        std::fs::write(directory.join("unpack"), script).unwrap();
        let blob = hearth_blob::hash_path(&directory).unwrap();
        let content = hearth_transfer::Content::Path(directory);
        fixture.store.insert_content(blob, &content).unwrap();
        fixture.bind_outputs(
            &Recipe::new(name.parse().unwrap(), "", Job::Import(blob)),
            &[],
        );
    }
    let names = Vec::from_iter(names.iter().map(String::as_str));
    fixture.build_recipe(&create_unpacking_command(
        &names,
        ":",
        "set -- /opt/*.txt; echo $#",
    ));
    assert_eq!(fixture.log, "478\n");
}
