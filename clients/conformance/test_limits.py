"""The gateway's memory with a paused caller, and a cluster's own limits and access rules."""

import re
import subprocess
import sys
import time
import urllib.request

import pytest
from processes import PUFFIN, TIMEOUT_SECONDS, Cluster, Gateway, find_free_address, pause_processes, wait_until

import puffinwal

RULES = """quotas:
  - {logPrefix: analytics/, maxSpaceShare: 2%}
  - {logPrefix: archive/, maxSpaceShare: 2%}
  - {logPrefix: reports/, maxSpaceShare: 2%}
access:
  - {principal: fraud, right: write, logPrefix: fraud/}
"""

# Its windows let the gateway fill the socket, after which not even a stream's reset can leave.
PAUSED_CALLER = """
import contextlib, sys, grpc
from puffinwal import gateway_pb2 as pb
channel = grpc.insecure_channel(sys.argv[1], [("grpc.http2.lookahead_bytes", 8 << 20)])
request = pb.ReadRecordsRequest(log_name=sys.argv[2], follow=True).SerializeToString()
tails = [channel.unary_stream("/puffinwal.v1.Gateway/ReadRecords")(request) for _ in range(1000)]
for tail in tails:
    with contextlib.suppress(grpc.RpcError):  # The gateway refuses some.
        next(tail)
print(flush=True)
input()
"""


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    """It uses TLS, and has the RULES."""
    cluster = Cluster(tmp_path_factory.mktemp("small"), "256MiB", "--tls")
    try:
        cluster.start_nodes()
        cluster.edit_configuration("access:\n", RULES)
        certificate = cluster.issue_certificate("fraud")
        command = [PUFFIN, "log", "list", "--prefix=fraud/", "--tls-certificate", certificate, "--tls-key", certificate]
        wait_until(lambda: subprocess.run(command, env=cluster.get_environment(), capture_output=True).returncode == 0)
        yield cluster
    finally:
        cluster.stop_nodes()


@pytest.fixture
def small_client(small_cluster):
    with (
        Gateway(small_cluster, find_free_address(), "--allow-local-callers") as gateway,
        puffinwal.Client(gateway.address) as client,
    ):
        yield client


def get_metric(address, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=TIMEOUT_SECONDS) as response:
        return float(re.search(rf"^puffin_gateway_{name} (.*)", response.read().decode(), re.MULTILINE)[1])


def find_storage_error(writer):
    try:
        writer.submit_record(bytes(1 << 20))
    except puffinwal.QueueFullError:
        return None
    except puffinwal.StorageFullError as error:
        return error


@pytest.mark.parametrize("java_options", ["-Xmx256m", "-Xmx2g -XX:MaxDirectMemorySize=128m"])
def test_paused_caller_cannot_exhaust_the_memory(cluster, log_name, monkeypatch, java_options):
    """Its tails would receive 2 GB at once. The JVM exits when its heap is exhausted."""
    monkeypatch.setenv("PUFFIN_JAVA_OPTS", java_options + " -XX:TieredStopAtLevel=1")
    metrics_address = find_free_address()
    with (
        Gateway(cluster, find_free_address(), "--max-memory=24MiB", "--metrics-listen", metrics_address) as gateway,
        puffinwal.Client(gateway.address) as client,
    ):
        writer = client.open_writer(log_name)
        writer.append_record(b"first")
        tail = client.open_reader(log_name).tail_records(0)
        next(tail)
        command = [sys.executable, "-c", PAUSED_CALLER, gateway.address, log_name]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
            caller.stdout.readline()
            with pause_processes([caller.pid]):
                for sequence in range(1, 3000, 1000):
                    assert writer.append_batch([bytes(2000)] * 1000, TIMEOUT_SECONDS) == sequence
                    assert next(tail)[0].sequence == sequence
                wait_until(lambda: get_metric(metrics_address, "connections") == 1)
            caller.kill()
        assert get_metric(metrics_address, "evictions_total") > 0
        assert get_metric(metrics_address, "appends_committed_total") == 4
        assert "OutOfMemory" not in gateway.read_log()


def test_caller_has_the_rights_of_the_gateway(small_cluster, log_name):
    certificate = small_cluster.directory / "tls/fraud.pem"
    flags = ["--tls-certificate", certificate, "--tls-key", certificate]
    with (
        Gateway(small_cluster, find_free_address(), *flags, "--allow-local-callers") as gateway,
        puffinwal.Client(gateway.address) as client,
    ):
        assert client.open_writer("fraud/" + log_name).append_record(b"first") == 0
        with pytest.raises(puffinwal.RequestRefusedError):
            client.open_writer(log_name)


def test_gateway_with_a_certificate_serves_a_unix_socket_and_no_anonymous_tcp(
    small_cluster, tmp_path_factory, log_name
):
    with (
        Gateway(small_cluster, find_free_address()) as gateway,
        puffinwal.Client(gateway.address) as client,
        pytest.raises(puffinwal.RequestRefusedError, match="unix:PATH"),
    ):
        client.open_writer(log_name)
    path = tmp_path_factory.mktemp("unix") / "socket"
    with Gateway(small_cluster, f"unix:{path}") as gateway, puffinwal.Client(gateway.address) as client:
        assert client.open_writer(log_name).epoch == 1


def test_quota_refuses_only_its_own_logs(small_client, log_name):
    writer = small_client.open_writer("analytics/" + log_name)
    error = wait_until(lambda: find_storage_error(writer))
    assert (type(error), error.log_prefix) == (puffinwal.QuotaExceededError, "analytics/")
    assert small_client.open_writer(log_name).append_record(b"first", TIMEOUT_SECONDS) == 0


def test_caller_with_a_full_window_learns_of_a_quota(small_cluster, small_client, log_name):
    writer = small_client.open_writer("reports/" + log_name)
    other_writer = small_client.open_writer("reports/other-" + log_name)
    wait_until(lambda: find_storage_error(other_writer))
    with pause_processes(small_cluster.list_pids("a", "b", "c")):
        for _ in range(3):
            writer.submit_record(bytes(1 << 20))
        with pytest.raises(puffinwal.QueueFullError):
            writer.submit_record(bytes(1 << 20))
        time.sleep(1)  # The length of the fault, in which the gateway submits the records.
    assert wait_until(lambda: find_storage_error(writer)).log_prefix == "reports/"


def test_log_at_its_quota_can_be_deleted(small_client, log_name):
    writer = small_client.open_writer("archive/" + log_name)
    wait_until(lambda: find_storage_error(writer))
    writer.delete_log()
    assert small_client.list_logs("archive/") == []


def test_full_storage_refuses_appends_until_a_truncation(small_client, log_name):
    writer = small_client.open_writer(log_name)
    wait_until(lambda: find_storage_error(writer))
    writer.truncate_log(writer.committed_end_sequence)
    sequence = writer.append_record(b"last", TIMEOUT_SECONDS)
    assert small_client.open_reader(log_name).get_range().end_sequence == sequence + 1
