"""Runs loads against a local cluster whose resources may be limited."""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import faults
import report
from local_cluster import Cluster, start_cluster

DISK_LATENCY_MICROS = 500


class Load:
    """A running `puffin bench run`. The constructor returns when its warm-up starts."""

    def __init__(self, cluster: Cluster, flags: str):
        self.directory = Path(tempfile.mkdtemp(dir=cluster.directory))
        command = [cluster.home / "bin/puffin", "bench", "run", *flags.split()]
        command += ["--result-directory", self.directory]
        self.process = subprocess.Popen(
            command, env=cluster.environment, stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE, text=True,
        )
        cluster.added_processes.append(self.process)
        lines = []
        for line in self.process.stderr:
            lines.append(line)
            if match := re.match(r"Measuring for \d+ s from (\S+),", line):
                self.start_time = datetime.fromisoformat(match[1]).timestamp()
                return
        raise SystemExit("error: the load did not start:\n" + "".join(lines[-5:]))

    def wait_for_result(self, *phase_starts: int) -> report.Result:
        _, messages = self.process.communicate()
        if self.process.returncode != 0:
            raise SystemExit("error: the load failed:\n" + messages[-2000:])
        return report.merge_results(self.directory, phase_starts)

    def count_by_second(self, counter_name: str) -> Counter[int]:
        counts = Counter()
        for path in self.directory.glob("*.jsonl"):
            for line in map(json.loads, path.read_text().splitlines()):
                if line["type"] == "Second":
                    counts[line["second"]] += line["counters"].get(counter_name, 0)
        return counts


@contextlib.contextmanager
def start_stress_cluster(
    options: argparse.Namespace, jvm_options: str, *flags: object
) -> Iterator[Cluster]:
    """The servers get jvm_options, and load the library that limit_disks needs."""
    with tempfile.TemporaryDirectory(prefix="puffin-faults.") as directory:
        variables = faults.build_io_fault_library(Path(directory))
        common_options = os.environ.get("PUFFIN_JAVA_OPTS", "")
        variables["PUFFIN_JAVA_OPTS"] = f"{common_options} {jvm_options}"
        with start_cluster(options, *flags, **variables) as cluster:
            cluster.environment["PUFFIN_JAVA_OPTS"] = common_options
            yield cluster


def limit_disks(cluster: Cluster, bytes_per_second: int) -> None:
    for node in cluster.nodes.values():
        path = Path(cluster.environment["IO_FAULT_DIRECTORY"], str(node["pid"]))
        path.write_text(f"{DISK_LATENCY_MICROS} 0 0 0 {bytes_per_second} 0")


def limit_cores(cluster: Cluster, core_count: int) -> None:
    """Gives the nodes the last cores, and every process that starts later the others."""
    cores = sorted(os.sched_getaffinity(0))
    core_list = ",".join(map(str, cores[-core_count:]))
    for node in cluster.nodes.values():
        command = ["taskset", "--all-tasks", "--cpu-list", "--pid", core_list, str(node["pid"])]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    os.sched_setaffinity(0, cores[:-core_count] or cores)


def count_conditions(cluster: Cluster) -> Counter[str]:
    """Counts the controller's changes so far: each condition that it published, and its moves."""
    text = "".join(path.read_text() for path in cluster.directory.glob("logs/??.log"))
    return Counter(re.findall(r"Node \S+ is (DOWN|SLOW|FULL)", text)) + Counter(
        MOVED=text.count("Moving partitions away")
    )
