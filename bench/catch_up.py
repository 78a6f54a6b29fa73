"""A consumer starts behind a backlog on the nodes' disks, while the appends continue.

It prints the consumer's rate, and the append latency before and during the catch-up.
"""

import re
import subprocess
import time
from pathlib import Path

from local_cluster import Cluster, create_parser, require_success, split_cpus, start_cluster, use_cpus

SOURCE = "CatchUpConsumer.java"


def read_disk_bytes(cluster: Cluster) -> int:
    """Returns what the nodes have read from their disks, without the page cache's hits."""
    texts = [Path(f"/proc/{node['pid']}/io").read_text() for node in cluster.nodes.values()]
    return sum(int(re.search(r"(?m)^read_bytes: (\d+)", text)[1]) for text in texts)


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("catch_up", __doc__)
    add_flag = parser.add_argument
    add_flag("--logs", type=int, default=3000, help="default: %(default)s")
    add_flag("--rate", type=int, default=100_000, help="records/s of 1,000 bytes; default: %(default)s")
    add_flag("--skew", type=float, default=2, help="1 is uniform; default: %(default)s")
    add_flag("--backlog-seconds", type=float, default=45, help="default: %(default)s")
    add_flag("--node-capacity", default="12GiB", help="default: %(default)s")
    add_flag("--group", action="store_true", help="run the consumer as the one instance of a group")
    add_flag("--consumer-option", action="append", default=[], help="a JVM option of the consumer")
    add_flag("--consumer-cores", type=int, default=0, help="reserves cores for the consumer; default: none")
    options = parser.parse_args(arguments)
    cluster_cpus, consumer_cpus = split_cpus(options.consumer_cores)
    with use_cpus(cluster_cpus), start_cluster(options, "--node-capacity", options.node_capacity) as cluster:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        load = [options.logs, options.rate, options.skew]
        writer = cluster.start_client(SOURCE, "write", *load, "hold", **pipes)

        def end_phase(name: str) -> None:
            print(name, file=writer.stdin)
            print(writer.stdout.readline(), end="", flush=True)

        print(writer.stdout.readline(), end="", flush=True)
        for phase in ("warm-up", "before"):
            time.sleep(options.backlog_seconds / 2)
            end_phase(phase)
        mode = "group" if options.group else "single"
        start_bytes = read_disk_bytes(cluster)
        with use_cpus(consumer_cpus):
            reader = cluster.start_client(
                SOURCE, "read", options.logs, mode, jvm_options=options.consumer_option, **pipes
            )
        reader.stdout.readline()
        end_phase("consumer start")
        print(reader.stdout.readline(), end="", flush=True)
        end_phase("during")
        print(reader.stdout.read(), end="")
        require_success(reader)
        print(f"diskReadMB={(read_disk_bytes(cluster) - start_bytes) / 1e6:.0f}")
        writer.stdin.close()
        require_success(writer)
