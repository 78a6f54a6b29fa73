"""Measures the latency of small appends before and beside a writer that saturates the disks.

Three nodes have TLS, 1.5 ms between zones and disks of 125 MB/s. The bulk writer keeps 32 logs of
128 KiB records as busy as it may.
"""

import faults
import report
import stress
from local_cluster import create_parser

DISK_BYTES_PER_SECOND = 125_000_000
QUIET_SECONDS, BULK_WARM_UP_SECONDS, BULK_SECONDS = 10, 8, 12
SMALL_FLAGS = "--logs 600 --warm-up 15s --set truncation.interval=3s --set finalCheck.logFraction=0.1"
BULK_FLAGS = (
    f"--logs 32 --warm-up {BULK_WARM_UP_SECONDS - 4}s --duration {BULK_SECONDS + 4}s --set closedLoop=true"
    ' --set maxInFlightPerLog=16 --set recordSizes=[{"min":"128KiB","max":"128KiB","weight":1}]'
    " --set truncation.retention=100ms --set truncation.interval=1s --set finalCheck.logFraction=0.1"
)


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("noisy-neighbor", __doc__)
    parser.add_argument("--rate", type=int, default=6000, help="of the small appends")
    options = parser.parse_args(arguments)
    flags = ["--tls", "--zone-rtt", "1500us", "--node-capacity", "2GiB"]
    with stress.start_stress_cluster(options, "", *flags) as cluster:
        stress.limit_disks(cluster, DISK_BYTES_PER_SECOND)
        bulk_second = QUIET_SECONDS + BULK_WARM_UP_SECONDS
        duration = bulk_second + BULK_SECONDS
        small = stress.Load(cluster, f"{SMALL_FLAGS} --rate {options.rate} --duration {duration}s")
        faults.sleep_until(small.start_time + QUIET_SECONDS)
        bulk = stress.Load(cluster, BULK_FLAGS)
        result = small.wait_for_result(QUIET_SECONDS, bulk_second)
        bulk.wait_for_result()
        bulk_bytes = bulk.count_by_second("ACKED_BYTES")
        bulk_rate = sum(bulk_bytes[second] for second in range(BULK_SECONDS)) / BULK_SECONDS
    print(report.format_result(result))
    before, _, during = (float(phase["latencyMs"]["p99"]) for phase in result["phases"])
    print(f"p99Before={before} p99During={during} bulkMB/s={bulk_rate / 1e6:.0f} p99Ratio={during / before:.2f}")
