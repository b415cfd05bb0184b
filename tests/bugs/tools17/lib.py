"""Re-exports the helpers of ../operator/lib.py."""

import importlib.util
from pathlib import Path

_spec = importlib.util.spec_from_file_location("operator_lib", Path(__file__).parent / "../operator/lib.py")
_module = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(_module)

HEARTH, IS_CONTROL, Network = _module.HEARTH, _module.IS_CONTROL, _module.Network
create_root_package = _module.create_root_package
create_package, exit_with, fetch_url = _module.create_package, _module.exit_with, _module.fetch_url
format_toml, summarize_result, wait_until = _module.format_toml, _module.summarize_result, _module.wait_until


def is_healthy(network, *names):
    return all(network.fetch_health(name)[0] == 200 for name in names)
