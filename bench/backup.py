"""Measures a backup: the appends beside it, its recovery point, its catch-up and its restore.

The records are random bytes, which do not compress. An idle consumer holds all of them, so the
first copy and the restore include the truncated ones.
"""

import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from local_cluster import Cluster, create_parser, require_success, split_cpus, start_cluster, use_cpus, wait_until

WRITER_SOURCE = "CatchUpConsumer.java"
RECORD_BYTES = 1000


def read_metric(port: int, name: str) -> float:
    """Returns 0 until the instance answers."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as response:
            return float(re.search(rf"(?m)^puffin_backup_{name}\S* (\S+)", response.read().decode())[1])
    except OSError:
        return 0


def measure_age_seconds(port: int) -> float:
    watermark_seconds = read_metric(port, "watermark_timestamp_seconds")
    return time.time() - watermark_seconds


def read_cpu_seconds(process: subprocess.Popen) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def measure_steady_state(instance: subprocess.Popen, port: int, seconds: float) -> None:
    start, start_cpu = time.monotonic(), read_cpu_seconds(instance)
    start_count = read_metric(port, "uploads_total")
    ages = []
    while time.monotonic() - start < seconds:
        ages.append(measure_age_seconds(port))
        time.sleep(0.05)
    ages.sort()
    print(
        f"recovery point: p50={ages[len(ages) // 2]:.2f}s p99={ages[len(ages) * 99 // 100]:.2f}s"
        f" uploadsPerSecond={(read_metric(port, 'uploads_total') - start_count) / seconds:.0f}"
        f" cores={(read_cpu_seconds(instance) - start_cpu) / seconds:.1f}",
        flush=True,
    )


def measure_catch_up(instance: subprocess.Popen, port: int) -> None:
    """Counts from the first upload until the watermark is current again."""
    wait_until(lambda: read_metric(port, "uploads_total") > 0)
    start_cpu = read_cpu_seconds(instance)
    seconds = wait_until(lambda: measure_age_seconds(port) < 5, 600, 0.1)
    print(
        f"catch-up: seconds={seconds} MBPerSecond={read_metric(port, 'payload_bytes') / 1e6 / seconds:.0f}"
        f" cores={(read_cpu_seconds(instance) - start_cpu) / seconds:.1f}",
        flush=True,
    )


def write_backup(cluster: Cluster, options, store: str) -> None:
    port = options.base_port + 40
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    mode = "release" if options.no_idle_consumer else "hold"
    writer = cluster.start_client(WRITER_SOURCE, "write", options.logs, options.rate, 2, mode, **pipes)
    writer.stdout.readline()

    def end_phase(name: str) -> None:
        print(name, file=writer.stdin)
        print(writer.stdout.readline().strip(), f"endUnixMs={time.time() * 1000:.0f}", flush=True)

    def run_phase(name: str) -> None:
        time.sleep(options.phase_seconds)
        end_phase(name)

    run_phase("warm-up")
    run_phase("before")
    with use_cpus(options.instance_cpus):
        if options.plain_consumer:
            instance = cluster.start_client(WRITER_SOURCE, "follow", options.logs)
        else:
            flags = ["--prefix", "ledger/", "--store", store, "--metrics-listen", f"127.0.0.1:{port}"]
            instance = cluster.start_command("backup", "start", *flags)
    if not options.plain_consumer:
        measure_catch_up(instance, port)
        end_phase("first copy")
    run_phase("second warm-up")
    if options.plain_consumer:
        time.sleep(options.phase_seconds)
    else:
        measure_steady_state(instance, port, options.phase_seconds)
    end_phase("during")
    instance.send_signal(signal.SIGTERM)
    instance.wait()
    end_phase("stop")
    run_phase("after")
    writer.stdin.close()
    require_success(writer)


def measure_restore(cluster: Cluster, store: str) -> None:
    """Includes the start of the command."""
    start = time.monotonic()
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    restore = cluster.start_command("backup", "restore", "--store", store, "--yes", **pipes)
    messages = restore.stderr.read()
    seconds = time.monotonic() - start
    sys.stderr.write(messages)
    require_success(restore)
    megabytes = int(re.search(r"with (\d+) records", messages)[1]) * RECORD_BYTES / 1e6
    print(f"restore: MB={megabytes:.0f} seconds={seconds:.1f} MBPerSecond={megabytes / seconds:.0f}")


def run_measurement(arguments: list[str]) -> None:
    parser = create_parser("backup", __doc__)
    add_flag = parser.add_argument
    add_flag("--logs", type=int, default=3000, help="default: %(default)s")
    add_flag("--rate", type=int, default=100_000, help="records/s of 1,000 bytes; default: %(default)s")
    add_flag("--phase-seconds", type=float, default=15, help="default: %(default)s")
    add_flag("--node-capacity", default="12GiB", help="default: %(default)s")
    add_flag("--store", help="the URL of an empty store; default: a directory under $TMPDIR")
    add_flag("--zone-rtt", help="default: none")
    add_flag("--instance-cores", type=int, default=0, help="reserves cores for the instance; default: none")
    add_flag("--plain-consumer", action="store_true", help="replaces the backup, for a comparison")
    add_flag("--no-idle-consumer", action="store_true", help="lets the nodes release truncated records")
    add_flag("--skip-restore", action="store_true")
    options = parser.parse_args(arguments)
    cluster_cpus, options.instance_cpus = split_cpus(options.instance_cores)
    flags = ["--node-capacity", options.node_capacity]
    flags += ["--zone-rtt", options.zone_rtt] if options.zone_rtt else []
    with tempfile.TemporaryDirectory(prefix="puffin-backup.") as directory:
        store = options.store or f"file://{directory}"
        with use_cpus(cluster_cpus), start_cluster(options, *flags) as cluster:
            cluster.environment["PUFFIN_ZONE"] = "a"
            write_backup(cluster, options, store)
        if options.plain_consumer or options.skip_restore:
            return
        with start_cluster(options, *flags) as cluster:
            cluster.environment["PUFFIN_ZONE"] = "a"
            measure_restore(cluster, store)
