#!/usr/bin/env python3
"""Prints the figures of the JSON lines of count-simulated or of `bench/run-scenario scale-counts`."""

import argparse
import json
import re
import statistics
from collections import Counter
from collections.abc import Callable, Hashable
from pathlib import Path

RECEIVED_METRIC = re.compile(r'puffin_network_received_messages_total\{type="(\w+)"\}')


def read_phases(path: Path) -> dict[str, dict]:
    return {phase["phase"]: phase for phase in map(json.loads, path.read_text().splitlines())}


def sum_rows(phase: dict, field: str, get_key: Callable[[dict], Hashable | None]) -> Counter:
    """Returns rates per second. Rows for which get_key returns None are omitted."""
    totals = Counter()
    for row in phase["rows"]:
        if (key := get_key(row)) is not None:
            totals[key] += row[field] / phase["seconds"]
    return totals


def compute_peer_rates(phase: dict) -> Counter:
    """Returns the messages per second that all nodes receive from nodes, by type."""
    if "peerTotals" in phase:
        return Counter({name: totals[0] / phase["seconds"] for name, totals in phase["peerTotals"].items()})
    totals = Counter()
    for node in phase["nodes"]:
        totals.update({match[1].upper(): rate for name, rate in node.items() if (match := RECEIVED_METRIC.match(name))})
    return totals - sum_rows(phase, "messageCount", lambda row: row["type"] if row["direction"] == "sent" else None)


def list_node_rates(phase: dict) -> list[float]:
    if "nodeReceivedCounts" in phase:
        return [count / phase["seconds"] for count in phase["nodeReceivedCounts"]]
    return [sum(rate for name, rate in node.items() if RECEIVED_METRIC.match(name)) for node in phase["nodes"]]


def compute_cross_zone_rates(phase: dict) -> Counter:
    """Returns frame bytes per second, without TCP/IP and TLS overhead."""
    totals = sum_rows(phase, "byteCount", lambda row: f"{row['role']}:{row['type']}" if row["isCrossZone"] else None)
    if "peerTotals" in phase:
        totals.update({f"peer:{name}": values[2] / phase["seconds"] for name, values in phase["peerTotals"].items()})
    else:
        totals["peer:all"] = phase["sockets"]["peerCrossZoneBytes"]
    return totals


def format_rates(rates: Counter, divisor: float, digit_count: int = 1, type_count: int = 12) -> str:
    items = [f"{name}={rate / divisor:.{digit_count}f}" for name, rate in rates.most_common(type_count)]
    return f"{rates.total() / divisor:.{digit_count}f} ({' '.join(items)})"


def format_distribution(values: list[float]) -> str:
    return f"median={statistics.median(values):.0f} mean={statistics.mean(values):.0f} max={max(values):.0f}"


def print_phase(phase: dict) -> None:
    client_count, node_count, seconds = phase["clientCount"], phase["nodeCount"], phase["seconds"]
    events = {name: count for name, count in phase["events"].items() if count}
    print(f"-- {phase['phase']}: nodes={node_count} clients={client_count} seconds={seconds:.1f} {events}")
    if phase.get("takeoverMillis"):
        print("takeover ms, p50/p99/maximum:", "/".join(f"{millis:.1f}" for millis in phase["takeoverMillis"]))
    connections = Counter(phase["connections"])
    per_client = Counter({name: count for name, count in connections.items() if "consumer" not in name})
    print("connections per client:", format_rates(per_client, client_count))
    print("connections of the consumer:", dict(connections - per_client))
    for field in ("usedConnections", "subscribedConnections"):
        counts = Counter({name: count for name, count in phase.get(field, {}).items() if "consumer" not in name})
        print(f"  {field}:", format_rates(counts, client_count))
    node_connections = phase.get("nodeConnections") or [node["puffin_network_connections"] for node in phase["nodes"]]
    print("connections per node:", format_distribution(node_connections), "clientConnects:", phase["connectCount"])
    for direction in ("sent", "received"):
        rows = [row for row in phase["rows"] if row["direction"] == direction and row["role"] != "consumer"]
        rates = sum_rows(phase | {"rows": rows}, "messageCount", lambda row: f"{row['role']}:{row['type']}")
        print(f"messages/s {direction} per client:", format_rates(rates, client_count))
    rates = sum_rows(phase, "messageCount", lambda row: row["type"] if row["role"] == "consumer" else None)
    print("messages/s of the consumer:", format_rates(rates, 1))
    print("messages/s received per node:", format_distribution(list_node_rates(phase)))
    print("  from nodes:", format_rates(compute_peer_rates(phase), node_count))
    state_types = ("CLUSTER_DELTA", "CLUSTER_STATE_RESPONSE")
    rates = sum_rows(phase, "byteCount", lambda row: row["type"] if row["type"] in state_types else None)
    print("state bytes per client in this phase:", format_rates(rates, (client_count + 1) / seconds, 0))
    cross_zone_rates = compute_cross_zone_rates(phase)
    if events.get("records", 0) > 100:
        payload_rate = events["records"] * phase.get("payloadBytes", 1024) / seconds
        print("cross-zone bytes per payload byte:", format_rates(cross_zone_rates, payload_rate, 4))
    else:
        print("cross-zone bytes/s per node:", format_rates(cross_zone_rates, node_count, 0, 6))
    if "nodes" in phase:
        for name, factor in (("cpu_seconds_total", 1000), ("puffin_network_writes_total", 1), ("puffin_replicas", 1),
                             ("puffin_storage_written_bytes_total", 1), ("puffin_fsyncs_total", 1)):
            print(f"{name} x {factor}:", format_distribution([node.get(name, 0) * factor for node in phase["nodes"]]))
        print("ZooKeeper per second:", {name: round(rate, 1) for name, rate in phase["zookeeper"].items()})
        print("connections between nodes:", phase["sockets"]["peerConnectionCount"])
    else:
        names = ("stateBytes", "stateChangeCount", "metadataWriteCount", "metadataSentBytes")
        print({name: phase[name] for name in names})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--phases", default="no-clients,load,idle")
    options = parser.parse_args()
    for path in options.paths:
        print("==", path.name)
        for name, phase in read_phases(path).items():
            if name in options.phases.split(","):
                print_phase(phase)
