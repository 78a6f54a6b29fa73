"""Applies faults to the BookKeeper cluster that run-local has started."""

from pathlib import Path

from local_cluster import Cluster, wait_until
from local_processes import LocalProcesses


def read_written_bytes(pid: int) -> int:
    fields = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(fields["wchar"])


class LocalBookies(LocalProcesses):
    def __init__(self, cluster: Cluster):
        super().__init__(cluster, measures_recovery=False)
        self.commands = {
            node_id: Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
            for node_id, node in cluster.nodes.items()
        }

    def read_appended_bytes(self, node_id: str) -> float:
        return read_written_bytes(self.cluster.nodes[node_id]["pid"])

    def start_nodes(self, node_ids: list[str]) -> None:
        paths = [self.cluster.directory / f"logs/{node_id}.log" for node_id in node_ids]
        ready_count = count_ready_lines(paths) + len(paths)
        for node_id, path in zip(node_ids, paths, strict=True):
            with path.open("a") as log:
                process = self.cluster.start_process(self.commands[node_id], stdout=log, stderr=log)
            self.cluster.nodes[node_id]["pid"] = process.pid
        wait_until(lambda: count_ready_lines(paths) == ready_count)


def count_ready_lines(log_paths: list[Path]) -> int:
    return sum(path.read_text().splitlines().count("ready") for path in log_paths)
