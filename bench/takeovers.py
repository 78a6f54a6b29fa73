"""Takes over logs in turn, on nodes with 128 MiB of heap.

Every 10 s it prints the replicas and the written bytes of node a1.
"""

import signal
import subprocess

from local_cluster import create_parser, require_success, start_cluster

METRICS = ("puffin_replicas", "puffin_storage_written_bytes_total")


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("takeovers", __doc__)
    parser.add_argument("log_count", type=int)
    parser.add_argument("rate", type=int, help="takeovers/s")
    parser.add_argument("seconds", type=int)
    parser.add_argument("records", choices=["retain", "truncate", "hold"])
    parser.add_argument("--kill-zone", action="store_true", help="zone c is down")
    options = parser.parse_args(arguments)
    flags = ["--node-capacity", "2GiB", "--partitions", 16]
    with start_cluster(options, *flags, PUFFIN_JAVA_OPTS="-Xmx128m") as cluster:
        if options.kill_zone:
            cluster.send_signal("c1", signal.SIGKILL)
        load = [options.log_count, options.rate, options.seconds, options.records]
        client = cluster.start_client("TakeOverLogs.java", *load, stdout=subprocess.PIPE, text=True)
        for line in client.stdout:
            values = [f"{name}={cluster.wait_for_metric('a1', name)}" for name in METRICS]
            print(line.strip(), *values, flush=True)
        require_success(client)
