//! Tasks from recipes to outputs, through a local store.

mod old_actions;
mod unpacked_inputs;

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use hearth_api::closures::HashedNode;
use hearth_api::scheduler::{Build, LocalBuild, Task};
use hearth_core::{
    ActionId, ClosureId, CommandJob, Content, DependencyKind, Job, Level, NondeterminismKind,
    OutputRef, Outputs, Recipe, SandboxProfile, SyntheticJob, resolve_action,
};
use hearth_executor::{LocalCopies, LocalOutcome, LocalStore, Options, create_task};
use hearth_sandbox::{Console, Limits};
use parking_lot::Mutex;

struct Fixture {
    store: LocalStore,
    closure_ids: HashMap<OutputRef, ClosureId>,
    closures: HashMap<ClosureId, Arc<HashedNode>>,
    builds: HashMap<ActionId, Build>,
    /// What the scripts of the last task printed.
    log: String,
    directory: tempfile::TempDir,
}

impl Fixture {
    /// Binds the package `root` to a few of the host's programs.
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().join("root");
        let script = "mkdir -p $0/bin; for name in sh cat chmod date id ln ls mkdir mv perl rm; do path=$(command -v $name)
            cp $path $0/bin; ldd $path | grep -o '/[^ ]*' | xargs cp -Lu --parents -t $0; done";
        assert!(
            Command::new("sh")
                .args(["-ec", script])
                .arg(&root)
                .status()
                .unwrap()
                .success()
        );
        let store = LocalStore::open(&directory.path().join("store")).unwrap();
        let blob = hearth_blob::hash_path(&root).unwrap();
        store
            .insert_content(blob, &hearth_transfer::Content::Path(root))
            .unwrap();
        let mut fixture = Self {
            store,
            closure_ids: HashMap::new(),
            closures: HashMap::new(),
            builds: HashMap::new(),
            log: String::new(),
            directory,
        };
        fixture.bind_outputs(
            &Recipe::new("root".parse().unwrap(), "", Job::Import(blob)),
            &[],
        );
        fixture
    }

    fn create_task(&self, recipe: &Recipe) -> Task {
        let build = Build {
            recipe: Arc::new(recipe.clone()),
            inputs: recipe
                .dependencies
                .keys()
                .map(|output| self.closure_ids[output])
                .collect(),
            level: Level::Base,
            resources: Default::default(),
        };
        let get_local_build = |action: &ActionId| {
            Some(LocalBuild {
                build: self.builds[action].clone(),
                bound_outputs: BTreeMap::new(),
            })
        };
        create_task(build, |id| self.closures.get(id).cloned(), get_local_build).unwrap()
    }

    fn run_task(&mut self, task: &Task) -> anyhow::Result<LocalOutcome> {
        self.run_plan(&self.store.create_plan(task)?)
    }

    fn run_plan(&mut self, plan: &hearth_executor::Plan) -> anyhow::Result<LocalOutcome> {
        let log = Mutex::new(Vec::new());
        let options = Options {
            limits: &Limits::default(),
            cancel: &Default::default(),
            console: Console::Stream(&|bytes| log.lock().extend(bytes)),
        };
        let outcome = self.store.run_plan(plan, options, None);
        self.log = String::from_utf8(log.into_inner()).unwrap();
        outcome
    }

    fn build_recipe(&mut self, recipe: &Recipe) -> Outputs {
        match self.run_task(&self.create_task(recipe)).unwrap() {
            LocalOutcome::Success(outputs) => outputs,
            LocalOutcome::Failure { log } => panic!("{}", String::from_utf8_lossy(&log)),
        }
    }

    fn read_failure_log(&mut self, recipe: &Recipe) -> String {
        match self.run_task(&self.create_task(recipe)).unwrap() {
            LocalOutcome::Failure { log } => String::from_utf8(log).unwrap(),
            outcome => panic!("{outcome:?}"),
        }
    }

    /// Builds `recipe`, and binds each output to its content unless it is in `local_outputs`.
    fn bind_outputs(&mut self, recipe: &Recipe, local_outputs: &[&str]) {
        let is_built = local_outputs.len() < recipe.list_output_names().count();
        let outputs = if is_built {
            self.build_recipe(recipe)
        } else {
            Outputs::default()
        };
        let (action, spec) = resolve_action(recipe.compute_id(), recipe, |output| {
            self.closure_ids.get(output).copied()
        })
        .unwrap();
        self.builds.insert(action, self.create_task(recipe).build);
        for name in recipe.list_output_names() {
            let content = if local_outputs.contains(&name.as_str()) {
                Content::Local(action)
            } else {
                outputs.get_content(name)
            };
            let node = spec.create_closure(recipe, name, content);
            self.closure_ids.insert(
                format!("{}:{name}", recipe.name).parse().unwrap(),
                node.compute_id(),
            );
            self.closures
                .insert(node.compute_id(), HashedNode::new(node).into());
        }
    }
}

fn create_recipe(name: &str, dependencies: &[&str], job: Job) -> Recipe {
    Recipe {
        dependencies: dependencies
            .iter()
            .map(|name| (name.parse().unwrap(), DependencyKind::Build))
            .collect(),
        outputs: [("doc", "share/doc"), ("html", "share/doc/html")]
            .map(|(name, path)| (name.parse().unwrap(), [path.into()].into()))
            .into(),
        ..Recipe::new(name.parse().unwrap(), "", job)
    }
}

fn create_command(name: &str, dependencies: &[&str], script: &str) -> Recipe {
    let job = CommandJob {
        script: script.into(),
        environment: BTreeMap::new(),
        sources: BTreeMap::new(),
        root: "root".parse().unwrap(),
        root_scripts: Vec::new(),
        profile: SandboxProfile::ISOLATED,
    };
    create_recipe(name, &[dependencies, &["root"]].concat(), Job::Command(job))
}

#[test]
fn dependent_sees_only_the_outputs_that_it_names() {
    let mut fixture = Fixture::new();
    let script = "cd $out; mkdir -p bin share/doc/html; echo > bin/a; echo > share/doc/b; echo > share/doc/html/c";
    fixture.bind_outputs(&create_command("library", &[], script), &[]);
    for (dependencies, expected) in [
        (&["library"][..], ".: bin ./bin: a\n"),
        (&["library:doc"], ".: share ./share: doc ./share/doc: b\n"),
        (
            &["library:doc", "library:html"],
            ".: share ./share: doc ./share/doc: b html ./share/doc/html: c\n",
        ),
    ] {
        let outputs = fixture.build_recipe(&create_command(
            "app",
            dependencies,
            "cd /pkg/library; echo $(ls -R)",
        ));
        assert_eq!((&*fixture.log, outputs.len()), (expected, 0));
    }
    let mut recipe = create_command(
        "app",
        &["library:doc"],
        "ln -s /pkg/library/share/doc/b /pkg/library/bin/a $out",
    );
    recipe
        .dependencies
        .insert("library".parse().unwrap(), DependencyKind::Runtime);
    let log = fixture.read_failure_log(&recipe);
    assert!(log.contains("b needs") && !log.contains("a needs"), "{log}");
}

#[test]
fn program_in_the_default_output_cannot_need_a_library_of_another() {
    let script =
        "cat /bin/sh > $out/program; mkdir -p $out/share/doc; echo > $out/share/doc/libc.so.6";
    let log = Fixture::new().read_failure_log(&create_command("app", &[], script));
    assert!(
        log.contains("program needs libc.so.6 from the output doc"),
        "{log}"
    );
}

#[test]
fn output_path_is_not_followed_through_a_symbolic_link() {
    let mut fixture = Fixture::new();
    let host_directory = fixture.directory.path().to_owned();
    std::fs::create_dir(host_directory.join("doc")).unwrap();
    let script = format!("ln -s {} $out/share", host_directory.display());
    assert_eq!(
        fixture
            .build_recipe(&create_command("link", &[], &script))
            .len(),
        1
    );
    assert!(host_directory.join("doc").exists());
}

#[test]
fn serial_level_seals_an_isolated_recipe() {
    let mut fixture = Fixture::new();
    let mut task = fixture.create_task(&create_command("app", &[], "echo $JOBS $(date +%Y)"));
    task.build.level = Level::Serial;
    fixture.run_task(&task).unwrap();
    assert_eq!(fixture.log, "1 2024\n");
}

#[test]
fn local_input_is_built_once_and_again_if_damaged() {
    let mut fixture = Fixture::new();
    fixture.bind_outputs(
        &create_command("first", &[], "echo first; date +%N > $out/time"),
        &["out"],
    );
    fixture.bind_outputs(
        &create_command("second", &["first"], "echo second; echo > $out/file"),
        &["out", "doc", "html"],
    );
    let recipe = create_command("app", &["second"], "ls /pkg/second");
    for expected in ["first\nsecond\nfile\n", "file\n"] {
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, expected);
    }
    let store_directory = fixture.directory.path().join("store");
    for entry in std::fs::read_dir(store_directory.join("derived")).unwrap() {
        let _ = std::fs::remove_file(entry.unwrap().path().join("trees/out/file"));
    }
    fixture.store = LocalStore::open(&store_directory).unwrap();
    fixture.build_recipe(&recipe);
    assert_eq!(fixture.log, "second\nfile\n");
}

#[test]
fn outputs_of_two_runs_are_never_mounted_together() {
    let mut fixture = Fixture::new();
    let script = "echo run; cd $out; mkdir -p share/doc; date +%s%N > a; cat a > share/doc/a";
    fixture.bind_outputs(&create_command("library", &[], script), &["doc"]);
    let recipe = create_command(
        "app",
        &["library", "library:doc"],
        "cd /pkg/library; test $(cat a) = $(cat share/doc/a)",
    );
    for expected in ["run\nrun\nrun\n", ""] {
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, expected);
    }
}

#[test]
fn failure_of_a_local_input_is_no_outcome() {
    let mut fixture = Fixture::new();
    fixture.bind_outputs(
        &create_command("library", &[], "exit 5"),
        &["out", "doc", "html"],
    );
    let task = fixture.create_task(&create_command("app", &["library"], "true"));
    let error = fixture.run_task(&task).unwrap_err().to_string();
    assert!(error.contains("local build of library failed"), "{error}");
}

#[test]
fn root_scripts_compose_a_root_that_recipes_share() {
    let mut fixture = Fixture::new();
    fixture.bind_outputs(
        &create_command("archive", &[], "echo content > $out/file"),
        &[],
    );
    let create_layered = |second_script: &str| {
        let mut recipe = create_command(
            "app",
            &[],
            "cat /var/lib/file; ls /pkg; test ! -w /bin -a ! -e /bin/date",
        );
        recipe
            .dependencies
            .insert("archive".parse().unwrap(), DependencyKind::Root(0));
        if let Job::Command(job) = &mut recipe.job {
            job.root_scripts = vec![
                "id -u; mkdir -p /var/lib; cat /pkg/archive/file > /var/lib/file; rm /bin/date"
                    .into(),
                second_script.into(),
            ];
        }
        recipe
    };
    fixture.build_recipe(&create_layered("echo 1 >> /var/lib/file"));
    assert_eq!(fixture.log, "0\ncontent\n1\napp\nroot\n");
    let other = create_layered("echo 2 >> /var/lib/file");
    assert_eq!(
        fixture
            .store
            .create_plan(&fixture.create_task(&other))
            .unwrap()
            .list_blobs()
            .len(),
        1
    );
    fixture.build_recipe(&other);
    assert_eq!(fixture.log, "content\n2\napp\nroot\n");
    assert!(
        fixture
            .read_failure_log(&create_layered("exit 3"))
            .contains("a root script exited with code 3")
    );
}

fn create_layered_command(root_scripts: &[&str], script: &str) -> Recipe {
    let mut recipe = create_command("app", &[], script);
    if let Job::Command(job) = &mut recipe.job {
        job.root_scripts = root_scripts.iter().map(|&script| script.into()).collect();
    }
    recipe
}

#[test]
fn bytecode_of_a_layer_is_the_same_on_an_overlay_and_on_a_copy() {
    let write_module = |name: &str| {
        format!(
            "mkdir -p /usr/{name}/__pycache__; cd /usr/{name}; echo > module.py
            perl -e 'print pack q(a4 V3), qq(ab\\r\\n), 0, (stat q(module.py))[9], 0' > __pycache__/module.tag.pyc;"
        )
    };
    let base_script = write_module("kept") + &write_module("edited") + "echo > /usr/file";
    let script = "perl -0777 -e 'for (@ARGV) { open F, $_; print((unpack q(a4 V3), <F>)[2], q( )) }' /usr/*/*/*.pyc";
    let mut fixture = Fixture::new();
    // After a removal, the script runs on a copy.
    for last_command in [":", "rm /usr/file"] {
        let root_script = write_module("added") + "echo >> /usr/edited/module.py;" + last_command;
        fixture.build_recipe(&create_layered_command(
            &[&base_script, &root_script],
            script,
        ));
        let time = hearth_core::STORED_FILE_TIME;
        assert_eq!(fixture.log, format!("{time} 0 {time} "), "{last_command}");
    }
}

impl Fixture {
    /// Returns the path of each file called `name` in the store.
    fn find_stored_files(&self, name: &str) -> Vec<std::path::PathBuf> {
        walkdir::WalkDir::new(self.directory.path().join("store"))
            .into_iter()
            .map(|entry| entry.unwrap().into_path())
            .filter(|path| path.ends_with(name))
            .collect()
    }
}

#[test]
fn layered_root_shows_what_its_last_script_left() {
    let base_script = "mkdir -p /opt/directory/child /opt/empty; cd /opt; echo 1 > file; \
                       echo 1 > unchanged; echo 1 > directory/child/file; ln -s file link";
    // Prints each path with its type, its mode and its content.
    let print_tree = "print_tree() { for path in $1/*; do
        if [ -L $path ]; then echo $path link $(cat $path)
        elif [ -d $path ]; then echo $path/; print_tree $path
        elif [ -e $path ]; then echo $path $(cat $path) $(test -x $path && echo executable); fi
        done; }; cd /opt; print_tree .";
    let mut fixture = Fixture::new();
    for (change, is_complete) in [
        (":", false),
        ("echo 2 > file", false),
        ("echo 2 > directory/child/new; mkdir new", false),
        ("chmod +x file", false),
        ("echo 2 > new; ln -sf new link", false),
        ("rm link; mkdir link; echo 2 > link/file", false),
        ("rm link; echo 1 > link", false),
        ("rm directory/child/file", true),
        ("rm -r empty", true),
        ("rm -r directory; echo 2 > directory", true),
        ("rm -r empty; ln -s file empty", true),
        ("rm -r directory; mkdir directory", true),
        ("rm -r empty; mkdir empty; echo 3 > file", false),
        ("rm file; echo 4 > file; : >> unchanged", false),
        ("mkdir new; echo 2 > new/file; mv new moved", false),
        // Unlike `mv`, this ignores the error that an overlay returns.
        ("perl -e 'rename q(directory), q(moved)'", true),
    ] {
        let previous_count = fixture.find_stored_files("unchanged").len().max(1);
        let second_script = format!("cd /opt; {change}; {print_tree}");
        // The third script and the build must both see what the second printed.
        let third_script = format!("echo > /etc/third; {print_tree}");
        let scripts = [base_script, &second_script, &third_script];
        let recipe = create_layered_command(&scripts, print_tree);
        fixture.build_recipe(&recipe);
        let composition_log = fixture.log.clone();
        fixture.build_recipe(&recipe);
        assert!(fixture.log.contains("./unchanged 1"), "{}", fixture.log);
        assert_eq!(composition_log, fixture.log.repeat(3), "{change}");
        let copy_count = fixture.find_stored_files("unchanged").len() - previous_count;
        assert_eq!(copy_count, usize::from(is_complete), "{change}");
    }
}

#[test]
fn root_keeps_the_file_times_that_its_scripts_set() {
    // Like dpkg, `utime` sets another access time. 1.8e9 is after the start of the scripts' clock.
    let base_script = "mkdir -p /opt/directory /opt/removed; cd /opt; echo > generated; echo > old; echo > changed
        perl -e 'utime time, 1e9, q(old), q(changed); link q(old), q(link)'";
    let second_script = "echo second; cd /opt; echo > new; echo > directory/generated
        perl -e 'utime time, 1.8e9, q(new); utime time, 1.1e9, q(changed)'";
    let print_times = "cd /opt; perl -e 'print qq($_ ), (stat)[9], qq(\\n) for @ARGV' \
        old link changed new generated directory directory/generated";
    let expected = "old 1000000000\nlink 1000000000\nchanged 1100000000\nnew 1800000000\n\
        generated 1000000001\ndirectory 1800000001\ndirectory/generated 1800000001\n";
    // The second script runs on an overlay, and after a removal on a copy.
    for removal in [":", "rm -r /opt/removed"] {
        let mut fixture = Fixture::new();
        let second_script = format!("{second_script}; {removal}");
        let recipe = create_layered_command(&[base_script, &second_script], print_times);
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, format!("second\n{expected}"), "{removal}");
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, expected);

        let path = fixture.find_stored_files("new").remove(0);
        let file = std::fs::File::open(path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH + std::time::Duration::from_secs(1 << 30))
            .unwrap();
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, expected, "a changed time is restored");

        for path in fixture.find_stored_files("times") {
            std::fs::write(path, [0; 80]).unwrap();
        }
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, format!("second\n{expected}"), "{removal}");
    }
}

#[test]
fn sealed_build_sees_the_file_times_of_its_root_up_to_its_epoch() {
    let base_script = "mkdir -p /opt; cd /opt; echo > old; echo > future
        perl -e 'utime time, 1e9, q(old); utime time, 1.8e9, q(future)'";
    let print_times = "perl -e 'print((stat)[9], q( )) for @ARGV' /opt/old /opt/future; echo";
    let mut recipe = create_layered_command(&[base_script, print_times], print_times);
    if let Job::Command(job) = &mut recipe.job {
        job.profile = SandboxProfile::default();
    }
    let mut fixture = Fixture::new();
    fixture.build_recipe(&recipe);
    let epoch = hearth_core::SealParameters::default().epoch;
    assert_eq!(
        fixture.log,
        format!("1000000000 1800000000 \n1000000000 {epoch} \n")
    );
}

#[test]
fn damaged_layer_is_rebuilt() {
    let mut fixture = Fixture::new();
    let scripts = [
        "echo base; echo 1 > /etc/base-file",
        "echo second; cat /etc/base-file > /etc/second-file",
    ];
    let recipe = create_layered_command(&scripts, "cat /etc/base-file /etc/second-file");
    fixture.build_recipe(&recipe);
    for (name, expected_log) in [
        ("second-file", "second\n1\n1\n"),
        ("base-file", "base\n1\n1\n"),
    ] {
        let [path] = &fixture.find_stored_files(name)[..] else {
            panic!("expected one copy of {name}");
        };
        std::fs::remove_file(path).unwrap();
        std::fs::write(path, "2\n").unwrap();
        fixture.build_recipe(&recipe);
        assert_eq!(fixture.log, expected_log);
    }
}

#[test]
fn only_a_root_script_ignores_file_modes() {
    let mut fixture = Fixture::new();
    let script = "cat /var/closed/file; umask 777; echo > file; test ! -r file";
    let mut recipe = create_command("app", &[], script);
    if let Job::Command(job) = &mut recipe.job {
        job.root_scripts = vec![
            "mkdir -p /var; umask 777; mkdir /var/closed; echo 1 > /var/closed/file; \
             echo 2 >> /var/closed/file; cat /var/closed/file"
                .into(),
        ];
    }
    fixture.build_recipe(&recipe);
    assert_eq!(fixture.log, "1\n2\n1\n2\n");
}

#[test]
fn only_an_embedded_dependency_passes_on_a_difference() {
    let build_on_new_machine = |embedded_dependencies| {
        let mut fixture = Fixture::new();
        let unique = SyntheticJob {
            nondeterminism_kind: NondeterminismKind::Unique,
            nondeterminism_ppm: 1_000_000,
            ..SyntheticJob::default()
        };
        fixture.bind_outputs(
            &create_recipe("library", &[], Job::Synthetic(unique)),
            &["out"],
        );
        let job = SyntheticJob {
            embedded_dependencies,
            ..SyntheticJob::default()
        };
        fixture.build_recipe(&create_recipe("app", &["library"], Job::Synthetic(job)))
    };
    assert_eq!(
        build_on_new_machine(Some([].into())),
        build_on_new_machine(Some([].into()))
    );
    assert_ne!(build_on_new_machine(None), build_on_new_machine(None));
}

#[test]
fn scheduler_cannot_add_swap_or_mix_inputs() {
    let mut fixture = Fixture::new();
    let create_library = |name: &str| {
        let mut recipe = create_command(name, &[], "true");
        recipe
            .dependencies
            .insert("libc".parse().unwrap(), DependencyKind::Runtime);
        recipe
    };
    for recipe in [
        create_command("libc", &[], "echo 1 > $out/a"),
        create_library("lua"),
        create_library("zlib"),
        create_library("extra"),
    ] {
        fixture.bind_outputs(&recipe, &[]);
    }
    let recipe = create_command("app", &["lua", "zlib"], "ls /pkg");
    let [mut extended, mut incomplete, mut swapped] =
        [(); 3].map(|()| fixture.create_task(&recipe));
    fixture.bind_outputs(&create_command("libc", &[], "echo 2 > $out/a"), &[]);
    fixture.bind_outputs(&create_library("zlib"), &[]);
    extended.closure.extend(fixture.closures.values().cloned());
    fixture.run_task(&extended).unwrap();
    assert_eq!(fixture.log, "app\nlibc\nlua\nroot\nzlib\n");

    incomplete
        .closure
        .retain(|node| node.name.as_str() != "libc");
    incomplete
        .closure
        .push(fixture.closures[&fixture.closure_ids[&"libc".parse().unwrap()]].clone());
    swapped.build.inputs.reverse();
    for (task, expected) in [
        (incomplete, "omits"),
        (swapped, "not the 3 dependencies of app"),
        (fixture.create_task(&recipe), "two builds"),
    ] {
        let error = fixture.run_task(&task).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn builds_leave_no_temporary_files() {
    let mut fixture = Fixture::new();
    fixture.build_recipe(&create_command("app", &[], "mkdir -p $out/share/doc"));
    fixture.read_failure_log(&create_command("app", &[], "echo > $out/file; false"));
    let list_entries = |path: &Path| {
        std::fs::read_dir(path)
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .filter(|path| !path.ends_with(hearth_io::fs::LOCK_FILE_NAME))
    };
    let scratch_directories = list_entries(&fixture.directory.path().join("store/scratch"));
    assert_eq!(
        scratch_directories
            .flat_map(|path| list_entries(&path))
            .count(),
        0
    );
}

#[test]
fn output_can_list_a_path_and_one_below_it() {
    let script = "mkdir -p $out/share/doc/html/a; cd $out/share/doc; echo > b; echo > html/a/c; echo > html/d";
    let mut recipe = create_command("app", &[], script);
    let paths = recipe.outputs.get_mut("doc").unwrap();
    paths.insert("share/doc/html/a".into());
    let mut fixture = Fixture::new();
    fixture.bind_outputs(&recipe, &[]);
    let script = "cd /pkg/app/share/doc; echo $(ls -R)";
    fixture.build_recipe(&create_command("reader", &["app:doc"], script));
    assert_eq!(fixture.log, ".: b html ./html: a ./html/a: c\n");
}

/// Returns a fixture with one cached tree of each kind, a recipe that reads them all, and the name
/// of one file in each.
fn create_cached_inputs() -> (Fixture, Recipe, [&'static str; 3]) {
    let mut fixture = Fixture::new();
    let script = "echo local > $out/local-file; echo > $out/other";
    fixture.bind_outputs(
        &create_command("local", &[], script),
        &["out", "doc", "html"],
    );
    fixture.bind_outputs(
        &create_command("bound", &[], "echo bound > $out/bound-file"),
        &[],
    );
    let script = "cat /pkg/local/local-file /usr/root-file /pkg/bound/bound-file > $out/all
        echo ready; until [ -e /var/tmp/resume ]; do :; done";
    let mut recipe = create_command("app", &["local", "bound"], script);
    if let Job::Command(job) = &mut recipe.job {
        job.root_scripts = vec!["mkdir -p /usr; echo root > /usr/root-file".into()];
    }
    (fixture, recipe, ["local-file", "root-file", "bound-file"])
}

impl Fixture {
    fn find_path(&self, name: &str) -> std::path::PathBuf {
        let entries = walkdir::WalkDir::new(self.directory.path().join("store")).into_iter();
        let entry = entries.flatten().find(|entry| entry.path().ends_with(name));
        entry.unwrap().into_path()
    }

    /// Replaces the file `name` in the store, and returns its former content.
    fn replace_file(&self, name: &str, content: &[u8]) -> Vec<u8> {
        let path = self.find_path(name);
        let previous = std::fs::read(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        std::fs::write(&path, content).unwrap();
        previous
    }

    /// Calls `interfere` while the script of [`create_cached_inputs`] waits.
    fn run_paused(&self, recipe: &Recipe, interfere: impl Fn() + Sync) -> anyhow::Result<Outputs> {
        let resume = |log: &[u8]| {
            if log.starts_with(b"ready") {
                interfere();
                std::fs::write(self.find_path("var-tmp").join("resume"), "").unwrap();
            }
        };
        let options = Options {
            limits: &Limits::default(),
            cancel: &Default::default(),
            console: Console::Stream(&resume),
        };
        let plan = self.store.create_plan(&self.create_task(recipe))?;
        match self.store.run_plan(&plan, options, None)? {
            LocalOutcome::Success(outputs) => Ok(outputs),
            outcome => panic!("{outcome:?}"),
        }
    }
}

#[test]
fn tree_that_is_damaged_between_runs_is_never_read() {
    let (fixture, recipe, [local, root, bound]) = create_cached_inputs();
    let expected = fixture.run_paused(&recipe, || ()).unwrap();
    for name in [local, root] {
        fixture.replace_file(name, b"wrong");
        assert_eq!(fixture.run_paused(&recipe, || ()).unwrap(), expected);
    }
    fixture.replace_file(bound, b"wrong\n");
    let error = fixture.run_paused(&recipe, || ()).unwrap_err().to_string();
    assert!(error.contains("was damaged"), "{error}");
}

#[test]
fn tree_that_changes_during_a_run_voids_it_even_if_it_is_restored() {
    let (fixture, recipe, names) = create_cached_inputs();
    for name in names {
        let interfere = || drop(fixture.replace_file(name, &fixture.replace_file(name, b"wrong")));
        let error = fixture
            .run_paused(&recipe, interfere)
            .unwrap_err()
            .to_string();
        assert!(error.contains("changed on this machine's disk"), "{error}");
    }
    fixture.run_paused(&recipe, || ()).unwrap();
}

#[test]
fn corruption_that_changes_no_metadata_voids_the_run_that_reads_it() {
    let (fixture, recipe, names) = create_cached_inputs();
    let expected = fixture.run_paused(&recipe, || ()).unwrap();
    for name in names {
        // Only the first write through a mapping updates the file's times.
        let path = fixture.find_path(name);
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        let file = std::fs::File::options().read(true).write(true).open(path);
        // SAFETY: no other code truncates or writes the file.
        let mapping = Mutex::new(unsafe { memmap2::MmapMut::map_mut(&file.unwrap()) }.unwrap());
        let flip_bits = |mask| mapping.lock()[0] ^= mask;
        flip_bits(std::hint::black_box(0));
        assert_eq!(fixture.run_paused(&recipe, || ()).unwrap(), expected);

        let error = fixture.run_paused(&recipe, || flip_bits(1)).unwrap_err();
        assert!(error.to_string().contains("changed on this"), "{error}");
        match fixture.run_paused(&recipe, || ()) {
            Ok(outputs) => assert_eq!(outputs, expected),
            Err(error) => assert!(error.to_string().contains("was damaged"), "{error}"),
        }
    }
}

#[test]
fn rebuilt_local_input_invalidates_the_copies_and_layers_that_used_it() {
    let mut fixture = Fixture::new();
    let all_outputs = ["out", "doc", "html"];
    let base = create_command("base", &[], "echo base; date +%s%N > $out/base-id");
    fixture.bind_outputs(&base, &all_outputs);
    let script = "echo wrapper; cat /pkg/base/base-id > $out/id";
    fixture.bind_outputs(&create_command("wrapper", &["base"], script), &all_outputs);
    let script = "test $(cat /pkg/base/base-id) = $(cat /pkg/wrapper/id)";
    let direct = create_command("app", &["base", "wrapper"], script);
    let mut layered = create_layered_command(
        &["echo layer; cat /pkg/base/base-id > /etc/id"],
        "test $(cat /etc/id) = $(cat /pkg/wrapper/id)",
    );
    layered.dependencies.extend([
        ("base".parse().unwrap(), DependencyKind::Root(0)),
        ("wrapper".parse().unwrap(), DependencyKind::Build),
    ]);
    for _ in 0..2 {
        for (recipe, expected_log) in [
            (&direct, "base\nwrapper\n"),
            (&layered, "layer\n"),
            (&direct, ""),
            (&layered, ""),
        ] {
            fixture.build_recipe(recipe);
            assert_eq!(fixture.log, expected_log);
        }
        std::fs::remove_file(&fixture.find_stored_files("base-id")[0]).unwrap();
    }
}

#[test]
fn every_build_of_a_task_mounts_one_run_of_a_local_input() {
    let mut fixture = Fixture::new();
    let script = "cd $out; mkdir -p share/doc; date +%s%N > id; cat id > share/doc/id";
    fixture.bind_outputs(&create_command("base", &[], script), &["doc"]);
    let script = "cat /pkg/base/share/doc/id > $out/id";
    let wrapper = create_command("wrapper", &["base:doc"], script);
    fixture.bind_outputs(&wrapper, &["out", "doc", "html"]);
    // The run of `base` that this caches does not reproduce `base:out`, so `second` gets another.
    fixture.build_recipe(&create_command("first", &["wrapper"], "true"));
    fixture.build_recipe(&create_command(
        "second",
        &["base", "base:doc", "wrapper"],
        "test $(cat /pkg/base/id) = $(cat /pkg/wrapper/id)",
    ));
}

#[test]
fn root_layer_keeps_the_other_outputs_of_the_root() {
    let mut fixture = Fixture::new();
    let script = "cd /pkg/root; for path in bin/* lib*/* lib*/*/* usr/lib*/* usr/lib*/*/*; do
            if [ -f $path ]; then mkdir -p $out/${path%/*}; cat $path > $out/$path; chmod +x $out/$path; fi
        done; mkdir -p $out/share/doc; echo manual > $out/share/doc/file";
    fixture.bind_outputs(&create_command("split", &[], script), &[]);
    let mut recipe = create_command(
        "app",
        &["split", "split:doc"],
        "cat /pkg/split/share/doc/file",
    );
    if let Job::Command(job) = &mut recipe.job {
        job.root = "split".parse().unwrap();
        job.root_scripts = vec![":".into(), ":".into()];
    }
    fixture.build_recipe(&recipe);
    assert_eq!(fixture.log, "manual\n");
}

#[test]
fn install_keeps_its_variant_whichever_siblings_a_build_mounts() {
    let mut fixture = Fixture::new();
    // No later run reproduces the bound `base:out`.
    let script = "cd $out; mkdir -p share/doc; date +%s%N > id; cat id > share/doc/id";
    let base = create_command("base", &[], script);
    fixture.bind_outputs(&base, &["doc"]);
    let tool = create_command("tool", &["base", "base:doc"], "date +%s%N > $out/id");
    let tasks = [&base, &tool].map(|recipe| fixture.create_task(recipe));
    let install_tasks = |store: &LocalStore, tasks: &[Task]| {
        let mut copies = LocalCopies::for_install();
        for task in tasks {
            copies.add_task(task, &BTreeMap::new()).unwrap();
        }
        let copies = Arc::new(copies);
        let install_task = |task: &Task| {
            let action = task.build.compute_action_id();
            if store.find_copy(action, &copies).unwrap().is_none() {
                let options = Options {
                    limits: &Limits::default(),
                    cancel: &Default::default(),
                    console: Console::Capture,
                };
                store.build_copy(task, &copies, options).unwrap();
            }
            store.find_copy(action, &copies).unwrap().unwrap().outputs
        };
        Vec::from_iter(tasks.iter().map(install_task))
    };
    let base_outputs = install_tasks(&fixture.store, &tasks[..1]);
    let expected = install_tasks(&fixture.store, &tasks);
    assert_eq!(expected[..1], base_outputs);

    let actions = tasks.iter().map(|task| task.build.compute_action_id());
    let directory = fixture.directory.path().join("store");
    LocalStore::retain_copies(&directory, &actions.collect(), |_| false).unwrap();
    let store = LocalStore::open(&directory).unwrap();
    assert_eq!(install_tasks(&store, &tasks), expected);
}
