"""Offers four times the capacity of six nodes whose CPU, disks or links bind.

It first measures the capacity with a short queue. The load is then half of that, except for the
overload. --limit network needs `unshare`, `ip` and `tc`.
"""

import argparse
import statistics

import links
import report
import stress
from local_cluster import Cluster, create_parser

LIMIT_BYTES_PER_SECOND = 25_000_000
NORMAL_SHARE = 0.5
START_SECOND = 10
LOAD_FLAGS = (
    "--processes 3 --logs 3000 --set truncation.retention=2s --set truncation.interval=3s"
    " --set finalCheck.logFraction=0.1"
)


def measure_capacity(cluster: Cluster) -> int:
    flags = "--warm-up 10s --duration 10s --set closedLoop=true --set maxInFlightPerLog=4"
    return int(stress.Load(cluster, f"{LOAD_FLAGS} {flags}").wait_for_result()["ackedRecordsPerSecond"])


def run_overload(cluster: Cluster, capacity: int, options: argparse.Namespace) -> None:
    end_second = START_SECOND + options.seconds
    duration = end_second + options.recovery_seconds
    factor = options.factor / NORMAL_SHARE
    points = [(0, 1), (START_SECOND * 1000, 1), (START_SECOND * 1000 + 1, factor)]
    points += [(end_second * 1000, factor), (end_second * 1000 + 1, 1)]
    curve = ",".join(f'{{"at":"{millis}ms","factor":{value}}}' for millis, value in points)
    conditions = stress.count_conditions(cluster)
    load = stress.Load(
        cluster,
        f"{LOAD_FLAGS} --rate {int(NORMAL_SHARE * capacity)} --warm-up 10s --duration {duration}s"
        f" --set rateCurve=[{curve}] --set takeovers.rate=5 --set takeovers.replay=none"
        " --set takeovers.gracefulFraction=0",
    )
    result = load.wait_for_result(START_SECOND, end_second)
    conditions = stress.count_conditions(cluster) - conditions
    acked_counts = load.count_by_second("ACKED_RECORDS")
    goodput = sum(acked_counts[second] for second in range(START_SECOND, end_second)) / options.seconds
    p99_values = [float(second["latencyMs"]["p99"]) for second in result["seconds"]]
    normal_p99 = max(100, 2 * statistics.median(p99_values[:START_SECOND]))
    slow_seconds = [second for second in range(end_second, duration) if p99_values[second] > normal_p99]
    print("acked:", *(acked_counts[second] * 100 // capacity for second in range(duration)))
    print(report.format_result(result))
    print(
        f"goodput={100 * goodput / capacity:.0f}%",
        f"slowestTakeover={report.format_number(result['takeoverMs']['max'])}",
        f"normalAfter={max(slow_seconds, default=end_second - 1) + 1 - end_second}s",
        *(f"{name.lower()}={conditions[name]}" for name in ("DOWN", "SLOW", "FULL", "MOVED")),
    )


def run_measurement(arguments: list[str]) -> int | None:
    parser = create_parser("overload", __doc__)
    parser.add_argument("--limit", choices=["cpu", "disk", "network"], default="cpu")
    parser.add_argument("--cores", type=int, default=2, help="of all nodes, with --limit cpu")
    parser.add_argument("--capacity", type=int, help="in records/s, instead of measuring it")
    parser.add_argument("--factor", type=float, default=4)
    parser.add_argument("--seconds", type=int, default=20, help="of the overload; 0 only measures the capacity")
    parser.add_argument("--recovery-seconds", type=int, default=30)
    parser.add_argument("--node-capacity", default="512MiB")
    options = parser.parse_args(arguments)
    if options.limit == "network":
        links.enter_network_namespace()
    flags = ["--nodes-per-zone", 2, "--node-capacity", options.node_capacity]
    # Six optimizing compilers would take the limited cores for minutes.
    jvm_options = f"-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount={options.cores} -XX:MaxRAM=2g"
    with stress.start_stress_cluster(options, jvm_options * (options.limit == "cpu"), *flags) as cluster:
        if options.limit == "cpu":
            stress.limit_cores(cluster, options.cores)
        elif options.limit == "disk":
            stress.limit_disks(cluster, LIMIT_BYTES_PER_SECOND)
        else:
            links.limit_ports([node["port"] for node in cluster.nodes.values()], LIMIT_BYTES_PER_SECOND)
        capacity = options.capacity or measure_capacity(cluster)
        print(f"capacity={capacity}", flush=True)
        if options.seconds:
            run_overload(cluster, capacity, options)
    return 0
