"""Controls a `puffin local` cluster for run-healing and run-endurance."""

import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
PUFFIN = str(HOME / "bin/puffin")


class Cluster:
    """A `puffin local` cluster and the nodes that a scenario adds to it."""

    def __init__(self, directory, base_port, capacity, nodes_per_zone):
        self.directory = directory
        self.start_flags = ["--directory", str(directory), "--nodes-per-zone", str(nodes_per_zone)]
        self.start_flags += ["--base-port", str(base_port), "--node-capacity", capacity]
        self.next_port = base_port + 100
        self.added_processes = []
        self.nodes = {}
        self.cores_by_node_id = {}
        self.environment = dict(os.environ)

    def run_command(self, *arguments):
        command = [PUFFIN, *arguments]
        return subprocess.run(
            command, env=self.environment, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def start_processes(self):
        self.run_command("local", "start", *self.start_flags)
        description = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = {node["id"]: node for node in description["nodes"]}
        self.environment["PUFFIN_ENDPOINTS"] = description["endpoints"]

    def start_node(self, node_id):
        """Starts a node without waiting for it."""
        config_path = self.directory / f"{node_id}.yaml"
        with open(self.directory / "logs" / f"{node_id}.log", "a") as log:
            command = ["taskset", "-c", self.format_cores(node_id)]
            command += [PUFFIN, "node", "start", "--config", str(config_path)]
            process = subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)
        self.added_processes.append(process)
        self.nodes[node_id]["pid"] = process.pid

    def add_node(self, node_id, template_id):
        address, admin_address = (f"127.0.0.1:{self.next_port + offset}" for offset in (0, 1))
        self.next_port += 2
        config = (self.directory / f"{template_id}.yaml").read_text().replace(template_id, node_id)
        config = re.sub(r"Address: .*", f"Address: {address}", config)
        config = re.sub(r"admin.address: .*", f"admin.address: {admin_address}", config)
        config_path = self.directory / f"{node_id}.yaml"
        config_path.write_text(config)
        self.run_command("node", "add", f"{node_id}={node_id[0]}/{address}")
        self.run_command("node", "format", "--config", str(config_path))
        self.nodes[node_id] = {"adminUrl": f"http://{admin_address}"}
        self.environment["PUFFIN_ENDPOINTS"] += f",{address}"
        self.start_node(node_id)

    def send_signal(self, node_id, signal_number):
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def isolate_nodes(self, node_ids, core_count):
        """Gives the nodes their own cores. The other nodes and all later processes get the rest."""
        cores = sorted(os.sched_getaffinity(0))
        self.cores_by_node_id = dict.fromkeys(node_ids, cores[:core_count])
        os.sched_setaffinity(0, cores[core_count:])
        for node_id, node in self.nodes.items():
            command = ["--all-tasks", "--pid", self.format_cores(node_id), str(node["pid"])]
            subprocess.run(["taskset", "-c", *command], check=True, stdout=subprocess.DEVNULL)

    def format_cores(self, node_id):
        return ",".join(map(str, self.cores_by_node_id.get(node_id, os.sched_getaffinity(0))))

    def read_metric(self, node_id, name):
        """Returns None if the node does not answer or does not report the metric yet."""
        try:
            url = self.nodes[node_id]["adminUrl"] + "/metrics"
            with urllib.request.urlopen(url, timeout=2) as response:
                match = re.search(rf"(?m)^{re.escape(name)} (\S+)", response.read().decode())
        except OSError:
            return None
        return float(match[1]) if match else None

    def sum_metric(self, node_ids, name):
        return sum(self.read_metric(node_id, name) or 0 for node_id in node_ids)

    def count_voters(self, node_ids):
        return self.sum_metric(node_ids, "puffin_voters")

    def find_busiest_node(self, node_ids):
        """A writer with affinity loads only some nodes of a zone."""
        metric = "puffin_appended_bytes_total"
        return max(node_ids, key=lambda node_id: self.read_metric(node_id, metric) or 0)

    def is_repaired(self):
        """Cheaper than `cluster health`, whose JVM would take CPU time from the nodes."""
        names = ["puffin_unsynchronized_partitions", "puffin_under_replicated_records"]
        return all(self.read_metric(node_id, name) == 0 for name in names for node_id in self.nodes)

    def count_moves(self):
        log_text = "".join(path.read_text() for path in (self.directory / "logs").glob("??.log"))
        moves = re.findall(r"Moving partitions away from nodes: (.*)", log_text)
        return sum(int(count) for count in re.findall(r"=(\d+)", "".join(moves)))

    def print_node_logs(self):
        for path in sorted((self.directory / "logs").glob("??.log")):
            sys.stderr.writelines(f"{path.stem} {line}\n" for line in path.read_text().splitlines())

    def stop_processes(self):
        for process in self.added_processes:
            process.kill()
            process.wait()
        self.run_command("local", "stop", "--directory", str(self.directory))


def wait_until(condition, timeout_seconds=120, poll_seconds=0.02):
    """Returns the elapsed seconds."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > timeout_seconds:
            raise TimeoutError(f"condition is still false after {timeout_seconds} s")
        time.sleep(poll_seconds)
    return round(time.monotonic() - start, 2)


def measure_live_heap_bytes(pid):
    """Pauses the JVM for a heap traversal."""
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    histogram = subprocess.check_output([jcmd, str(pid), "GC.class_histogram"], text=True)
    return int(histogram.split()[-1])
