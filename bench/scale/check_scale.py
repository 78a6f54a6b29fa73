#!/usr/bin/env python3
"""Simulates 24 and 96 nodes at an equal load per node, and compares counts with their limits.

The counts are deterministic. The exit code is 1 if one exceeds a limit of --stage or of an earlier
stage. See docs/reference/benchmarking.md.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from summarize_counts import compute_peer_rates, list_node_rates, read_phases, sum_rows

NODE_COUNTS = (24, 96)
NODES_PER_CLIENT = 4
WORKLOAD = ["partitions=320", "logsPerClient=400", "ratePerClient=50", "payloadBytes=100", "bareSeconds=1",
            "warmUpSeconds=35", "loadSeconds=30", "idleSeconds=15"]
FAILURE_EVENTS = ("Failed", "refusedRecords")


def run_simulations(directory: Path) -> None:
    if not os.environ.get("SKIP_BUILD"):
        subprocess.run([Path(__file__).with_name("count-simulated"), "--build-only"], check=True)
    processes = []
    for node_count in NODE_COUNTS:
        command = [Path(__file__).with_name("count-simulated"), f"nodes={node_count}", *WORKLOAD]
        with (directory / f"{node_count}.jsonl").open("w") as output:
            command.append(f"clients={node_count // NODES_PER_CLIENT}")
            processes.append(subprocess.Popen(command, stdout=output, env=os.environ | {"SKIP_BUILD": "1"}))
    exit_codes = [process.wait() for process in processes]
    if any(exit_codes):
        sys.exit(f"error: a simulation failed: exitCodes={exit_codes}")


def compute_rate(phase: dict, roles: tuple[str, ...], message_type: str | None = None) -> float:
    """Returns the messages per second that all clients' loops with these roles send."""
    def select_row(row: dict) -> bool | None:
        return (row["direction"] == "sent" and row["role"] in roles and message_type in (None, row["type"])) or None
    return sum_rows(phase, "messageCount", select_row).total()


def count_connections(phase: dict, role: str) -> int:
    return sum(count for name, count in phase["connections"].items() if name.startswith(role))


def compute_figures(phases: dict[str, dict]) -> dict[str, float]:
    opens, load, idle = phases["open"], phases["load"], phases["idle"]
    client_count, node_count = load["clientCount"], load["nodeCount"]
    record_rate = load["events"]["records"] / load["seconds"]
    peer_rates = compute_peer_rates(idle)
    events = [event for phase in phases.values() for event in phase["events"].items()]
    return {
        "failedOperations": sum(count for name, count in events if name.endswith(FAILURE_EVENTS)),
        "crossZoneReadBytes": sum_rows(
            load, "byteCount", lambda row: (row["isCrossZone"] and row["type"] == "RECORDS") or None
        ).total(),
        "startPingsPerClient": compute_rate(opens, ("writer",), "PING") * opens["seconds"] / client_count,
        "idlePeerPingsPerNode": peer_rates["PING"] / node_count,
        "idlePeerQueriesPerNode": peer_rates["GET_STATUS"] / node_count,
        "cursorRequestsPerRecord": sum(
            compute_rate(load, ("consumer",), name) for name in ("STORE_CURSORS", "STORE_CURSOR_BATCH")
        ) / record_rate,
        "idleMessagesPerClient": compute_rate(idle, ("writer", "reader")) / client_count,
        "writerConnectionsPerClient": count_connections(load, "writer") / client_count,
        "readerConnectionsPerClient": count_connections(load, "reader") / client_count,
        "connectionsPerNode": sum(load["nodeConnections"]) / node_count,
        "nodeMessagesPerRecord": sum(list_node_rates(load)) / record_rate,
    }


# The stage and the greatest value with 96 nodes. A name that ends with Ratio is relative to 24 nodes.
LIMITS = {
    "failedOperations": (0, 0),
    "crossZoneReadBytes": (0, 0),
    "startPingsPerClient": (1, 600),
    "idlePeerPingsPerNode": (1, 90),
    "idlePeerQueriesPerNode": (1, 30),
    "cursorRequestsPerRecord": (1, 1),
    "idleMessagesPerClient": (2, 110),
    "writerConnectionsPerClient": (2, 12),
    "readerConnectionsPerClient": (2, 50),
    "connectionsPerNode": (2, 160),
    "nodeMessagesPerRecordRatio": (1, 1.15),
}


def run_check() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stage", type=int, default=2, choices=(0, 1, 2))
    parser.add_argument("--result-directory", type=Path, help="keeps the JSON lines")
    parser.add_argument("--summarize", action="store_true", help="only reads --result-directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="puffin-scale.") as temporary_directory:
        directory = options.result_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        if not options.summarize:
            run_simulations(directory)
        small, large = (compute_figures(read_phases(directory / f"{count}.jsonl")) for count in NODE_COUNTS)
    has_failed = False
    print(f"{'figure':28} {'24 nodes':>9} {'96 nodes':>9} {'value':>9} {'limit':>7} stage")
    for limit_name, (stage, limit) in LIMITS.items():
        name = limit_name.removesuffix("Ratio")
        value = large[name] if name == limit_name else large[name] / small[name]
        has_failed |= value > limit and stage <= options.stage
        result = "pass" if value <= limit else "FAIL"
        print(f"{limit_name:28} {small[name]:9.2f} {large[name]:9.2f} {value:9.2f} {limit:7} {stage:5} {result}")
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(run_check())
