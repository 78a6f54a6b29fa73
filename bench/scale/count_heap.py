"""Measures a node's live heap and work per log, segment, tombstone, tail or connection.

Prints one line per step of HeapSteps.java or ConnectionSteps.java. Further arguments are KEY=VALUE
options of that program.
"""

import re
from pathlib import Path

from local_cluster import create_parser, measure_live_heap_bytes, start_cluster
from scale.count_real import PIPES, sample_node

NODE_OPTIONS = "-XX:MaxRAM=3g -XX:MaxRAMPercentage=32 -XX:-UseTransparentHugePages"
WRITTEN_BYTES = "puffin_storage_written_bytes_total"
PROGRAMS = {"logs": "scale/HeapSteps.java", "connections": "scale/ConnectionSteps.java"}


def read_loop_cpu_seconds(pid: int) -> float:
    for task in Path(f"/proc/{pid}/task").iterdir():
        if (task / "comm").read_text().strip() == "puffin-node":
            return int((task / "schedstat").read_text().split()[0]) / 1e9
    raise LookupError(f"no event loop thread: pid={pid}")


def sample_work(node: dict) -> dict[str, float]:
    metrics = sample_node(node)
    message_count = sum(value for name, value in metrics.items() if "received_messages" in name)
    return metrics | {"loop_seconds": read_loop_cpu_seconds(node["pid"]), "message_count": message_count}


def run_measurement(arguments: list[str]) -> int:
    parser = create_parser("scale-heap", __doc__)
    parser.add_argument("subject", choices=PROGRAMS)
    parser.add_argument("--tls", action="store_true")
    options, program_options = parser.parse_known_args(arguments)
    flags = ["--node-capacity=512MiB", *(["--tls"] if options.tls else [])]
    with start_cluster(options, *flags, PUFFIN_JAVA_OPTS=NODE_OPTIONS, PUFFIN_CONFIG_WARM_UP_DURATION="0") as cluster:
        node = cluster.nodes["a1"]
        jvm_options = ["-Xmx3g", "-XX:+UseCompactObjectHeaders"]
        process = cluster.start_client(PROGRAMS[options.subject], *program_options, jvm_options=jvm_options, **PIPES)
        before = sample_work(node)
        for line in process.stdout:
            after = sample_work(node)
            resident_kib = re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]
            print(
                f"{line.strip()}: seconds={after['seconds_total'] - before['seconds_total']:.1f}",
                f"replicas={after['puffin_replicas']:.0f} connections={after['puffin_network_connections']:.0f}",
                f"nodeHeapBytes={measure_live_heap_bytes(node['pid'])} nodeResidentKiB={resident_kib}",
                f"clientHeapBytes={measure_live_heap_bytes(process.pid)}",
                f"cpuSeconds={after['cpu_seconds_total'] - before['cpu_seconds_total']:.2f}",
                f"loopCpuSeconds={after['loop_seconds'] - before['loop_seconds']:.2f}",
                f"messages={after['message_count'] - before['message_count']:.0f}",
                f"writtenBytes={after[WRITTEN_BYTES] - before[WRITTEN_BYTES]:.0f}",
                flush=True,
            )
            before = sample_work(node)
            process.stdin.write("\n")
            process.stdin.flush()
        return process.wait()
