"""Measures a gateway and the Python client on a temporary cluster. Run it as `bin/test-gateway --benchmark PHASE...`.

A phase is FORM:RATE:PAYLOAD_BYTES, and appends to new logs with a skewed popularity. The forms are `client` (the Java
client, without a gateway), `gateway` (the same Java program over gRPC), `python` and `asyncio`. With the suffix
`:consume`, one Python process then consumes the records. CPU times are in microseconds per record.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from processes import HOME, Cluster, Gateway, find_free_address

import puffinwal

DEFAULT_PHASES = ["client:12000:1000", "gateway:12000:1000", "python:12000:1000", "gateway:100000:1000:consume"]


def get_cpu_seconds(gateway):
    user_ticks, system_ticks = Path(f"/proc/{gateway.process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def create_load_command(form):
    if form in ("python", "asyncio"):
        return [sys.executable, Path(__file__).with_name("append_load.py"), form]
    options = [f"@{HOME}/conf/jvm/{name}.options" for name in ("common", "gateway")]
    java = Path(os.environ["JAVA_HOME"]) / "bin/java"
    return [java, *options, "-cp", HOME / "build/lib/*", Path(__file__).with_name("AppendLoad.java"), form]


def measure_appends(gateway, command, record_count):
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as process:
        process.stdout.readline()  # The warm-up has ended.
        start_cpu_seconds = get_cpu_seconds(gateway)
        report = json.loads(process.stdout.readline())
    return report | {"gatewayMicros": round((get_cpu_seconds(gateway) - start_cpu_seconds) / record_count * 1e6, 1)}


def measure_consumer(gateway, client, log_prefix, record_count):
    end_sequences = {}
    consumed_count = 0
    with client.open_consumer("benchmark", log_prefix) as consumer:
        start_times = time.monotonic(), time.process_time(), get_cpu_seconds(gateway)
        while consumed_count < record_count:
            pages = consumer.poll_pages(1)
            for log_name, records in pages:
                for sequence, record in enumerate(records, end_sequences.get(log_name, 0)):
                    assert record.sequence == sequence == int.from_bytes(record.payload[:8])
                end_sequences[log_name] = records[-1].sequence + 1
                consumed_count += len(records)
            consumer.commit_pages(pages)
        report = {
            "rate": round(record_count / (time.monotonic() - start_times[0])),
            "callerMicros": round((time.process_time() - start_times[1]) / record_count * 1e6, 1),
            "gatewayMicros": round((get_cpu_seconds(gateway) - start_times[2]) / record_count * 1e6, 1),
        }
    client.drop_consumer("benchmark")
    return report


def verify_and_delete_logs(client, log_names, expected_count):
    """Checks the record count and each log's last payload."""
    record_count = 0
    for log_name in log_names:
        writer = client.open_writer(log_name)
        record_count += writer.settled_end_sequence
        for record in writer.replay_records(max(0, writer.settled_end_sequence - 1)).iterate_records():
            assert record.sequence == int.from_bytes(record.payload[:8])
        writer.delete_log()
    assert record_count == expected_count


def print_report(name, report):
    print(name, *(f"{key}={value}" for key, value in report.items()), flush=True)


def run_phase(cluster, gateway, phase, log_prefix, arguments):
    form, rate, payload_bytes, *suffix = phase.split(":")
    command = [*create_load_command(form), cluster.endpoints if form == "client" else gateway.address, log_prefix]
    command += [arguments.logs, rate, payload_bytes, arguments.warm_up_seconds, arguments.seconds]
    print_report(f"{form}:{rate}:{payload_bytes}", measure_appends(gateway, command, int(rate) * arguments.seconds))
    record_count = int(rate) * (arguments.warm_up_seconds + arguments.seconds)
    with puffinwal.Client(gateway.address) as client:
        if suffix:
            report = measure_consumer(gateway, client, log_prefix, record_count)
            print_report(f"consume:{payload_bytes}", report)
        verify_and_delete_logs(client, [f"{log_prefix}{log}" for log in range(arguments.logs)], record_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("phases", nargs="*", default=DEFAULT_PHASES, metavar="PHASE", help="run in this order")
    parser.add_argument("--logs", type=int, default=400, help="the log count of each phase")
    parser.add_argument("--seconds", type=int, default=10, help="the measured interval of each phase")
    parser.add_argument("--warm-up-seconds", type=int, default=10, help="load before that interval")
    parser.add_argument("--node-capacity", default="8GiB", help="must hold the records of one phase")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), arguments.node_capacity)
        try:
            cluster.start_nodes()
            with Gateway(cluster, find_free_address()) as gateway:
                for index, phase in enumerate(arguments.phases):
                    run_phase(cluster, gateway, phase, f"benchmark-{index}/", arguments)
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
