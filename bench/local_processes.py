"""Applies faults to the cluster and the writers that run-local has started."""

import contextlib
import os
import shutil
import signal
import threading
import time

import faults
import system_usage
from local_cluster import Cluster, wait_until

VOTERS = "puffin_voters"


class LocalProcesses(faults.Processes):
    def __init__(self, cluster: Cluster, measures_recovery: bool):
        self.cluster, self.measures_recovery = cluster, measures_recovery
        # Held from a clean stop until the node serves again, so that these never overlap.
        self.maintenance_lock = threading.Lock()
        self.stopped_target = ""
        self.paused_targets: set[str] = set()

    def resolve_target(self, target: str) -> str:
        cluster = self.cluster
        if target == "controller":
            node_ids, read_key = list(cluster.nodes), self.read_controller_flag
        elif target.startswith("busiest-"):
            node_ids, read_key = cluster.list_node_ids(target[-1]), self.read_appended_bytes
        else:
            return target
        node_ids = [node_id for node_id in node_ids if not self.is_paused(node_id)]
        return max(node_ids, key=read_key)

    def read_controller_flag(self, node_id: str) -> float:
        return self.cluster.sum_metric([node_id], "puffin_controller_active")

    def read_appended_bytes(self, node_id: str) -> float:
        return self.cluster.sum_metric([node_id], "puffin_appended_bytes_total")

    def is_paused(self, node_id: str) -> bool:
        return bool(self.paused_targets & {node_id, node_id[0]})

    def list_pids(self, target: str) -> list[int]:
        if target.startswith("zookeeper-"):
            return [int((self.cluster.directory / f"run/{target}.pid").read_text().split()[0])]
        return [self.cluster.nodes[node_id]["pid"] for node_id in self.cluster.list_node_ids(target)]

    def list_ports(self, target: str) -> list[int]:
        node_ids = self.cluster.list_node_ids(target)
        return [self.cluster.nodes[node_id]["port"] for node_id in node_ids]

    def list_writer_pids(self, is_single_path: bool) -> set[int]:
        roles = system_usage.list_java_processes(str(self.cluster.directory))
        return {int(process.name) for process, role in roles if role == "writer"}

    def send_signal(self, target: str, signal_number: int) -> None:
        if signal_number == signal.SIGTERM:
            self.maintenance_lock.acquire()
            self.stopped_target = target
        elif signal_number == signal.SIGSTOP:
            self.paused_targets.add(target)
        elif signal_number == signal.SIGCONT:
            self.paused_targets.discard(target)
        for pid in self.list_pids(target):
            os.kill(pid, signal_number)

    def restart_servers(self, target: str) -> None:
        start_time = time.monotonic()
        node_ids = self.cluster.list_node_ids(target)
        for node_id in node_ids:
            self.cluster.wait_for_exit(node_id)
        if self.measures_recovery and node_ids:
            threading.Thread(target=self.measure_return, args=[target], daemon=True).start()
        self.start_nodes(node_ids)
        print(f"{target} served after {time.monotonic() - start_time:.1f} s")
        if target == self.stopped_target:
            self.stopped_target = ""
            self.maintenance_lock.release()

    def start_nodes(self, node_ids: list[str]) -> None:
        """Returns when they serve. Starts every other server that is not running too."""
        self.cluster.run_command("local", "start", "--directory", self.cluster.directory)
        self.cluster.read_description()

    def replace_servers(self, target: str) -> None:
        for node_id in self.cluster.list_node_ids(target):
            with self.maintenance_lock:
                start_time = time.monotonic()
                self.cluster.add_node(node_id)
                self.cluster.run_command("node", "decommission", node_id, "--yes", "--wait", "120s")
                self.cluster.wait_for_exit(node_id)
                shutil.rmtree(self.cluster.nodes[node_id]["dataDirectory"])
                print(f"{node_id} was replaced after {time.monotonic() - start_time:.1f} s")

    def start_connection_storm(self, target: str, end_time: float) -> None:
        node_id = self.cluster.list_node_ids(target)[0]
        live_id = next(other for other in self.cluster.nodes if other != node_id)
        arguments = [f"address=127.0.0.1:{self.cluster.nodes[node_id]['port']}"]
        arguments.append(f"seconds={round(end_time - time.time())}")
        self.cluster.start_client("scale/ConnectionStorm.java", *arguments, java_node_id=live_id)

    def observe_failure(self, target: str) -> None:
        if self.measures_recovery and target in self.cluster.nodes:
            threading.Thread(target=self.measure_substitution, args=[target], daemon=True).start()

    def measure_substitution(self, node_id: str) -> None:
        """Prints nothing if the zone's other nodes do not take all its partitions within 20 s."""
        other_ids = [other for other in self.cluster.list_node_ids(node_id[0]) if other != node_id]
        with contextlib.suppress(TimeoutError):
            seconds = wait_until(lambda: self.has_all_voters(other_ids), 20)
            print(f"{node_id} had substitutes after {seconds} s")

    def measure_return(self, target: str) -> None:
        """Each time runs from the end of the previous step."""
        cluster = self.cluster
        node_ids = cluster.list_node_ids(target)
        start_seconds = wait_until(
            lambda: all(cluster.read_metric(node_id, VOTERS) is not None for node_id in node_ids)
        )
        vote_seconds = wait_until(lambda: self.has_all_voters(cluster.list_node_ids(target[0])))
        repair_seconds = wait_until(cluster.is_repaired, poll_seconds=0.5)
        repaired_mib = cluster.sum_metric(node_ids, "puffin_repaired_bytes_total") / 2**20
        print(
            f"{target} started after {start_seconds} s, voted after {vote_seconds} s more,",
            f"and copied {repaired_mib:.0f} MiB in {repair_seconds} s more",
        )

    def has_all_voters(self, node_ids: list[str]) -> bool:
        return self.cluster.sum_metric(node_ids, VOTERS) == self.cluster.partition_count
