"""nginx in front of a directory or of a node."""

from pathlib import Path

from mirror_devnet import require, send_request, wait_until


def start_nginx(network, port, location_directives):
    """Starts nginx on the loopback `port`, as a process of the mirror_devnet.Network `network`. Returns its URL."""
    directory, url = Path(network.work_directory, f"nginx-{port}"), f"http://127.0.0.1:{port}"
    directory.mkdir()
    temporary_paths = " ".join(f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{ worker_connections 4096; }}\n"
        f"http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{port}; location / {{ {location_directives} }} }} }}\n")
    network.start_process(directory.name, ["nginx", "-e", "stderr", "-c", directory / "nginx.conf"], directory / "log")
    require(wait_until(lambda: send_request(url)[0], 30), f"nginx does not listen on port {port}: {(directory / 'log').read_text()}")
    return url
