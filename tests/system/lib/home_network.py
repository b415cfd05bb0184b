"""A network on a public address, and hosts in homes whose routers masquerade and drop unsolicited packets."""
import json, os, subprocess

from operator_network import Network

SERVER_ADDRESS = "198.51.100.1"
ROUTER_RULES = """table ip router {
  chain outbound { type nat hook postrouting priority 100; oifname "wan0" masquerade; }
  chain inbound { type filter hook input priority 0; iifname "wan0" drop; }
}"""


def get_prefix(namespace):
    return ["ip", "netns", "exec", namespace]


def run_shell(script, namespace=None, stdin=None):
    prefix = get_prefix(namespace) if namespace else []
    return subprocess.run([*prefix, "sh", "-ec", script], input=stdin, text=True, check=True, stdout=subprocess.PIPE).stdout


def create_home(number, *hosts, subnet_number=None):
    """Creates the namespace `routerNUMBER`, and one for each of `hosts`, at 192.168.SUBNET_NUMBER.2 and upward."""
    router, subnet = f"router{number}", f"192.168.{subnet_number or number}"
    run_shell(f"ip netns add {router}; ip link add uplink{number} type veth peer name wan0 netns {router}; ip link set uplink{number} master wan up")
    run_shell(f"""ip link set lo up; ip address add 198.51.100.1{number}/24 dev wan0; ip link set wan0 up; ip link add lan type bridge
        ip address add {subnet}.1/24 dev lan; ip link set lan up; echo 1 >/proc/sys/net/ipv4/ip_forward; nft -f -""", router, ROUTER_RULES)
    for suffix, host in enumerate(hosts, 2):
        run_shell(f"""ip netns add {host}; ip -n {router} link add to-{host} type veth peer name eth0 netns {host}
            ip -n {router} link set to-{host} master lan up""")
        run_shell(f"ip link set lo up; ip address add {subnet}.{suffix}/24 dev eth0; ip link set eth0 up; ip route add default via {subnet}.1", host)


def read_byte_counts(host):
    """Returns the bytes that the interface of `host` has received and sent."""
    counts = json.loads(run_shell(f"ip -n {host} -json -statistics link show eth0"))[0]["stats64"]
    return counts["rx"]["bytes"], counts["tx"]["bytes"]


class HomeNetwork(Network):
    def __init__(self, **options):
        if run_shell("ip -o address show scope global"):
            raise RuntimeError("this network namespace has an interface other than loopback")
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            del os.environ[name]
        run_shell(f"mount -t tmpfs tmpfs /run; ip link add wan type bridge; ip address add {SERVER_ADDRESS}/24 dev wan; ip link set wan up")
        super().__init__(**options)

    def get_url(self, name):
        return super().get_url(name).replace("127.0.0.1", SERVER_ADDRESS)

    def start_process(self, name, host, *arguments):
        """Runs `hearth ARGUMENTS` on `host` until stop_nodes(name). Its output goes to network/NAME.log."""
        with open(f"network/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen([*get_prefix(host), self.binary, *arguments], stdout=log, stderr=log, stdin=subprocess.DEVNULL)
