"""The parts of the Python package that other clients lack, and the examples."""

import asyncio
import concurrent.futures
import math
import pickle
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from processes import HOME, TIMEOUT_SECONDS, Gateway, find_free_address, pause_processes, wait_until

import puffinwal
import puffinwal.aio

LARGE_PAYLOAD = bytes(2 << 20)


def test_package_is_installed_outside_the_checkout():
    assert not Path(puffinwal.__file__).is_relative_to(HOME)
    assert Path(puffinwal.__file__).with_name("py.typed").exists()


def test_timeouts_tell_pending_from_not_accepted(cluster, gateway, client, log_name):
    async def append_with_asyncio():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            aio_writer = await aio_client.open_writer(log_name + "-asyncio")
            with cluster.lose_majority():
                with pytest.raises(puffinwal.AppendPendingError) as pending:
                    writer.append_record(LARGE_PAYLOAD, timeout=0.1)
                with pytest.raises(puffinwal.AppendNotAcceptedError):
                    writer.append_record(LARGE_PAYLOAD, timeout=0.1)
                with pytest.raises(puffinwal.AppendPendingError) as aio_pending:
                    await aio_writer.append_record(LARGE_PAYLOAD, timeout=0.1)
                with pytest.raises(puffinwal.AppendNotAcceptedError):
                    await aio_writer.append_record(LARGE_PAYLOAD, timeout=0.1)
            assert await aio_pending.value.outcome == 0
            assert await aio_writer.append_record(LARGE_PAYLOAD) == 1
            assert writer.append_record(LARGE_PAYLOAD) == 1
            assert pending.value.outcome.result() == pending.value.sequence == 0

    writer = client.open_writer(log_name)
    asyncio.run(append_with_asyncio())


def test_read_continues_only_after_a_record_that_the_log_has(client, log_name):
    with client.open_writer(log_name) as writer:
        writer.append_batch([b"first", b"second"])
        writer.append_record(b"third")
    reader = client.open_reader(log_name)
    first, second, third = reader.replay_records(0).iterate_records()

    assert list(reader.replay_records_after(first, 2).iterate_records()) == [second]
    with reader.tail_records_after(second) as tail:
        assert next(tail) == [third]
    with pytest.raises(puffinwal.ClosedError, match="has lost"):
        next(reader.replay_records_after(second._replace(history_number=second.history_number + 1)))


def test_invalid_append_uses_no_sequence(client, log_name):
    with client.open_writer(log_name) as writer:
        for payloads in [[], [b""] * 1001, [LARGE_PAYLOAD, b"x"]]:
            with pytest.raises(ValueError, match="record_count"):
                writer.submit_batch(payloads)
        with pytest.raises(TypeError):
            writer.submit_record("text")
        for timeout in ["1", math.nan]:
            with pytest.raises((TypeError, ValueError)):
                writer.append_record(b"refused", timeout)
            with pytest.raises((TypeError, ValueError)):
                asyncio.run(puffinwal.aio.Writer(writer).append_record(b"refused", timeout))
        assert writer.append_record(b"first", math.inf) == 0


def test_wait_in_a_callback_raises_an_error(gateway, client, log_name):
    def wait_for_client(_):
        for wait in [lambda: writer.append_record(b"refused"), writer.verify_ownership]:
            try:
                wait()
            except RuntimeError as error:
                errors.append(error)

    errors = []
    writer = client.open_writer(log_name)
    with pause_processes([gateway.process.pid]):
        writer.submit_record(b"first").add_done_callback(wait_for_client)
    wait_until(lambda: len(errors) == 2)
    assert writer.append_record(b"second", TIMEOUT_SECONDS) == 1


def test_futures_work_with_threads_and_the_standard_library(gateway, client, log_name):
    writer = client.open_writer(log_name)
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        with pause_processes([gateway.process.pid]):
            outcomes = [writer.submit_record(b"record") for _ in range(100)]
            waits = [executor.submit(outcomes[-1].result) for _ in range(4)]
            for timeout in [-1, 0, 0.1]:
                with pytest.raises(TimeoutError):
                    outcomes[-1].result(timeout)
            assert not outcomes[0].cancel()
            assert not concurrent.futures.wait(outcomes, 0).done
        completed = concurrent.futures.as_completed(outcomes, TIMEOUT_SECONDS)
        assert sorted(outcome.result() for outcome in completed) == list(range(100))
        assert [wait.result(TIMEOUT_SECONDS) for wait in waits] == [99] * 4
    assert vars(outcomes[0]).keys() == vars(concurrent.futures.Future()).keys()


def test_errors_can_be_pickled():
    for error in [puffinwal.OutcomeUnknownError("log", 2, 3), puffinwal.FencedError("Fenced", 4)]:
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_open_asyncio_tail_does_not_prevent_the_exit(gateway, client, log_name):
    client.open_writer(log_name)
    script = f"""
import asyncio, puffinwal.aio
tail = puffinwal.aio.Client({gateway.address!r}).open_reader({log_name!r}).tail_records(0)
try:
    asyncio.run(asyncio.wait_for(anext(tail), 0.2))
except TimeoutError:
    print("timed out")
"""
    assert subprocess.check_output([sys.executable, "-c", script], timeout=TIMEOUT_SECONDS) == b"timed out\n"


def test_close_makes_pending_appends_unknown(gateway, client, log_name):
    writer, other_writer = client.open_writer(log_name), client.open_writer(log_name + "-other")
    with pause_processes([gateway.process.pid]):
        outcomes = [writer.submit_record(b"first"), writer.submit_record(b"second")]
        other_outcome = other_writer.submit_record(b"other")
        writer.close()
        client.close()
        assert isinstance(other_outcome.exception(TIMEOUT_SECONDS), puffinwal.OutcomeUnknownError)

    assert [(outcome.exception().epoch, outcome.exception().sequence) for outcome in outcomes] == [(1, 0), (1, 1)]
    with pytest.raises(puffinwal.OutcomeUnknownError, match="sequence=0"):
        writer.wait_for_commit()
    with pytest.raises(puffinwal.ClosedError):
        client.open_writer(log_name)


def test_effect_is_not_dated_before_its_cause(client, log_name):
    cause_millis = round(time.time() * 1000) + 3000
    with client.open_writer(log_name) as writer:
        writer.raise_timestamp(cause_millis)
        writer.append_record(b"credit")
        assert writer.last_timestamp_millis >= cause_millis
    with client.open_writer(log_name) as successor:
        successor.append_record(b"later")
        [record] = successor.replay_records(0).iterate_records()
        assert record.timestamp_millis >= cause_millis


def test_cancelled_poll_and_read_lose_no_record(gateway, client, log_name):
    async def cancel_and_retry():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            consumer = await aio_client.open_consumer(log_name, log_name)
            async with consumer, aio_client.open_reader(log_name).tail_records(0) as tail:
                for wait in [consumer.poll_pages(TIMEOUT_SECONDS), anext(tail)]:
                    with pytest.raises(TimeoutError):
                        await asyncio.wait_for(wait, 0.1)
                writer.append_record(b"first")
                writer.append_record(b"second")
                assert (await consumer.poll_pages(TIMEOUT_SECONDS))[0].records[0].payload == b"first"
                assert (await anext(tail))[0].payload == b"first"

    writer = client.open_writer(log_name)
    asyncio.run(cancel_and_retry())


def test_group_divides_the_slots_and_takes_over_those_of_a_vanished_caller(gateway, client, log_name):
    def count_slots():
        for group, slots in slots_by_group.items():
            for event in group.poll_events(0.05):
                (slots.add if isinstance(event, puffinwal.SlotAssigned) else slots.remove)(event.slot)
        return [len(slots) for slots in slots_by_group.values()]

    with client.join_group(log_name, log_name, rebalance_delay=0.1) as survivor:
        with puffinwal.Client(gateway.address) as other_client:
            other = other_client.join_group(log_name, log_name, rebalance_delay=0.1)
            slots_by_group = {survivor: set(), other: set()}
            wait_until(lambda: min(counts := count_slots()) > 20 and sum(counts) == 64)
        del slots_by_group[other]
        wait_until(lambda: count_slots() == [64])


def test_ledger_example_prints_large_payments(gateway, client):
    with client.open_writer("ledger/0") as writer:
        for number, cents in enumerate([100, 2500]):
            writer.append_batch([struct.pack(">iqiiqc", 1, number, -1, 2, cents, kind) for kind in [b"D", b"C"]])
    command = [sys.executable, HOME / "examples/ledger/flag_payments.py", "--gateway", gateway.address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        line = process.stdout.readline()
        process.kill()
    assert line == "ledger/0 2 payer=1 number=1 cents=2500\n"


def test_node_example(gateway, log_name):
    command = ["node", HOME / "clients/node/example.js", gateway.address, log_name]
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)
    assert output == "sequence=0 outcome=COMMITTED\n0 debit\n1 credit\n"


def test_silent_peers_are_given_up_and_idle_ones_are_not(cluster, gateway, client, log_name):
    def count_assigned_slots():
        assigned_slots.update(event.slot for event in group.poll_events(1) if isinstance(event, puffinwal.SlotAssigned))
        return len(assigned_slots)

    idle_writer = client.open_writer(log_name + "-idle")
    script = (
        f"import puffinwal; client = puffinwal.Client({gateway.address!r});"
        f" client.join_group({log_name!r}, {log_name + '/'!r}).poll_events(60); print(flush=True); input()"
    )
    assigned_slots = set()
    with (
        subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller,
        Gateway(cluster, find_free_address()) as silent_gateway,
        puffinwal.Client(silent_gateway.address) as stranded_client,
        puffinwal.Client(gateway.address) as tail_client,
    ):
        idle_tail = tail_client.open_reader(idle_writer.log_name).tail_records(0)
        stranded_writer = stranded_client.open_writer(log_name + "-stranded")
        caller.stdout.readline()
        with pause_processes([caller.pid, silent_gateway.process.pid]):
            outcome = stranded_writer.submit_record(b"unknown")
            with client.join_group(log_name, log_name + "/") as group:
                wait_until(lambda: count_assigned_slots() == 64)
            assert isinstance(outcome.exception(TIMEOUT_SECONDS), puffinwal.OutcomeUnknownError)
        caller.kill()
        assert idle_writer.append_record(b"first") == 0
        assert next(idle_tail)[0].payload == b"first"


def test_waiting_appends_are_accepted_in_order(gateway, log_name):
    async def append_concurrently():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            writer = await aio_client.open_writer(log_name)
            with pause_processes([gateway.process.pid]):
                payloads = [LARGE_PAYLOAD, LARGE_PAYLOAD, b"cancelled", b"small", LARGE_PAYLOAD, b"small"]
                tasks = [asyncio.create_task(writer.append_record(payload)) for payload in payloads]
                await asyncio.sleep(0)
                cancelled_task = tasks.pop(2)
                cancelled_task.cancel()
                await asyncio.wait([cancelled_task])
            assert await asyncio.gather(*tasks) == [0, 1, 2, 3, 4]

            with pause_processes([gateway.process.pid]):
                tasks = [asyncio.create_task(writer.append_record(LARGE_PAYLOAD)) for _ in range(2)]
                await asyncio.sleep(0)
                writer.close()
                errors = await asyncio.gather(*tasks, return_exceptions=True)
            assert list(map(type, errors)) == [puffinwal.OutcomeUnknownError, puffinwal.AppendRejectedError]

    asyncio.run(append_concurrently())


def test_oversized_name_stops_no_other_writer(client, log_name):
    writer = client.open_writer(log_name)
    with pytest.raises(ValueError):
        client.open_writer("x" * (5 << 20))
    assert writer.append_record(b"first") == 0


def test_invalid_consumer_name_is_named(client):
    for operation in [lambda name: client.open_consumer(name, "prefix"), client.drop_consumer]:
        with pytest.raises(ValueError, match="consumer's name"):
            operation("")


def test_listings_and_search_by_time(gateway, client, log_name):
    async def query_with_asyncio():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            await asyncio.gather(*map(aio_client.open_writer, names[1:]))
            assert await aio_client.list_logs(log_name) == names
            assert await aio_client.open_reader(names[0]).find_sequence(second_millis) == 1
            assert await aio_client.list_consumer_cursors(log_name) == [(names[0], 1, 0, 2)]
            await aio_client.drop_consumer(log_name)

    names = [f"{log_name}/{index:04}" for index in range(1001)]  # They need two responses.
    writer = client.open_writer(names[0])
    writer.append_record(b"first")
    with client.open_consumer(log_name, names[0]) as consumer:
        consumer.commit_pages(consumer.poll_pages(TIMEOUT_SECONDS)).result()
    second_millis = writer.last_timestamp_millis + 1
    writer.raise_timestamp(second_millis)
    writer.append_record(b"second")
    asyncio.run(query_with_asyncio())
    assert client.open_reader(names[0]).find_sequence(0) == 0
    with pytest.raises(puffinwal.ConsumerNotFoundError):
        client.list_consumer_cursors(log_name)
    with pytest.raises(puffinwal.ConsumerNotFoundError):
        client.drop_consumer(log_name)


def test_group_reports_changes_and_restarts_a_slot(client, log_name):
    def wait_for_event(event_type, **attributes):
        def find_event():
            events.extend(group.poll_events(0.2))
            matches = (event for event in events if isinstance(event, event_type))
            return next((e for e in matches if all(getattr(e, key) == attributes[key] for key in attributes)), None)

        return wait_until(find_event)

    events = []
    writer = client.open_writer(log_name)
    with client.join_group(log_name, log_name, change_interval=0.1) as group:
        slot = wait_for_event(puffinwal.LogChange, kind=puffinwal.ChangeKind.CREATED, log_name=log_name).slot
        writer.truncate_log(writer.append_record(b"first") + 1)
        change = wait_for_event(puffinwal.LogChange, kind=puffinwal.ChangeKind.TRUNCATED)
        assert (change.epoch, change.truncation_point, change.next_sequence) == (writer.epoch, 1, 1)
        assert wait_for_event(puffinwal.SlotProgress, slot=slot).time_millis > 0

        assignment = wait_for_event(puffinwal.SlotAssigned, slot=slot)
        events.clear()
        group.restart_slot(assignment, assignment.token + 1000)
        assert wait_for_event(puffinwal.SlotAssigned, slot=slot).token > assignment.token + 1000
        assert wait_for_event(puffinwal.LogPage).records[0].payload == b"first"
