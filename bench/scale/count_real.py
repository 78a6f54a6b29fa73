"""Counts the connections and messages of the customer's workload on real nodes.

Prints one JSON line per phase. Further arguments are KEY=VALUE options of CustomerWorkload.java.
"""

import json
import re
import socket
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Cluster, create_parser, start_cluster

SMALL_NODE_OPTIONS = (
    "-XX:MaxRAM=512m -Xms128m -Xmx128m -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages"
    " -XX:ActiveProcessorCount=2"
)
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


def sample_node(node: dict) -> dict[str, float]:
    with urllib.request.urlopen(node["adminUrl"] + "/metrics", timeout=30) as response:
        rows = [line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line.startswith("puffin_")]
    metrics = {series: float(value) for series, value in rows if "_bucket" not in series}
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return metrics | {"cpu_seconds_total": sum(map(int, fields[11:13])) / 100, "seconds_total": time.monotonic()}


def sample_zookeeper(cluster: Cluster) -> dict[str, float]:
    config = (cluster.directory / "a1.yaml").read_text()
    totals = {"seconds": time.monotonic()}
    for address in re.search(r"connectString: (\S+)", config)[1].split(","):
        host, port = address.split(":")
        with socket.create_connection((host, int(port)), timeout=10) as connection:
            connection.sendall(b"mntr")
            text = connection.makefile().read()
        for name in ("packets_received", "response_bytes", "proposal_count"):
            match = re.search(rf"(?m)^zk_{name}\t(\S+)", text)
            totals[name] = totals.get(name, 0) + (float(match[1]) if match else 0)
    return totals


def sample_sockets(cluster: Cluster) -> dict[str, float]:
    """Returns the TCP payload bytes and segments on the nodes' outgoing connections to other zones' nodes."""
    nodes = cluster.nodes.values()
    zone_by_pid = {node["pid"]: node["zone"] for node in nodes}
    zone_by_port = {node["port"]: node["zone"] for node in nodes}
    port_filter = f"dport >= :{min(zone_by_port)} and dport <= :{max(zone_by_port)}"
    text = subprocess.check_output(["ss", "-HOtinp", "state", "established", port_filter], text=True)
    totals = {"peerConnectionCount": 0, "peerCrossZoneBytes": 0, "peerCrossZoneSegments": 0}
    for line in text.splitlines():
        match = re.search(r"127\.0\.0\.1\]?:(\d+) +users:\(\(\"[^\"]*\",pid=(\d+)", line)
        target_zone = match and zone_by_port.get(int(match[1]))
        if target_zone and int(match[2]) in zone_by_pid:
            totals["peerConnectionCount"] += 1
            if zone_by_pid[int(match[2])] != target_zone:
                values = dict(re.findall(r"\b(bytes_sent|bytes_received|segs_out|segs_in):(\d+)", line))
                totals["peerCrossZoneBytes"] += sum(int(values.get(key, 0)) for key in ("bytes_sent", "bytes_received"))
                totals["peerCrossZoneSegments"] += sum(int(values.get(key, 0)) for key in ("segs_out", "segs_in"))
    return totals


def sample_cluster(cluster: Cluster) -> dict:
    with ThreadPoolExecutor(8) as executor:
        nodes = list(executor.map(sample_node, cluster.nodes.values()))
    return {"nodes": nodes, "zookeeper": sample_zookeeper(cluster), "sockets": sample_sockets(cluster)}


def compute_rates(previous: dict, current: dict) -> dict:
    """Returns counters as rates per second, and gauges unchanged."""
    nodes = []
    for before, after in zip(previous["nodes"], current["nodes"], strict=True):
        seconds = after["seconds_total"] - before["seconds_total"]
        rates = after | {name: (after[name] - before.get(name, 0)) / seconds for name in after if "_total" in name}
        nodes.append({name: round(value, 4) for name, value in rates.items() if value})
    seconds = current["zookeeper"]["seconds"] - previous["zookeeper"]["seconds"]
    rates = {
        group: {name: (value - previous[group][name]) / seconds for name, value in current[group].items()}
        for group in ("zookeeper", "sockets")
    }
    rates["sockets"]["peerConnectionCount"] = current["sockets"]["peerConnectionCount"]
    return rates | {"nodes": nodes, "nodeCount": len(nodes)}


def run_measurement(arguments: list[str]) -> int:
    parser = create_parser("scale-counts", __doc__)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--partitions", type=int, default=1024)
    parser.add_argument("--node-capacity", default="128MiB")
    parser.add_argument("--node-jvm-options", default=SMALL_NODE_OPTIONS)
    options, workload = parser.parse_known_args(arguments)
    flags = [f"--nodes-per-zone={options.nodes // 3}", f"--partitions={options.partitions}"]
    flags.append(f"--node-capacity={options.node_capacity}")
    variables = {"PUFFIN_JAVA_OPTS": options.node_jvm_options, "PUFFIN_CONFIG_WARM_UP_DURATION": "0"}
    with start_cluster(options, *flags, **variables) as cluster:
        previous = sample_cluster(cluster)
        jvm_options = ["-XX:MaxDirectMemorySize=3g"]
        process = cluster.start_client("scale/RealClients.java", *workload, jvm_options=jvm_options, **PIPES)
        for line in process.stdout:
            result, current = json.loads(line), sample_cluster(cluster)
            print(json.dumps(result | compute_rates(previous, current)), flush=True)
            previous = current
            if result["phase"] == "idle":
                return 0
    return 1
