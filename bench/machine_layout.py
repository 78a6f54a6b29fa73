"""The addresses and identities of a benchmark on several machines."""

import argparse
import json
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

ZONES = "abc"


@dataclass(frozen=True)
class Node:
    id: str
    zone: str
    host: str
    port: int

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def admin_address(self) -> str:
        return f"127.0.0.1:{self.port + 1}"

    @property
    def probe_port(self) -> int:
        return self.port + 2


def fetch_cluster_id(options: argparse.Namespace, client_flags: list) -> str:
    """`cluster status` prints the id even while it exits with 1 for an unhealthy cluster."""
    command = [options.home / "bin/puffin", "cluster", "status", "--output=json", *client_flags]
    while not (status := subprocess.run(command, capture_output=True, text=True)).stdout:
        if time.time() > options.start_time:
            sys.exit(f"error: no cluster id by --start-time: {status.stderr}")
        time.sleep(0.5)
    return json.loads(status.stdout)["clusterId"]


class Layout:
    """Divides both host lists into three contiguous zones. Every process has its own ports."""

    def __init__(self, node_hosts: list[str], writer_count: int, base_port: int):
        self.nodes_per_zone = len(node_hosts) // len(ZONES)
        self.writer_count = writer_count
        self.cluster_id: str | None = None
        self.nodes = []
        for index, host in enumerate(node_hosts):
            zone = ZONES[index // self.nodes_per_zone]
            node_id = f"{zone}{index % self.nodes_per_zone + 1}"
            self.nodes.append(Node(node_id, zone, host, base_port + 10 + 3 * index))
        self.first_nodes = self.nodes[:: self.nodes_per_zone]
        self.zookeeper_addresses = [
            f"{node.host}:{base_port + 3 * index}" for index, node in enumerate(self.first_nodes)
        ]

    def get_writer_zone(self, writer_index: int) -> str:
        return ZONES[writer_index * len(ZONES) // self.writer_count]

    def list_peers(self, writer_index: int) -> list[Node]:
        """Returns one node per zone, so that the writers divide evenly among the nodes."""
        return self.nodes[writer_index % self.nodes_per_zone :: self.nodes_per_zone]

    def list_client_flags(self, writer_index: int, options: argparse.Namespace) -> list:
        """The first call waits until a node answers with the cluster id."""
        flags = ["--endpoints", ",".join(node.address for node in self.list_peers(writer_index))]
        if options.tls:
            key_file = options.tls / "bench.pem"
            flags += ["--tls-certificate", key_file, "--tls-key", key_file]
            flags += ["--tls-ca", options.tls / "ca.crt"]
        self.cluster_id = self.cluster_id or fetch_cluster_id(options, flags)
        return [*flags, "--cluster-id", self.cluster_id]

    def issue_certificates(self, puffin: Path, directory: Path) -> None:
        command = [puffin, "certificate", "issue", "--directory", directory]
        subprocess.run([*command, "--principal", "bench"], check=True)
        for node in self.nodes:
            subprocess.run([*command, "--node", node.id, "--host", node.host], check=True)
