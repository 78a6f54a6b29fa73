"""Controls a `puffin local` cluster on this machine."""

import argparse
import contextlib
import functools
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
PUFFIN = str(HOME / "bin/puffin")
METRIC_TIMEOUT_SECONDS = 120


def create_parser(name: str, description: str) -> argparse.ArgumentParser:
    """Returns a parser with the flags that all measurements on this machine share."""
    parser = argparse.ArgumentParser(
        f"bench/run-scenario {name}", description=description, allow_abbrev=False
    )
    parser.add_argument(
        "--home",
        type=lambda text: Path(text).resolve(),
        default=HOME,
        help="the checkout or installation to measure",
    )
    # Some machines assign ports to outgoing connections from 16384 on.
    parser.add_argument("--base-port", type=int, default=random.randrange(10000, 16000, 50))
    return parser


class Cluster:
    """A `puffin local` cluster, and the further processes that a measurement starts."""

    def __init__(self, home: Path, directory: Path, environment: dict[str, str]):
        self.home, self.directory, self.environment = home, directory, dict(environment)
        self.added_processes: list[subprocess.Popen] = []
        self.nodes: dict[str, dict] = {}

    def read_description(self) -> None:
        """Learns the processes that `puffin local start` has started last."""
        description = json.loads((self.directory / "cluster.json").read_text())
        endpoints = description["endpoints"].split(",")
        for node, address in zip(description["nodes"], endpoints, strict=False):
            self.nodes[node["id"]] = node | {"port": int(address.split(":")[1])}
        self.environment |= description.get("environment", {})

    def run_command(self, *arguments: object) -> str:
        command = [self.home / "bin/puffin", *map(str, arguments)]
        return subprocess.check_output(command, env=self.environment, text=True)

    def start_process(self, command: Iterable[object], **keywords) -> subprocess.Popen:
        process = subprocess.Popen(list(map(str, command)), env=self.environment, **keywords)
        self.added_processes.append(process)
        return process

    def start_command(self, *arguments: object, **keywords) -> subprocess.Popen:
        return self.start_process([self.home / "bin/puffin", *arguments], **keywords)

    def start_client(self, source_name: str, *arguments: object, **keywords) -> subprocess.Popen:
        """Runs a Java program of this directory on the measured version's client library."""
        java = Path(f"/proc/{self.nodes[keywords.pop('java_node_id', 'a1')]['pid']}/exe").resolve()
        library = self.home / ("lib" if (self.home / "lib").exists() else "build/lib")
        command = [java, f"@{self.home}/conf/jvm/common.options", "-Xms2g", "-Xmx2g"]
        command += [*keywords.pop("jvm_options", []), "-cp", library / "*"]
        return self.start_process([*command, HOME / "bench" / source_name, *arguments], **keywords)

    def start_node(self, node_id: str) -> None:
        """Does not wait for the node."""
        flags = ["--config", self.directory / f"{node_id}.yaml"]
        with (self.directory / "logs" / f"{node_id}.log").open("a") as log:
            process = self.start_command("node", "start", *flags, stdout=log, stderr=log)
        self.nodes[node_id]["pid"] = process.pid

    def add_node(self, template_id: str) -> None:
        """Starts a further node in the zone of template_id."""
        zone = self.nodes[template_id]["zone"]
        node_id = f"{zone}{len(self.list_node_ids(zone)) + 1}"
        port = max(node["port"] for node in self.nodes.values()) + 2
        address, admin_address = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
        config = (self.directory / f"{template_id}.yaml").read_text().replace(template_id, node_id)
        config = re.sub(r"Address: .*", f"Address: {address}", config)
        config = re.sub(r"admin.address: .*", f"admin.address: {admin_address}", config)
        config_path = self.directory / f"{node_id}.yaml"
        config_path.write_text(config)
        self.run_command("node", "add", f"{node_id}={zone}/{address}")
        self.run_command("node", "format", "--config", config_path)
        self.nodes[node_id] = {"zone": zone, "port": port, "adminUrl": f"http://{admin_address}"}
        self.environment["PUFFIN_ENDPOINTS"] += f",{address}"
        self.start_node(node_id)

    def list_node_ids(self, target: str) -> list[str]:
        """target is a node or a zone."""
        return [node_id for node_id, node in self.nodes.items() if target in (node_id, node["zone"])]

    @functools.cached_property
    def partition_count(self) -> int:
        return json.loads((self.directory / "spec.json").read_text())["partitionCount"]

    def send_signal(self, node_id: str, signal_number: int) -> None:
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def wait_for_exit(self, node_id: str) -> None:
        executable = Path(f"/proc/{self.nodes[node_id]['pid']}/exe")
        wait_until(lambda: not executable.exists())

    def read_metric(self, node_id: str, name: str) -> float | None:
        """Returns None if the node does not answer or does not report the metric yet."""
        try:
            url = self.nodes[node_id]["adminUrl"] + "/metrics"
            with urllib.request.urlopen(url, timeout=2) as response:
                match = re.search(rf"(?m)^{re.escape(name)} (\S+)", response.read().decode())
        except OSError:
            return None
        return float(match[1]) if match else None

    def wait_for_metric(self, node_id: str, name: str) -> float:
        """Repeats read_metric until it returns a value. A node's first scrape can exceed its timeout."""
        deadline = time.monotonic() + METRIC_TIMEOUT_SECONDS
        while (value := self.read_metric(node_id, name)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"node {node_id} did not report {name} within {METRIC_TIMEOUT_SECONDS} s")
            time.sleep(0.1)
        return value

    def sum_metric(self, node_ids: Iterable[str], name: str) -> float:
        return sum(self.read_metric(node_id, name) or 0 for node_id in node_ids)

    def is_repaired(self) -> bool:
        """Cheaper than `cluster health`, whose JVM would take CPU time from the nodes."""
        names = ["puffin_unsynchronized_partitions", "puffin_under_replicated_records"]
        return all(self.read_metric(node_id, name) == 0 for name in names for node_id in self.nodes)

    def kill_added_processes(self) -> None:
        for process in self.added_processes:
            process.kill()
            process.wait()


@contextlib.contextmanager
def start_cluster(
    options: argparse.Namespace, *flags: object, **server_variables: str
) -> Iterator[Cluster]:
    """Runs three nodes under $TMPDIR, and prints their logs at the end.

    flags go to `puffin local start`, whose environment includes server_variables.
    """
    with tempfile.TemporaryDirectory(prefix="puffin-bench.") as directory:
        cluster = Cluster(options.home, Path(directory), os.environ | server_variables)
        try:
            cluster.run_command(
                "local", "start", "--directory", directory, "--base-port", options.base_port, *flags
            )
            cluster.read_description()
            yield cluster
        finally:
            for path in sorted(Path(directory).glob("logs/??.log")):
                lines = path.read_text().splitlines()
                sys.stderr.writelines(f"{path.stem} {line}\n" for line in lines)
            cluster.kill_added_processes()
            cluster.run_command("local", "stop", "--directory", directory)


def split_cpus(reserved_count: int) -> tuple[set[int], set[int]]:
    """Returns this process's CPUs without the last reserved_count, and those."""
    cpus = sorted(os.sched_getaffinity(0))
    if not 0 <= reserved_count < len(cpus):
        raise SystemExit(f"error: the reserved cores must be from 0 to {len(cpus) - 1}: count={reserved_count}")
    index = len(cpus) - reserved_count
    return set(cpus[:index]), set(cpus[index:])


@contextlib.contextmanager
def use_cpus(cpus: set[int]) -> Iterator[None]:
    """The processes that start inside the block inherit cpus. An empty set changes nothing."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus or previous_cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def require_success(process: subprocess.Popen) -> None:
    if process.wait() != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def wait_until(
    condition: Callable[[], object], timeout_seconds: float = 120, poll_seconds: float = 0.02
) -> float:
    """Returns the elapsed seconds."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > timeout_seconds:
            raise TimeoutError(f"condition is still false after {timeout_seconds} s")
        time.sleep(poll_seconds)
    return round(time.monotonic() - start, 2)


def measure_live_heap_bytes(pid: int) -> int:
    """Pauses the JVM for a heap traversal."""
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    histogram = subprocess.check_output([jcmd, str(pid), "GC.class_histogram"], text=True)
    return int(histogram.split()[-1])
