#!/usr/bin/env python3
# CI: required
# Promise X10: "A build fails if its output needs an input that is not installed with it".
# Trigger: plain use. A program links, without a run path, to a library that a build-only dependency has in `lib64`.
# Expected: the build fails, and names the library.
# Got: it succeeds, although the installed program cannot start.
# CONTROL=1 has the library in `lib`.
from package_devnet import *


def check_case(network):
    network.write_root_package("mkdir", "cp")
    source_directory = f"{network.collection}/sources/library"
    library_directory = f"{source_directory}/{'lib' if IS_CONTROL else 'lib64'}"
    os.makedirs(library_directory)
    subprocess.run(["gcc", "-shared", "-x", "c", "-", "-o", f"{library_directory}/libdemo.so"], input=b"int get_value() { return 0; }", check=True)
    subprocess.run(["gcc", "-x", "c", "-", f"-L{library_directory}", "-ldemo", "-o", f"{source_directory}/tool"],
                   input=b"int get_value(); int main() { return get_value(); }", check=True)
    recipes = '[[package]]\nname = "library"\nversion = "1"\nimport = { path = "sources/library" }\n' + format_command_package(
        "tool", 1, "mkdir $out/bin; cp /pkg/library/tool $out/bin; echo success >$out/result", 'build_dependencies = ["library"]')
    result = network.build_result(recipes, "tool")
    require(result == "success" or "libdemo.so" in result, result)
    return result != "success", f"build of a program that needs the build-only libdemo.so: {result}"


run_case(check_case)
