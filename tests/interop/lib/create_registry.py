"""Usage: create_registry.py REGISTRY_URL GIT_URL

Writes a PyPI and an npm registry into ./registry, their Git repositories into ./repositories, and ./uv.lock.
"""

import base64
import gzip
import hashlib
import io
import json
import subprocess
import sys
import tarfile
from pathlib import Path

REGISTRY_URL, GIT_URL = sys.argv[1:]
# The sdists' build backend. It also writes the published wheels.
BACKEND = """\
import pathlib, zipfile

def build_wheel(directory, config_settings=None, metadata_directory=None, source=pathlib.Path(), edit=dict):
    metadata = (source / "PKG-INFO").read_text()
    stem = "-".join(line.split()[1] for line in metadata.splitlines()[1:3])
    files = {path.name: path.read_text() for path in sorted(source.glob("*.py"))}
    files[f"{stem}.dist-info/METADATA"] = metadata
    files[f"{stem}.dist-info/WHEEL"] = "Wheel-Version: 1.0\\nGenerator: backend (1.0)\\nRoot-Is-Purelib: true\\nTag: py3-none-any\\n"
    files[f"{stem}.dist-info/RECORD"] = ""
    with zipfile.ZipFile(f"{directory}/{stem}-py3-none-any.whl", "w") as wheel:
        for path, text in edit(files).items():
            wheel.writestr(zipfile.ZipInfo(path, (2020, 1, 1, 0, 0, 0)), text)
    return f"{stem}-py3-none-any.whl"
"""
# It also names a generator that does not exist.
PLANTING_EDIT = r"""lambda files: {
    path: text.replace("(1.0)", "(9.0)") + "import os\n" * (path == "planted.py") for path, text in files.items()
}"""


def write_files(directory: Path, files: dict[str, str]) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        (directory / name).write_text(text)


def create_tar_gz(top_directory: str, files: dict[str, str]) -> bytes:
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for name, text in files.items():
            member = tarfile.TarInfo(f"{top_directory}/{name}")
            member.size = len(text)
            archive.addfile(member, io.BytesIO(text.encode()))
    return gzip.compress(buffer.getvalue())


def publish_python_package(name: str, version: str, code: str, edit: str = "dict", has_sdist: bool = True) -> str:
    """Returns the lock file's entry. `edit` is Python code for a function that changes the wheel's files."""
    stem = f"{name}-{version}"
    files = {
        "PKG-INFO": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\nRequires-Python: >=3\n",
        "pyproject.toml": 'build-system = { requires = ["backend"], build-backend = "backend" }\n',
        f"{name}.py": code,
    }
    directory = Path("registry/simple", name)
    write_files(Path("sources", stem), files)
    directory.mkdir(parents=True, exist_ok=True)
    call = f"build_wheel({str(directory)!r}, source=pathlib.Path('sources/{stem}'), edit={edit})"
    subprocess.run([sys.executable, "-c", BACKEND + call], check=True)

    def describe_file(file_name: str) -> str:
        digest = hashlib.sha256((directory / file_name).read_bytes()).hexdigest()
        with (directory / "index.html").open("a") as page:
            page.write(f'<a href="{file_name}#sha256={digest}">{file_name}</a>\n')
        return f'{{ url = "{REGISTRY_URL}/simple/{name}/{file_name}", hash = "sha256:{digest}" }}'

    entry = f'[[package]]\nname = "{name}"\nversion = "{version}"\nwheels = [{describe_file(f"{stem}-py3-none-any.whl")}]\n'
    if has_sdist:
        (directory / f"{stem}.tar.gz").write_bytes(create_tar_gz(stem, files))
        entry += f"sdist = {describe_file(f'{stem}.tar.gz')}\n"
    return entry


def publish_node_package(name: str, code: str, fields: dict[str, object], planted_line: str = "") -> None:
    base_name = name.rpartition("/")[2]
    package = {"name": name, "version": "1.0.0", "repository": f"git+{GIT_URL}/{base_name}", **fields}
    files = {"package.json": json.dumps(package), "index.js": code}
    repository = Path("repositories", base_name)
    write_files(repository, files)
    identity = ["-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in ["init --quiet", "add .", "commit --quiet --message release", "tag v1.0.0"]:
        subprocess.run(["git", *identity, *arguments.split()], cwd=repository, check=True)
    archive = create_tar_gz("package", {**files, "index.js": code + planted_line})
    directory = Path("registry/npm", name)
    (directory / "-").mkdir(parents=True)
    (directory / f"-/{base_name}-1.0.0.tgz").write_bytes(archive)
    package["dist"] = {
        "tarball": f"{REGISTRY_URL}/npm/{name}/-/{base_name}-1.0.0.tgz",
        "integrity": "sha512-" + base64.b64encode(hashlib.sha512(archive).digest()).decode(),
    }
    document = {"name": name, "dist-tags": {"latest": "1.0.0"}, "versions": {"1.0.0": package}}
    (directory / "index.html").write_text(json.dumps(document))


lock_entries = [
    publish_python_package("backend", "1.0", BACKEND, has_sdist=False),
    publish_python_package("plain", "1.0", "VALUE = 1\n"),
    publish_python_package("plain", "2.0", "VALUE = 2\n"),
    publish_python_package("reordered", "1.0", "VALUE = 3\n", "lambda files: dict(reversed(files.items()))"),
    publish_python_package("planted", "1.0", "VALUE = 4\n", PLANTING_EDIT),
]
Path("uv.lock").write_text("\n".join(["version = 1", *lock_entries]))
publish_node_package("private", "exports.secret = 1;\n", {})
publish_node_package("@scope/library", "exports.value = 42;\n", {}, planted_line="// planted\n")
publish_node_package(
    "helper",
    "exports.format = String;\n",
    {"scripts": {"postinstall": "echo 1 > installed.json"}},
)
publish_node_package(
    "tool",
    '#!/usr/bin/env node\nconsole.log(require("@scope/library").value, require("helper/installed.json"));\n',
    {"bin": {"tool": "index.js"}, "dependencies": {"@scope/library": "1", "helper": "1"}},
)
