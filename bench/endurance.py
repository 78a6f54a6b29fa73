"""Measures a node's memory and disk use in a local cluster of three nodes under `puffin bench run`.

Prints one JSON line per sample of node a1, then one per workload. Further flags go to every
`puffin bench run`. The cluster directory is created under $TMPDIR.
"""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import (
    HOME,
    create_parser,
    measure_live_heap_bytes,
    require_success,
    start_cluster,
    wait_until,
)

NODE_ID = "a1"
METRICS = {
    "replicaCount": "puffin_replicas",
    "appendedBytes": "puffin_appended_bytes_total",
    "writtenBytes": "puffin_storage_written_bytes_total",
    "usedBytes": "puffin_storage_used_bytes",
    "liveBytes": "puffin_storage_live_bytes",
    "fullRejectionCount": 'puffin_rejections_total{result="full"}',
}
SUMMARY_KEYS = [
    "ackedRecordsPerSecond",
    "latencyMs",
    "worstWindowP99Ms",
    "takeoverMs",
    "failedCount",
    "operationFailureCount",
    "violationCount",
    "unverifiedLogCount",
]


def print_sample(cluster, label, includes_heap):
    node = cluster.nodes[NODE_ID]
    sample = {"sample": label, "loadAverage": round(os.getloadavg()[0])}
    sample |= {key: int(cluster.wait_for_metric(NODE_ID, name)) for key, name in METRICS.items()}
    du_command = ["du", "-sB1", node["dataDirectory"]]
    disk_usage = subprocess.run(du_command, stdout=subprocess.PIPE, check=False)
    sample["directoryBytes"] = int(disk_usage.stdout.split()[0])
    status = Path(f"/proc/{node['pid']}/status").read_text()
    sample["residentBytes"] = int(re.search(r"VmRSS:\s*(\d+)", status)[1]) << 10
    if includes_heap:
        sample["liveHeapBytes"] = measure_live_heap_bytes(node["pid"])
    print(json.dumps(sample), flush=True)


def run_workloads(cluster, names, run_flags, interval_seconds, includes_heap):
    """Runs the workloads concurrently, and samples the node until all have ended."""
    command = ["bench", "run", "--output", "json", "--keep-logs", *run_flags, "--workload"]
    writers = [
        cluster.start_command(
            *command, HOME / f"workloads/endurance/{name}.yaml", stdout=subprocess.PIPE
        )
        for name in names
    ]
    try:
        elapsed_seconds = 0
        while any(writer.poll() is None for writer in writers):
            time.sleep(1)
            elapsed_seconds += 1
            if elapsed_seconds % interval_seconds == 0:
                print_sample(cluster, f"{elapsed_seconds}s", includes_heap)
        for name, writer in zip(names, writers, strict=True):
            summary = json.load(writer.stdout)
            result = {"workload": name} | {key: summary.get(key) for key in SUMMARY_KEYS}
            print(json.dumps(result), flush=True)
    finally:
        for writer in writers:
            writer.terminate()


def measure_takeovers(cluster, run_flags):
    """The heap samples pause the node, so this scenario's latency is not representative."""
    run_workloads(cluster, ["takeovers"], ["--processes", "2", *run_flags], 30, True)


def measure_idle_logs(cluster, run_flags):
    print_sample(cluster, "empty", True)
    run_workloads(cluster, ["idle-logs"], run_flags, 30, False)
    # The node shrinks a log's index after two checkpoint intervals without a write.
    time.sleep(70)
    print_sample(cluster, "idle", True)


def measure_mixed_lifetimes(cluster, run_flags):
    run_workloads(cluster, ["short-lived", "long-lived"], run_flags, 2, False)


def measure_short_lifetimes(cluster, run_flags):
    run_workloads(cluster, ["short-lived"], run_flags, 2, False)


def measure_restart(cluster, run_flags):
    run_workloads(cluster, ["untruncated"], run_flags, 30, False)
    print_sample(cluster, "loaded", True)
    restart_node(cluster)


def measure_deleted_logs(cluster, _):
    print_sample(cluster, "empty", True)
    for start, end in [(0, 300_000), (300_000, 1_000_000)]:
        require_success(cluster.start_client("DeleteLogs.java", start, end))
        # The segments' tombstones expire after three tombstone generations of 30 s.
        time.sleep(100)
        print_sample(cluster, f"{end} logs", True)
    restart_node(cluster)


def restart_node(cluster):
    cluster.send_signal(NODE_ID, signal.SIGKILL)
    wait_until(lambda: cluster.read_metric(NODE_ID, "puffin_ready") is None)
    cluster.start_node(NODE_ID)
    seconds = wait_until(lambda: cluster.read_metric(NODE_ID, "puffin_ready") == 1)
    print(json.dumps({"restartSeconds": seconds}))
    print_sample(cluster, "restarted", True)


# Each scenario's function and default node capacity.
SCENARIOS = {
    "takeovers": (measure_takeovers, "2GiB"),
    "idle-logs": (measure_idle_logs, "8GiB"),
    "mixed-lifetimes": (measure_mixed_lifetimes, "512MiB"),
    "short-lifetimes": (measure_short_lifetimes, "2GiB"),
    "restart": (measure_restart, "48GiB"),
    "deleted-logs": (measure_deleted_logs, "1GiB"),
}


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("endurance", __doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--node-capacity")
    options, run_flags = parser.parse_known_args(arguments)
    run_scenario, default_capacity = SCENARIOS[options.scenario]
    capacity = options.node_capacity or default_capacity
    with start_cluster(options, "--node-capacity", capacity) as cluster:
        run_scenario(cluster, run_flags)
