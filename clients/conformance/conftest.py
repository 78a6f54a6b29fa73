import uuid

import pytest
from processes import Cluster, Gateway, find_free_address

import puffinwal


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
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
