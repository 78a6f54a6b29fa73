"""Limits the loopback traffic to TCP ports. Needs `unshare`, `ip` and `tc`."""

import os
import subprocess
import sys

NAMESPACE_VARIABLE = "PUFFIN_BENCH_HAS_NAMESPACE"


def enter_network_namespace() -> None:
    """Restarts this program in a network namespace of its own, so that no limit affects the machine."""
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_ports(ports: list[int], bytes_per_second: int) -> None:
    """All connections to a port share its limit, behind a queue of 20 ms."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, port in enumerate(ports, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {bytes_per_second}bps quantum 65536",
            f"qdisc add dev lo parent 1:{number} bfifo limit {bytes_per_second // 50}",
            f"filter add dev lo protocol ip u32 match ip dport {port} 0xffff flowid 1:{number}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def remove_limits() -> None:
    subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)
