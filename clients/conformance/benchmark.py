"""Measures a gateway and the Python client on a temporary cluster. Run it as `bin/test-gateway --benchmark`.

The Java client first appends directly at --rate, and then Python processes do so through the gateway. Latency counts
from an append's scheduled time, so the difference includes Python's own delays. With --consume, one process then
reads the Python processes' records.
"""

import argparse
import json
import multiprocessing
import os
import random
import statistics
import tempfile
import time
from pathlib import Path

from processes import Cluster, Gateway, find_free_address, run_puffin

import puffinwal

PAYLOAD_BYTES = 1000
LOG_PREFIX = "benchmark/"


def get_cpu_seconds(pid):
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def append_records(address, process_index, arguments):
    """Returns the latencies after the warm-up, their elapsed time, and the CPU time and count of all appends."""
    rate = arguments.rate / arguments.processes
    warm_up_count = round(rate * arguments.warm_up_seconds)
    record_count = warm_up_count + round(rate * arguments.seconds)
    payload = random.randbytes(PAYLOAD_BYTES)
    latencies = []
    with puffinwal.Client(address) as client:
        log_count = arguments.logs // arguments.processes
        writers = [client.open_writer(f"{LOG_PREFIX}{process_index}/{index}") for index in range(log_count)]
        targets = random.choices(writers, [1 / (index + 1) for index in range(log_count)], k=record_count)
        start_cpu_seconds, start_time = time.process_time(), time.monotonic()
        for index, writer in enumerate(targets):
            scheduled_time = start_time + index / rate
            if (delay := scheduled_time - time.monotonic()) > 0:
                time.sleep(delay)
            while True:
                try:
                    outcome = writer.submit_record(payload)
                    break
                except puffinwal.BackpressureError:
                    writer.wait_for_capacity([payload])
            if index >= warm_up_count:
                outcome.add_done_callback(lambda _, start=scheduled_time: latencies.append(time.monotonic() - start))
        for writer in writers:
            writer.wait_for_commit()
        elapsed_seconds = time.monotonic() - start_time - arguments.warm_up_seconds
        cpu_seconds = time.process_time() - start_cpu_seconds
        assert sum(client.open_reader(writer.log_name).get_range().end_sequence for writer in writers) == record_count
    return latencies, elapsed_seconds, cpu_seconds, record_count


def measure_java(cluster, arguments):
    flags = [f"--logs={arguments.logs}", f"--rate={arguments.rate}", f"--duration={arguments.seconds}s"]
    flags += [f"--warm-up={arguments.warm_up_seconds}s", f"--endpoints={cluster.endpoints}", "--zone=a"]
    report = json.loads(run_puffin("bench", "run", *flags, "--output=json"))
    latency = report["latencyMs"]
    print(f"java: rate={report['ackedRecordsPerSecond']:.0f} p50Ms={latency['p50']:.2f} p99Ms={latency['p99']:.2f}")


def measure_appends(gateway, arguments):
    start_cpu_seconds = get_cpu_seconds(gateway.process.pid)
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        tasks = [(gateway.address, index, arguments) for index in range(arguments.processes)]
        latency_lists, elapsed_times, cpu_times, record_counts = zip(*pool.starmap(append_records, tasks), strict=True)
    gateway_cpu_seconds = get_cpu_seconds(gateway.process.pid) - start_cpu_seconds
    latencies = sum(latency_lists, [])
    percentiles = statistics.quantiles(latencies, n=100)
    record_count = sum(record_counts)
    print(
        f"python: rate={len(latencies) / max(elapsed_times):.0f}"
        f" p50Ms={percentiles[49] * 1e3:.2f} p99Ms={percentiles[98] * 1e3:.2f}"
        f" pythonCpuMicrosPerRecord={sum(cpu_times) / record_count * 1e6:.1f}"
        f" gatewayCpuMicrosPerRecord={gateway_cpu_seconds / record_count * 1e6:.1f}"
    )
    return record_count


def measure_consumer(gateway, record_count):
    end_sequences = {}
    consumed_count = 0
    with puffinwal.Client(gateway.address) as client, client.open_consumer("benchmark", LOG_PREFIX) as consumer:
        start_cpu_seconds, start_time = time.process_time(), time.monotonic()
        while consumed_count < record_count:
            pages = consumer.poll_pages(1)
            for log_name, records in pages:
                assert records[0].sequence == end_sequences.get(log_name, 0)
                assert all(len(record.payload) == PAYLOAD_BYTES for record in records)
                end_sequences[log_name] = records[-1].sequence + 1
                consumed_count += len(records)
            consumer.commit_pages(pages)
        print(
            f"consume: rate={record_count / (time.monotonic() - start_time):.0f}"
            f" pythonCpuMicrosPerRecord={(time.process_time() - start_cpu_seconds) / record_count * 1e6:.1f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rate", type=int, default=12_000, help="records per second, of all processes")
    parser.add_argument("--processes", type=int, default=1, help="Python processes that append")
    parser.add_argument("--logs", type=int, default=400, help="of all processes, with a skewed popularity")
    parser.add_argument("--seconds", type=int, default=20, help="the measured interval")
    parser.add_argument("--warm-up-seconds", type=int, default=15, help="load before that interval")
    parser.add_argument("--consume", action="store_true", help="then measure a consumer")
    arguments = parser.parse_args()

    # The Python processes truncate nothing, so that the consumer finds a backlog.
    record_bytes = arguments.rate * (arguments.seconds + arguments.warm_up_seconds) * PAYLOAD_BYTES
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), node_capacity=f"{1 + 3 * record_bytes // 2**30}GiB")
        try:
            cluster.start_nodes()
            measure_java(cluster, arguments)
            with Gateway(cluster, find_free_address()) as gateway:
                record_count = measure_appends(gateway, arguments)
                if arguments.consume:
                    measure_consumer(gateway, record_count)
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
