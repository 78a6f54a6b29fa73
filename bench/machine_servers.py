"""The server processes of one node's machine, for run-machine."""

import argparse
import contextlib
import json
import os
import subprocess
import time
import urllib.request
from pathlib import Path

import faults
from machine_layout import ZONES, Layout, Node
from role_barrier import RoleBarrier, Stage


def parse_metrics(text: str) -> dict[str, float]:
    rows = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("puffin_"))
    return {series: float(value) for series, value in rows}


class MachineServers(faults.Processes):
    """A node, bookie or echo server, and ZooKeeper beside the first node of a zone."""

    def __init__(
        self, options: argparse.Namespace, layout: Layout, node: Node, directory: Path, barrier: RoleBarrier
    ):
        self.options, self.layout, self.node, self.directory = options, layout, node, directory
        self.barrier = barrier
        self.puffin = options.home / "bin/puffin"
        self.environment = os.environ | faults.create_environment(options.fault, directory)
        self.processes: dict[str, subprocess.Popen] = {}
        self.node_ticks_by_pid: dict[int, int] = {}
        self.start_figures: dict[str, float] = {}

    def start_servers(self) -> None:
        if self.options.system == "puffin":
            self.start_puffin()
        elif self.options.system == "bookkeeper":
            self.start_bookkeeper()
        else:
            command = [self.puffin, "bench", "echo", "--listen", self.node.address]
            self.start_server(self.node.id, [*command, "--duration", "1d"])

    def start_puffin(self) -> None:
        addresses = self.layout.zookeeper_addresses
        add_seconds = {f.target: f.start_second for f in self.options.fault if f.kind == "add"}
        if self.node in self.layout.first_nodes:
            ensemble = [f"{number}={address}" for number, address in enumerate(addresses, 1)]
            command = [self.puffin, "zookeeper", "start", "--plaintext", "--bootstrap"]
            command += [f"--id={ZONES.index(self.node.zone) + 1}", "--ensemble", ",".join(ensemble)]
            self.start_zookeeper(command)
        if self.node == self.layout.nodes[0]:
            command = [self.puffin, "cluster", "init", "--zookeeper", ",".join(addresses)]
            nodes = [node for node in self.layout.nodes if node.id not in add_seconds]
            command += [f"--node={node.id}={node.zone}/{node.address}" for node in nodes]
            self.retry_command(command)
        if self.node.id in add_seconds:
            client_flags = self.layout.list_client_flags(0, self.options)
            faults.sleep_until(self.options.start_time + add_seconds[self.node.id])
            command = [self.puffin, "node", "add", f"{self.node.id}={self.node.zone}/{self.node.address}"]
            self.retry_command(command + client_flags)
        tls_directory = self.options.tls
        if tls_directory and not (tls_directory / f"puffin-node-{self.node.id}.pem").exists():
            command = [self.puffin, "certificate", "issue", "--directory", tls_directory]
            self.retry_command([*command, "--node", self.node.id, "--host", self.node.host])
        config_path = self.directory / "node.yaml"
        config_path.write_text(json.dumps(self.create_node_config(), indent=2))
        self.retry_command([self.puffin, "node", "format", "--config", config_path])
        self.barrier.wait_for_stage(Stage.FORMATTED)
        if self.options.node_lead and not self.options.synchronize:
            faults.sleep_until(self.options.start_time - self.options.warm_up - self.options.node_lead)
        self.start_server(self.node.id, [self.puffin, "node", "start", "--config", config_path])
        self.measure_start(self.node.id in add_seconds)

    def measure_start(self, is_added: bool) -> None:
        """Records when the node is ready or, if it was added under load, stores its first record."""
        metric = "puffin_appended_records_total" if is_added else "puffin_ready"
        started_time = time.time()
        while time.time() < self.options.start_time + (self.options.duration if is_added else 0):
            with contextlib.suppress(OSError):  # The node does not listen yet.
                if parse_metrics(self.fetch_metrics()).get(metric):
                    key = "firstAppendSeconds" if is_added else "readySeconds"
                    self.start_figures[key] = time.time() - started_time
                    return
            time.sleep(0.5)

    def fetch_metrics(self) -> str:
        with urllib.request.urlopen(f"http://{self.node.admin_address}/metrics", timeout=5) as response:
            return response.read().decode()

    def create_node_config(self) -> dict[str, object]:
        config = {
            "nodeId": self.node.id,
            "listenAddress": self.node.address,
            "allowPlaintext": True,
            "admin.address": self.node.admin_address,
            "storage.directory": str(self.directory / "data"),
            "storage.capacity": self.options.node_capacity,
            "zookeeper.connectString": ",".join(self.layout.zookeeper_addresses),
        }
        if self.options.tls:
            key_file = str(self.options.tls / f"puffin-node-{self.node.id}.pem")
            config |= {
                "admin.useTls": False,
                "tls.certificateFile": key_file,
                "tls.privateKeyFile": key_file,
                "tls.trustedCertificatesFile": str(self.options.tls / "ca.crt"),
                "access": [{"principal": "bench", "right": "admin", "logPrefix": ""}],
            }
        return config

    def start_bookkeeper(self) -> None:
        """The only ZooKeeper server is in zone c, so that the other zones can fail."""
        launcher = self.options.home / "bench/bookkeeper"
        zookeeper = self.layout.zookeeper_addresses[-1]
        if self.node == self.layout.first_nodes[-1]:
            self.start_zookeeper([launcher, "zookeeper", "--listen", zookeeper])
        command = [launcher, "bookie", "--listen", self.node.address, "--zookeeper", zookeeper]
        command += ["--zone", self.node.zone, "--directory", self.directory / "data"]
        self.start_server(self.node.id, command)
        # A bookie exits if ZooKeeper is not initialized yet.
        while "ready" not in self.get_log_path(self.node.id).read_text().splitlines():
            self.delay_retry(self.node.id)
            if self.processes[self.node.id].poll() is not None:
                self.start_server(self.node.id, command)

    def start_zookeeper(self, command: list) -> None:
        directory_flags = ["--directory", self.directory / "zookeeper"]
        self.start_server(f"zookeeper-{self.node.zone}", command + directory_flags)

    def get_log_path(self, name: str) -> Path:
        return self.options.output_directory / f"{name}.log"

    def start_server(self, name: str, command: list) -> None:
        with self.get_log_path(name).open("a") as log:
            self.processes[name] = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log
            )

    def retry_command(self, command: list) -> None:
        """Repeats a step that depends on another machine's progress."""
        name = f"setup-{self.node.id}"
        self.start_server(name, command)
        while self.processes[name].wait() != 0:
            self.delay_retry(name)
            self.start_server(name, command)
        del self.processes[name]

    def delay_retry(self, name: str) -> None:
        if time.time() > self.options.start_time + self.options.duration:
            raise SystemExit(f"error: not ready by the end of the load; see {self.get_log_path(name)}")
        time.sleep(0.5)

    def select_processes(self, target: str) -> dict[str, subprocess.Popen]:
        processes = self.processes.items()
        return {name: process for name, process in processes if target in (name, self.node.zone)}

    def list_pids(self, target: str) -> list[int]:
        return [process.pid for process in self.select_processes(target).values()]

    def send_signal(self, target: str, signal_number: int) -> None:
        for process in self.select_processes(target).values():
            process.send_signal(signal_number)

    def restart_servers(self, target: str) -> None:
        for name, process in self.select_processes(target).items():
            process.wait()
            self.start_server(name, [word for word in process.args if word != "--bootstrap"])

    def get_node_pid(self) -> int | None:
        process = self.processes.get(self.node.id)
        return process.pid if process else None

    def sum_node_ticks(self) -> int:
        """Returns the CPU ticks of the node's current and earlier processes."""
        if self.node.id not in self.processes:
            return 0
        pid = self.processes[self.node.id].pid
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            self.node_ticks_by_pid[pid] = sum(map(int, fields[11:13]))
        return sum(self.node_ticks_by_pid.values())

    def list_exited_servers(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def kill_servers(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
