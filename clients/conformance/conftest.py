import uuid

import pytest
from processes import Cluster, Gateway, find_free_address

import puffinwal

CLUSTER_DIRECTORY_KEY = pytest.StashKey()
MAX_LOG_LINE_COUNT = 40


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Adds the end of each server's log to the report of a failure, because CI keeps no files."""
    report = yield
    directory = item.config.stash.get(CLUSTER_DIRECTORY_KEY, None)
    if report.failed and directory:
        for log_file in sorted([*directory.glob("logs/*.log"), *directory.glob("gateway-*.log")]):
            lines = log_file.read_text(errors="replace").splitlines()
            report.sections.append((log_file.name, "\n".join(lines[-MAX_LOG_LINE_COUNT:])))
    return report


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, pytestconfig):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    pytestconfig.stash[CLUSTER_DIRECTORY_KEY] = cluster.directory
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.stop_nodes()


@pytest.fixture(scope="session")
def gateway(cluster):
    with Gateway(cluster, find_free_address()) as gateway:
        yield gateway


@pytest.fixture
def client(gateway):
    with puffinwal.Client(gateway.address) as client:
        yield client


@pytest.fixture
def log_name():
    """A name that no other test uses, even as a prefix."""
    return uuid.uuid4().hex
