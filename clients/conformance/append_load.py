"""The workload of AppendLoad.java, with the same arguments and output, for the forms "python" and "asyncio"."""

import asyncio
import json
import random
import sys
import time
from functools import partial

import puffinwal
import puffinwal.aio


class AppendLoad:
    def __init__(self, log_prefix, *numbers):
        log_count, self.rate, payload_bytes, warm_up_seconds, seconds = map(int, numbers)
        self.log_names = [f"{log_prefix}{log}" for log in range(log_count)]
        self.warm_up_count = self.rate * warm_up_seconds
        record_count = self.warm_up_count + self.rate * seconds
        self.log_by_record = [int((log_count + 1) ** random.random()) - 1 for _ in range(record_count)]
        self.payload_suffix = random.randbytes(payload_bytes - 8)
        self.latencies = []

    def iterate_appends(self):
        """Yields each append's scheduled time, log index and payload."""
        next_sequences = [0] * len(self.log_names)
        start_time = time.monotonic()
        self.start_time = start_time + self.warm_up_count / self.rate
        for record, log in enumerate(self.log_by_record):
            if record == self.warm_up_count:
                self.start_cpu_seconds = time.process_time()
                print("measuring", flush=True)
            yield start_time + record / self.rate, log, next_sequences[log].to_bytes(8) + self.payload_suffix
            next_sequences[log] += 1

    def record_commit(self, scheduled_time, _):
        if scheduled_time >= self.start_time:
            self.latencies.append(time.monotonic() - scheduled_time)

    def run_blocking(self, address):
        with puffinwal.Client(address) as client:
            writers = [client.open_writer(name) for name in self.log_names]
            for scheduled_time, log, payload in self.iterate_appends():
                if (delay := scheduled_time - time.monotonic()) > 0:
                    time.sleep(delay)
                try:
                    outcome = writers[log].submit_record(payload)
                except puffinwal.BackpressureError:
                    writers[log].wait_for_capacity([payload])
                    outcome = writers[log].submit_record(payload)
                outcome.add_done_callback(partial(self.record_commit, scheduled_time))
            for writer in writers:
                writer.wait_for_commit()
            self.print_report()

    async def run_asyncio(self, address):
        async with puffinwal.aio.Client(address) as client:
            writers = [await client.open_writer(name) for name in self.log_names]
            for record, (scheduled_time, log, payload) in enumerate(self.iterate_appends()):
                # A generator that is behind its schedule must also let the loop run.
                if (delay := scheduled_time - time.monotonic()) > 0 or record % 64 == 0:
                    await asyncio.sleep(delay)
                try:
                    outcome = writers[log].submit_record(payload)
                except puffinwal.BackpressureError:
                    await writers[log].wait_for_capacity([payload])
                    outcome = writers[log].submit_record(payload)
                outcome.add_done_callback(partial(self.record_commit, scheduled_time))
            for writer in writers:
                await writer.wait_for_commit()
            self.print_report()

    def print_report(self):
        seconds, cpu_seconds = time.monotonic() - self.start_time, time.process_time() - self.start_cpu_seconds
        latencies = sorted(self.latencies)
        report = {
            "rate": round(len(latencies) / seconds),
            "p50Ms": round(latencies[len(latencies) // 2] * 1e3, 2),
            "p99Ms": round(latencies[len(latencies) // 100 * 99] * 1e3, 2),
            "callerMicros": round(cpu_seconds / len(latencies) * 1e6, 1),
        }
        print(json.dumps(report))


if __name__ == "__main__":
    form, address, *load_arguments = sys.argv[1:]
    load = AppendLoad(*load_arguments)
    if form == "asyncio":
        asyncio.run(load.run_asyncio(address))
    else:
        load.run_blocking(address)
