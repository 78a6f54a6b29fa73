"""A local cluster and its gateways, as real processes on loopback."""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
PUFFIN = HOME / "bin/puffin"
TIMEOUT_SECONDS = 120


def run_puffin(*arguments, environment=None):
    result = subprocess.run([PUFFIN, *arguments], env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"The condition is still false: timeout={TIMEOUT_SECONDS}"
        time.sleep(0.02)
    return result


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextmanager
def pause_processes(pids):
    """SIGSTOP is asynchronous, so this waits until every thread has stopped."""

    def is_stopped(pid):
        try:
            return all("State:\tT" in file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/status"))
        except (FileNotFoundError, ProcessLookupError):  # A thread has exited.
            return False

    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(map(is_stopped, pids)))
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class Cluster:
    def __init__(self, directory, node_capacity="1GiB", *flags):
        self.directory = directory
        self._flags = ["--partitions", "16", "--node-capacity", node_capacity, *flags]

    def start_nodes(self):
        """Starts the nodes that are not running."""
        run_puffin("local", "start", "--directory", self.directory, *self._flags)
        self._description = json.loads((self.directory / "cluster.json").read_text())
        self.endpoints = self._description["endpoints"]
        self.wait_for_health()

    def stop_nodes(self):
        run_puffin("local", "stop", "--directory", self.directory)

    def wait_for_health(self):
        run_puffin("cluster", "health", "--wait", f"{TIMEOUT_SECONDS}s", environment=self.get_environment())

    def get_environment(self):
        """Returns the variables of a client in zone a."""
        return os.environ | self._description["environment"] | {"PUFFIN_ZONE": "a"}

    def issue_certificate(self, principal):
        run_puffin("certificate", "issue", "--directory", self.directory / "tls", "--principal", principal)
        return self.directory / f"tls/{principal}.pem"

    def edit_configuration(self, old_text, new_text):
        for node in self._description["nodes"]:
            file = self.directory / f"{node['id']}.yaml"
            new_file = file.with_suffix(".new")
            new_file.write_text(file.read_text().replace(old_text, new_text))
            new_file.replace(file)

    def list_pids(self, *zones):
        return [node["pid"] for node in self._description["nodes"] if node["zone"] in zones]

    def kill_zone(self, zone):
        for pid in self.list_pids(zone):
            os.kill(pid, signal.SIGKILL)

    @contextmanager
    def lose_majority(self):
        with pause_processes(self.list_pids("b", "c")):
            yield
        self.wait_for_health()


class Gateway:
    def __init__(self, cluster, address, *flags):
        self.address = address
        self._command = [PUFFIN, "gateway", "start", "--listen", address, *flags]
        self._environment = cluster.get_environment()
        self._log_file = cluster.directory / f"gateway-{id(self)}.log"

    def start_process(self):
        with self._log_file.open("w") as log:
            self.process = subprocess.Popen(self._command, stderr=log, env=self._environment)
        wait_until(lambda: self.process.poll() is not None or "is listening" in self.read_log())
        assert self.process.poll() is None, self.read_log()

    def read_log(self):
        return self._log_file.read_text()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def __enter__(self):
        self.start_process()
        return self

    def __exit__(self, *_):
        self.kill_process()
