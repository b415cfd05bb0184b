//! A home on NFS. A preloaded library imposes the rules in which that differs from a local disk.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use hearth_io::fs::DirectoryLock;

use crate::build::{ROOT_RECIPE, format_command, write_root_with};
use crate::harness::{TestNetwork, Workspace, format_recipe};

/// `flock` on a directory reaches no other machine, an exclusive one needs a writable descriptor, and
/// a file has at most `MAX_LINK_COUNT` links.
const LIBRARY_SOURCE: &str = r"
#include <errno.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int flock(int descriptor, int operation) {
  struct stat status;
  if (!fstat(descriptor, &status) && S_ISDIR(status.st_mode)) return 0;
  if ((operation & LOCK_EX) && (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY)
    return errno = EBADF, -1;
  return syscall(SYS_flock, descriptor, operation);
}
int linkat(int old_parent, const char *old_path, int new_parent, const char *new_path, int flags) {
  struct stat status;
  if (!fstatat(old_parent, old_path, &status, AT_SYMLINK_NOFOLLOW) && status.st_nlink >= MAX_LINK_COUNT)
    return errno = EMLINK, -1;
  return syscall(SYS_linkat, old_parent, old_path, new_parent, new_path, flags);
}";

fn compile_library(workspace: &Workspace, max_link_count: u32) {
    workspace.write_file("nfs.c", LIBRARY_SOURCE);
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", "-o", "nfs.so", "nfs.c"])
        .arg(format!("-DMAX_LINK_COUNT={max_link_count}"))
        .current_dir(workspace.get_path(""))
        .status()
        .unwrap();
    assert!(status.success());
}

fn create_nfs_command(workspace: &Workspace, line: &str) -> Command {
    let mut command = workspace.create_command(line);
    command.env("LD_PRELOAD", workspace.get_path("nfs.so"));
    command
}

fn run_on_nfs(workspace: &Workspace, line: &str) -> String {
    let output = create_nfs_command(workspace, line).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn install_waits_for_the_lock_of_another_machine() {
    let network = TestNetwork::start();
    compile_library(&network, 177);
    network.publish(&[format_recipe("data", "1", &[], "")]);
    let lock = DirectoryLock::acquire(&network.get_directories().data).unwrap();
    let mut child = create_nfs_command(&network, "install data")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let has_waited = lines.any(|line| line.unwrap().starts_with("Waiting for"));
    drop(lock);
    assert!(child.wait().unwrap().success());
    assert!(has_waited);
    network.assert_valid_store();
}

#[test]
fn gc_removes_only_the_unpinned_generations() {
    let network = TestNetwork::start();
    compile_library(&network, 177);
    network.publish(&["a", "b", "c"].map(|name| format_recipe(name, "1", &[], "")));
    network.run("install a");
    let profile = hearth_client::Profile::new(&network.get_directories(), &Default::default());
    let _pin = profile.pin_current().unwrap();
    network.run("install b");
    network.run("install c");
    run_on_nfs(&network, "gc --keep 0");
    assert_eq!(profile.list_generation_numbers().unwrap(), [1, 3]);
}

#[test]
fn build_keeps_the_scratch_directory_of_another_machine() {
    let workspace = Workspace::new();
    compile_library(&workspace, 177);
    workspace.write_file("recipes/all.toml", format_recipe("data", "1", &[], ""));
    let [live_path, abandoned_path] = ["live", "abandoned"]
        .map(|name| workspace.get_path(&format!("home/cache/builds/scratch/{name}")));
    let _lock = DirectoryLock::acquire(&live_path).unwrap();
    drop(DirectoryLock::acquire(&abandoned_path).unwrap());
    run_on_nfs(&workspace, "build recipes data");
    assert!(live_path.exists() && !abandoned_path.exists());
}

#[test]
fn launchers_and_unions_are_complete_beyond_the_link_limit() {
    let network = TestNetwork::start();
    write_root_with(&network, &["/bin/sh", "/bin/cp"]);
    for index in 0..7 {
        let path = format!("recipes/sources/tool/bin/program{index}");
        network.write_file(&path, "");
        let mode = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        std::fs::set_permissions(network.get_path(&path), mode).unwrap();
    }
    network.write_file("recipes/sources/tool/share/doc/manual", "text");
    let link_path = network.get_path("recipes/sources/tool/share/doc/link");
    std::os::unix::fs::symlink("manual", link_path).unwrap();
    let script = "cp -R /src/tree/. $out";
    let recipe = format_command("tool", "", script, "sources.tree.path = 'sources/tool'");
    network.publish(&[ROOT_RECIPE.to_owned(), recipe]);
    for max_link_count in [1, 3] {
        compile_library(&network, max_link_count);
        hearth_io::remove_tree(&network.get_directories().data).unwrap();
        run_on_nfs(&network, "install tool tool:doc");
        let generation_path = network.get_path("home/data/profiles/default/current");
        assert_eq!(generation_path.join("bin").read_dir().unwrap().count(), 7);
        let text = std::fs::read(generation_path.join("pkg/tool/share/doc/link")).unwrap();
        assert_eq!(text, b"text");
        network.assert_valid_store();
    }
}
