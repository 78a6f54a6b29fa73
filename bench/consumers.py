"""One process follows logs that another appends to and truncates every 10 s.

Then the consumer's operations and commands are timed.
"""

import time

from local_cluster import Cluster, create_parser, require_success, start_cluster, wait_until


def measure_stopped_consumers(cluster: Cluster, options) -> None:
    source = "StoppedConsumers.java"
    require_success(cluster.start_client(source, "register", options.log_count, options.stopped))
    require_success(
        cluster.start_client(source, "write", options.log_count, options.rate, options.seconds)
    )


def measure_follower(cluster: Cluster, options) -> None:
    sizes = [options.log_count, options.record_bytes]
    follower = cluster.start_client("FollowLogs.java", "follow", *sizes, options.pause_seconds)
    wait_until(lambda: follower.poll() or "warehouse" in cluster.run_command("consumer", "list"))
    load = [options.rate, options.seconds, options.skew, options.start_delay_seconds]
    require_success(cluster.start_client("FollowLogs.java", "write", *sizes, *load))
    require_success(follower)
    for arguments in ("list", "describe warehouse", "drop warehouse --yes"):
        start_time = time.monotonic()
        cluster.run_command("consumer", *arguments.split())
        print(f"puffin consumer {arguments}: seconds={time.monotonic() - start_time:.2f}")


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("consumers", __doc__)
    add_flag = parser.add_argument
    add_flag("log_count", type=int)
    add_flag("rate", type=int, help="records/s")
    add_flag("seconds", type=int)
    add_flag("record_bytes", type=int, nargs="?", default=100, help="default: 100")
    add_flag("skew", type=float, nargs="?", default=1, help="default: 1, which is uniform")
    add_flag("pause_seconds", type=int, nargs="?", default=0, help="of the consumer; default: 0")
    add_flag("start_delay_seconds", type=int, nargs="?", default=0, help="of the appends; default: 0")
    add_flag("--stopped", type=int, metavar="COUNT",
             help="instead, this many consumers commit once and stop, and appends are timed")
    options = parser.parse_args(arguments)
    with start_cluster(options) as cluster:
        (measure_follower if options.stopped is None else measure_stopped_consumers)(cluster, options)
