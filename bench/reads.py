"""Fills a local cluster of three nodes with interleaved logs, then measures reads under live load.

The phases are `replay` and `tail`, which read the logs at once from one node and verify every byte,
`repair`, which wipes a node, `repair-with-replay`, `repair-with-tail`, `scrub`, and `resume`, which
fills the nodes and truncates the largest log. Each prints one JSON line. `liveWorstWindowP99Ms` is
over the worst 10 s of the phase, or the whole of a shorter one. The cluster directory is created
under $TMPDIR.
"""

import json
import math
import re
import shutil
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import report
from local_cluster import create_parser, start_cluster, wait_until

REPAIRED_BYTES = "puffin_repaired_bytes_total"


class Run:
    """One cluster and its live load."""

    def __init__(self, cluster, options):
        self.cluster = cluster
        self.options = options
        self.result_directory = cluster.directory / "results"
        self.live_start_time = 0.0

    def start_client(self, mode, log_count, *arguments):
        return self.cluster.start_client(
            "ReplayLogs.java", mode, log_count, self.options.record_bytes, *arguments,
            jvm_options=["-XX:+UseParallelGC", "-XX:+AlwaysPreTouch"], stdout=subprocess.PIPE,
        )

    def write_logs(self):
        options = self.options
        record_count = options.megabytes * 10**6 // options.record_bytes
        if self.start_client("write", options.logs, record_count, options.skew).wait():
            sys.exit("Writing the logs failed")
        wait_until(self.cluster.is_repaired, 600, 0.2)

    def start_live_load(self):
        command = ["bench", "run", "--logs", 3334, "--duration", "900s"]
        command += ["--rate", self.options.rate, "--warm-up", "6s"]
        command += ["--result-directory", self.result_directory]
        progress_path = self.cluster.directory / "progress.log"
        with open(progress_path, "w") as progress:
            self.cluster.start_command(*command, stdout=subprocess.DEVNULL, stderr=progress)
        wait_until(lambda: "\nmeasured" in progress_path.read_text(), poll_seconds=0.2)
        start_text = re.search(r"Measuring for \d+ s from (\S+),", progress_path.read_text())[1]
        self.live_start_time = datetime.fromisoformat(start_text).timestamp()

    def summarize_phase(self, size_bytes, start_time, seconds):
        result = {"megabytesPerSecond": round(size_bytes / seconds / 1e6)}
        result["seconds"] = round(seconds, 1)
        if self.options.rate:
            start_second = int(start_time - self.live_start_time)
            end_second = math.ceil(start_time + seconds - self.live_start_time)
            # The generator writes a second's result up to 2 s after its end.
            time.sleep(max(0, self.live_start_time + end_second + 2 - time.time()))
            live = report.merge_results(self.result_directory, [start_second, end_second])
            result["liveWorstWindowP99Ms"] = live["phases"][1]["worstWindowP99Ms"]
            result["liveSlowestStage"] = live["phases"][1].get("slowestStage")
            result["liveP99MsBySecond"] = [
                second["latencyMs"]["p99"] for second in live["seconds"][start_second:end_second]
            ]
        return result

    def start_reader(self, mode):
        options = self.options
        return self.start_client(mode, options.read_logs or options.logs, options.clients)

    def measure_read(self, reader):
        output = reader.communicate()[0]
        if reader.returncode:
            return {"hasFailed": True}
        result = json.loads(output)
        size_bytes = result["recordCount"] * self.options.record_bytes
        summary = self.summarize_phase(size_bytes, result["startTime"], result["seconds"])
        return {**summary, "maxPageWaitSeconds": result["maxPageWaitSeconds"]}

    def measure_repair(self, read_mode):
        """The time runs from the node's first copied record to its last."""
        cluster = self.cluster
        node = cluster.nodes["b1"]
        cluster.send_signal("b1", signal.SIGKILL)
        cluster.wait_for_exit("b1")
        shutil.rmtree(node["dataDirectory"])
        cluster.run_command("node", "format", "--config", str(cluster.directory / "b1.yaml"))
        cluster.start_node("b1")
        wait_until(lambda: cluster.read_metric("b1", REPAIRED_BYTES), poll_seconds=0.1)
        reader = self.start_reader(read_mode) if read_mode else None
        start_time = time.time()
        seconds = wait_until(self.has_copied_everything, self.options.timeout, 0.1)
        result = self.summarize_phase(cluster.wait_for_metric("b1", REPAIRED_BYTES), start_time, seconds)
        if reader:
            result[read_mode] = self.measure_read(reader)
        return result

    def measure_resume(self):
        client = self.start_client("resume", self.options.logs, self.options.skew)
        output = client.communicate(timeout=self.options.timeout)[0]
        return {"hasFailed": True} if client.returncode else json.loads(output)

    def measure_scrub(self):
        """Counts all disk reads of a node, once sorting has had 20 s to finish."""
        io_path = Path(f"/proc/{self.cluster.nodes['a1']['pid']}/io")
        read_bytes = []
        for _ in range(2):
            time.sleep(20)
            read_bytes.append(int(re.search(r"(?m)^read_bytes: (\d+)", io_path.read_text())[1]))
        return self.summarize_phase(read_bytes[1] - read_bytes[0], time.time() - 20, 20)

    def has_copied_everything(self):
        return (
            self.cluster.sum_metric(["b1"], REPAIRED_BYTES) >= self.options.megabytes * 10**6
            and self.cluster.read_metric("b1", "puffin_under_replicated_records") == 0
        )


def parse_options(arguments):
    parser = create_parser("reads", __doc__)
    phases = ["replay", "tail", "repair", "repair-with-replay", "repair-with-tail"]
    phases += ["scrub", "resume"]
    parser.add_argument("phases", nargs="+", choices=phases)
    parser.add_argument("--megabytes", type=int, default=2000, help="payload of all old logs")
    parser.add_argument("--record-bytes", type=int, default=1000)
    parser.add_argument("--logs", type=int, default=3334, help="a node's share of 40,000 logs")
    parser.add_argument("--skew", type=float, default=2, help="log index = logs x uniform^SKEW")
    parser.add_argument("--read-logs", type=int, help="default: all")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--rate", type=int, default=100_000, help="live appends per second")
    parser.add_argument("--cache-size", help="storage.cacheSize of the nodes")
    parser.add_argument("--node-capacity", default="8GiB")
    parser.add_argument("--timeout", type=int, default=600, help="seconds for a repair or resume")
    return parser.parse_args(arguments)


def run_measurement(arguments: list[str]) -> int:
    options = parse_options(arguments)
    variables = {}
    if options.cache_size:
        variables["PUFFIN_CONFIG_STORAGE_CACHE_SIZE"] = options.cache_size
    if "scrub" in options.phases:
        variables["PUFFIN_CONFIG_STORAGE_SCRUB_INTERVAL"] = "1s"
    has_failed = False
    with start_cluster(options, "--node-capacity", options.node_capacity, **variables) as cluster:
        run = Run(cluster, options)
        run.write_logs()
        if options.rate:
            run.start_live_load()
        for phase in options.phases:
            if phase.startswith("repair"):
                result = run.measure_repair(phase.partition("-with-")[2])
            elif phase == "scrub":
                result = run.measure_scrub()
            elif phase == "resume":
                result = run.measure_resume()
            else:
                result = run.measure_read(run.start_reader(phase))
            line = json.dumps({"phase": phase, **result})
            print(line, flush=True)
            has_failed |= "hasFailed" in line
    return int(has_failed)
