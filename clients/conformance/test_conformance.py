"""What every client must do. Each test runs with both forms of the Python client, and with the Node client."""

import pytest
from drivers import DRIVER_FACTORIES, OperationError
from processes import TIMEOUT_SECONDS, wait_until


@pytest.fixture(params=DRIVER_FACTORIES)
def run_operation(request, gateway):
    driver = DRIVER_FACTORIES[request.param](gateway.address)
    yield driver.run_operation
    driver.close()


def append_batch(run_operation, writer, *texts):
    return run_operation("wait_for_outcome", run_operation("submit_batch", writer, texts), TIMEOUT_SECONDS)


def get_failure_code(run_operation, *operation):
    try:
        run_operation(*operation)
    except OperationError as error:
        return str(error)
    return None


def test_append_read_and_truncate(run_operation, log_name):
    writer, epoch, _ = run_operation("open_writer", log_name, None)
    assert append_batch(run_operation, writer, "first") == "COMMITTED"
    assert append_batch(run_operation, writer, "debit", "", "credit") == "COMMITTED"
    run_operation("verify_ownership", writer)

    records = [[0, "first"], [1, "debit"], [2, ""], [3, "credit"]]
    assert run_operation("read_records", log_name, 0, None) == records
    assert run_operation("read_records", log_name, 1, 3) == records[1:]
    assert run_operation("resolve_append", log_name, epoch, 3) == "COMMITTED"

    assert get_failure_code(run_operation, "truncate_log", writer, 2) == "INVALID_ARGUMENT"
    run_operation("truncate_log", writer, 1)
    assert run_operation("get_range", log_name) == [1, 4]
    assert get_failure_code(run_operation, "read_records", log_name, 0, None) == "TRUNCATED"


def test_invalid_requests(run_operation, log_name):
    assert get_failure_code(run_operation, "open_writer", "", None) == "INVALID_ARGUMENT"
    assert get_failure_code(run_operation, "open_writer", log_name, 0) == "INVALID_ARGUMENT"
    assert get_failure_code(run_operation, "get_range", log_name) == "LOG_NOT_FOUND"
    assert get_failure_code(run_operation, "read_records", log_name, -1, None) == "INVALID_ARGUMENT"


def test_fenced_writer(run_operation, client, log_name):
    writer, epoch, _ = run_operation("open_writer", log_name, 5)
    assert append_batch(run_operation, writer, "before") == "COMMITTED"
    successor = client.open_writer(log_name, 9)

    assert append_batch(run_operation, writer, "after") == "REJECTED"
    assert append_batch(run_operation, writer, "later") == "REJECTED"
    assert get_failure_code(run_operation, "verify_ownership", writer) == "FENCED"
    assert get_failure_code(run_operation, "open_writer", log_name, 9) == "FENCED"
    assert run_operation("resolve_append", log_name, epoch, 1) == "ABSENT"
    assert successor.append_record(b"successor") == 1


def test_lost_majority(run_operation, cluster, log_name):
    writer, _, _ = run_operation("open_writer", log_name, None)
    with cluster.lose_majority():
        append = run_operation("submit_batch", writer, ["x" * 2_000_000])
        last_append = run_operation("submit_batch", writer, ["x" * 2_000_000])
        assert get_failure_code(run_operation, "submit_batch", writer, ["x" * 2_000_000]) == "QUEUE_FULL"
        assert get_failure_code(run_operation, "verify_ownership", writer) == "UNAVAILABLE"
        assert run_operation("wait_for_outcome", append, 0.1) == "PENDING"

    assert run_operation("wait_for_outcome", last_append, TIMEOUT_SECONDS) == "COMMITTED"
    assert run_operation("wait_for_outcome", append, TIMEOUT_SECONDS) == "COMMITTED"
    assert run_operation("get_range", log_name) == [0, 2]


def test_killed_gateway_with_appends_in_flight(run_operation, cluster, gateway, log_name):
    writer, epoch, _ = run_operation("open_writer", log_name, None)
    batches = [[f"debit {index}", f"credit {index}"] for index in range(200)]
    assert append_batch(run_operation, writer, *batches[0]) == "COMMITTED"
    with cluster.lose_majority():
        appends = [run_operation("submit_batch", writer, batch) for batch in batches[1:]]
        assert run_operation("wait_for_outcome", appends[0], 0.3) == "PENDING"
        gateway.kill_process()
        outcomes = {run_operation("wait_for_outcome", append, TIMEOUT_SECONDS) for append in appends}
        gateway.start_process()

    assert outcomes == {"UNKNOWN"}
    assert append_batch(run_operation, writer, "later") == "REJECTED"
    wait_until(lambda: get_failure_code(run_operation, "get_range", log_name) is None)
    # Only 64 appends were in flight, so the last one cannot be provably committed.
    assert get_failure_code(run_operation, "resolve_append", log_name, epoch, 398) == "OUTCOME_UNKNOWN"

    successor, _, settled_end = run_operation("open_writer", log_name, None)
    resolutions = [run_operation("resolve_append", log_name, epoch, 2 * index) for index in range(200)]
    assert resolutions == ["COMMITTED"] * (settled_end // 2) + ["ABSENT"] * (200 - settled_end // 2)
    appends = [run_operation("submit_batch", successor, batch) for batch in batches[settled_end // 2 :]]
    assert {run_operation("wait_for_outcome", append, TIMEOUT_SECONDS) for append in appends} == {"COMMITTED"}
    assert [text for _, text in run_operation("read_records", log_name, 0, None)] == sum(batches, [])


@pytest.mark.parametrize("is_group", [False, True])
def test_consumer_resumes_at_its_cursors_despite_truncation(run_operation, client, log_name, is_group):
    writers = [client.open_writer(f"{log_name}/{index}") for index in range(3)]
    for sequence in range(2):
        for writer in writers:
            writer.append_record(b"payment")
            if sequence == 1:
                writer.truncate_log(2)
        records = run_operation("consume_records", log_name, log_name, is_group, 3)
        assert sorted(records) == [[writer.log_name, sequence, "payment"] for writer in writers]
