#!/usr/bin/env python3
# CI: required
# Promise: docs/verifying.md: an entry for which the installer could take other contents is `not covered`.
# Trigger: fields of the lock that npm wrote for a project with a workspace, and of its package.json files, point to other code.
# Expected: whenever `hearth verify` exits 0, `npm ci` fails or installs only witnessed code.
from lock_mutations import *


def list_mutations(devnet):
    fork_files = {**devnet.library_files, "index.js": UNWITNESSED_CODE}
    url, integrity = devnet.create_tarball("forks/library.tgz", fork_files)
    git_url = f"git+{devnet.git_url}/fork#{devnet.create_repository('fork', fork_files)}"
    devnet.add_registry_package("fork", {**fork_files, "package.json": json.dumps({"name": "fork", "version": "1.0.0"})})
    write_files(devnet.work_directory / "outside", fork_files)
    specifiers = [url, git_url, "npm:fork@1", "npm:fork@latest", "latest", "file:../outside"]
    entry, link = (("package-lock.json", "packages", f"node_modules/{name}") for name in ("library", "tool"))
    fields = {
        "resolved": [None, url, git_url, "file:../outside"],
        "_resolved": [git_url],
        "integrity": [None, integrity],
        "_integrity": [integrity],
        "name": ["fork"],
        "version": [url],
        "scripts": [{"install": f"echo '{UNWITNESSED_CODE.strip()}' >index.js"}],
        **{name: [True] for name in ("link", "inBundle", "hasInstallScript", "optional", "extraneous")},
    }
    dependency_tables = [
        (*entry, "dependencies"),
        (*entry, "optionalDependencies"),
        (*entry, "peerDependencies"),
        ("package.json", "dependencies"),
        ("package.json", "overrides"),
        ("tool/package.json", "dependencies"),
    ]
    return [
        *(((*entry, field), value) for field, values in fields.items() for value in values),
        *(((*table, "library"), specifier) for table in dependency_tables for specifier in specifiers),
        *(((*entry, "dependencies", "tool"), specifier) for specifier in specifiers),
        ((*link, "resolved"), "../outside"),
    ]


def write_project(directory, files):
    write_files(directory, {name: json.dumps(content, indent=2) for name, content in files.items()})
    return directory / "package-lock.json"


def install_project(directory):
    """Uses an empty cache, because npm takes a tarball that another case has cached without requesting `resolved`."""
    return run_program(directory, "npm", "ci", "--cache", f"{directory}-cache", check=False)


def check_promise(devnet):
    devnet.publish_library()
    manifest = {"name": "project", "version": "1.0.0", "dependencies": {"library": "1"}, "workspaces": ["tool"]}
    files = {"package.json": manifest, "tool/package.json": {"name": "tool", "version": "1.0.0"}}
    write_project(devnet.project, files)
    run_program(devnet.project, "npm", "install", "--package-lock-only", "--lockfile-version", "2")
    files["package-lock.json"] = json.loads(devnet.lock_path.read_text())
    require(devnet.verify_lock().returncode == 0, f"the lock of version 2: {format_output(devnet.verify_lock())}")
    # The section for npm 6 would reveal each mutation of an entry.
    del files["package-lock.json"]["dependencies"]
    return check_mutations(devnet, files, list_mutations(devnet), 100, write_project, install_project)


run_case(check_promise, NpmDevnet())
