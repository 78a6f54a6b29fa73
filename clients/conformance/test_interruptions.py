"""Whatever an application raises, cancels or reuses, each append gets one outcome and each read its whole range."""

import asyncio
import gc
import itertools
import json
import random
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from processes import HOME, TIMEOUT_SECONDS, Gateway, find_free_address, pause_processes, wait_until

import puffinwal
import puffinwal.aio

RECORD_COUNT = 6000


class AlarmError(Exception):
    pass


@pytest.fixture
def long_log(client, log_name):
    """Its replay has several pages."""
    with client.open_writer(log_name) as writer:
        for _ in range(RECORD_COUNT // 500):
            writer.append_batch([bytes(1000)] * 500)
    return log_name


def run_script(interpreter, script):
    return subprocess.run([*interpreter, script], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("seed", range(3))
def test_random_cancellations_and_iterators_deliver_each_record_once(gateway, long_log, seed):
    async def take_sequences(pages, records):
        if generator.random() < 0.001:
            return [record.sequence for record in await anext(pages)]
        return [(await anext(records if generator.random() < 0.9 else pages.iterate_records())).sequence]

    async def replay_log():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            pages = aio_client.open_reader(long_log).replay_records(0)
            records = pages.iterate_records()
            with suppress(StopAsyncIteration):
                while True:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(generator.choice([0, 0, 0.001, 1])):
                            sequences.extend(await take_sequences(pages, records))

    generator = random.Random(seed)
    sequences = []
    asyncio.run(replay_log())
    assert sequences == list(range(RECORD_COUNT))


def test_blocking_iterators_share_the_position(client, long_log):
    pages = client.open_reader(long_log).replay_records(0)
    records = [next(pages.iterate_records()), next(pages.iterate_records()), *next(pages), *pages.iterate_records()]
    assert [record.sequence for record in records] == list(range(RECORD_COUNT))


@pytest.mark.parametrize("form", ["pages", "records"])
def test_interrupted_replay_never_ends_normally(gateway, client, log_name, form):
    def raise_alarm(*_):
        raise AlarmError

    client.open_writer(log_name).append_record(b"first")
    previous_handler = signal.signal(signal.SIGUSR1, raise_alarm)
    try:
        with pause_processes([gateway.process.pid]):
            pages = client.open_reader(log_name).replay_records(0)
            iterator = pages if form == "pages" else pages.iterate_records()
            with pytest.raises(AlarmError), subprocess.Popen(["sh", "-c", "sleep 2; kill -USR1 $PPID"]):
                next(iterator)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    for _ in range(2):
        with pytest.raises(puffinwal.ClosedError):
            list(iterator)


def test_interrupted_submissions_leave_no_append_without_an_outcome(client, log_name):
    def raise_alarm(_frame, event, _argument):
        """CPython runs signal handlers at these events."""
        if event in ("call", "c_return") and next(event_indexes) == alarm_index:
            raise AlarmError

    writer = client.open_writer(log_name)
    for alarm_index in itertools.count():  # noqa: B007
        event_indexes = itertools.count()
        try:
            sys.setprofile(raise_alarm)
            writer.submit_record(b"")
            break
        except AlarmError:
            pass
        finally:
            sys.setprofile(None)
        writer.wait_for_commit(TIMEOUT_SECONDS)
    assert alarm_index > 5
    assert writer.append_record(b"last", TIMEOUT_SECONDS) == writer.committed_end_sequence - 1


def test_signal_handler_can_close_a_writer_during_a_submission(client, log_name):
    def close_writer(_frame, event, _argument):
        if event in ("call", "c_return") and next(event_indexes) == close_index:
            writer.close()

    for close_index in range(30):  # noqa: B007
        writer = client.open_writer(log_name)
        event_indexes = itertools.count()
        with suppress(puffinwal.AppendRejectedError):
            try:
                sys.setprofile(close_writer)
                outcome = writer.submit_record(b"")
            finally:
                sys.setprofile(None)
            outcome.exception(TIMEOUT_SECONDS)


def test_waiting_deletions_stop_no_append_and_survive_a_cancellation(cluster, client, log_name):
    async def delete_logs():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            live_writer = await aio_client.open_writer("live-" + log_name)
            writer = await aio_client.open_writer(log_name)
            await writer.append_record(b"held")
            deletions = [asyncio.create_task(writer.delete_log()) for _ in range(5000)]
            await asyncio.sleep(0)
            await live_writer.raise_timestamp(1)
            assert await live_writer.append_record(b"first") == 0
            assert not any(deletion.done() for deletion in deletions)
            for deletion in deletions:
                deletion.cancel()
            await asyncio.wait(deletions)
            await aio_client.drop_consumer(log_name)
            await writer.termination

    client.open_consumer(log_name, log_name).close()
    with Gateway(cluster, find_free_address(), f"--timeout={TIMEOUT_SECONDS}s") as gateway:
        asyncio.run(delete_logs())
    assert client.list_logs(log_name) == []


def test_failed_read_keeps_failing(client, log_name):
    records = client.open_reader(log_name).replay_records(0).iterate_records()
    for _ in range(2):
        with pytest.raises(puffinwal.LogNotFoundError):
            next(records)


@pytest.mark.parametrize("error_type", [SystemExit, KeyboardInterrupt, asyncio.CancelledError])
def test_callback_that_raises_strands_no_append(gateway, client, log_name, error_type):
    def submit_records(target):
        outcomes = [target.submit_record(b"record") for _ in range(10)]
        for outcome in outcomes:
            outcome.add_done_callback(raise_error)
            outcome.add_done_callback(completed.append)
        return outcomes

    def raise_error(_):
        raise error_type

    completed = []
    writer, closed_writer = client.open_writer(log_name), client.open_writer(log_name + "-closed")
    with pause_processes([gateway.process.pid]):
        outcomes = submit_records(writer)
        closed_outcomes = submit_records(closed_writer)
        with pytest.raises(error_type):
            closed_writer.close()
        assert completed == closed_outcomes
        assert closed_writer.termination.done()
    assert [outcome.result(TIMEOUT_SECONDS) for outcome in outcomes] == list(range(10))
    wait_until(lambda: len(completed) == 20)
    assert writer.append_record(b"later", TIMEOUT_SECONDS) == 10


def test_asyncio_termination_is_exact_and_survives_timeouts(gateway, client, log_name):
    def count_futures():
        gc.collect()
        return sum(isinstance(value, asyncio.Future) for value in gc.get_objects())

    async def watch_writer():
        async with puffinwal.aio.Client(gateway.address) as aio_client:
            writer = await aio_client.open_writer(log_name)
            retained, waiter = writer.termination, asyncio.ensure_future(asyncio.wait_for(writer.termination, None))
            future_count = count_futures()
            for _ in range(100):
                assert not writer.termination.done()
                await asyncio.wait([writer.termination], timeout=0)
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(writer.termination, 1e-4)
            assert count_futures() < future_count + 10

            client.open_writer(log_name)
            with pytest.raises(puffinwal.AppendRejectedError):
                await writer.append_record(b"fenced")
            assert isinstance(await waiter, puffinwal.FencedError)
            assert writer.termination.done()
            assert isinstance(retained.result(), puffinwal.FencedError)

    asyncio.run(watch_writer())


def test_deletion_first_commits_the_queued_appends_through_an_outage(cluster, client, log_name):
    writer = client.open_writer(log_name)
    with ThreadPoolExecutor() as executor:
        with cluster.lose_majority():
            # The gateway's own client accepts only 4,096 appends of a log at a time.
            outcomes = [writer.submit_record(b"") for _ in range(20_000)]
            deletion = executor.submit(writer.delete_log)
            time.sleep(7)  # The outage is longer than a deletion waits for refused appends.
        deletion.result()
    assert [outcome.result(0) for outcome in outcomes] == list(range(20_000))
    assert client.open_writer(log_name).settled_end_sequence == 20_000


def test_resumed_gateway_executes_no_request_that_was_given_up(cluster, client, log_name):
    async def give_up_requests():
        async with puffinwal.aio.Client(paused_gateway.address) as aio_client:
            await aio_client.open_writer(log_name + "-connected")
            with pause_processes([paused_gateway.process.pid]):
                requests = [
                    aio_client.open_writer(log_name),
                    aio_client.drop_consumer(log_name + "-kept"),
                    aio_client.open_consumer(log_name + "-absent", log_name),
                ]
                errors = asyncio.gather(*requests, return_exceptions=True)
                await asyncio.sleep(1)
                aio_client.close()
                assert {type(error) for error in await errors} == {puffinwal.ClosedError}
                return client.open_writer(log_name)

    client.open_consumer(log_name + "-kept", log_name).close()
    with Gateway(cluster, find_free_address()) as paused_gateway:
        successor = asyncio.run(give_up_requests())
        with puffinwal.Client(paused_gateway.address) as later_client:
            later_client.open_writer(log_name + "-later")
        # The gateway finishes its running operations before it exits.
        paused_gateway.process.terminate()
        paused_gateway.process.wait(TIMEOUT_SECONDS)
    assert successor.append_record(b"first") == 0
    client.list_consumer_cursors(log_name + "-kept")
    with pytest.raises(puffinwal.ConsumerNotFoundError):
        client.list_consumer_cursors(log_name + "-absent")


def test_silent_gateway_on_a_unix_socket_is_given_up(cluster, tmp_path_factory, log_name):
    path = tmp_path_factory.mktemp("unix") / "socket"
    with Gateway(cluster, f"unix:{path}") as gateway, puffinwal.Client(gateway.address) as client:
        writer = client.open_writer(log_name)
        with pause_processes([gateway.process.pid]):
            outcomes = [writer.submit_record(bytes(100_000)) for _ in range(20)]
            assert isinstance(outcomes[-1].exception(TIMEOUT_SECONDS), puffinwal.OutcomeUnknownError)
        wait_until(lambda: can_open_writer(client, log_name))


def can_open_writer(client, log_name):
    with suppress(puffinwal.UnavailableError):
        return client.open_writer(log_name)


def test_unread_replays_buffer_little(client, log_name):
    def get_resident_bytes():
        with open("/proc/self/statm") as file:
            return int(file.read().split()[1]) * 4096

    with client.open_writer(log_name) as writer:
        for _ in range(40):
            writer.append_batch([bytes(1000)] * 1000)
    reader = client.open_reader(log_name)
    assert sum(map(len, reader.replay_records(0))) == 40_000  # This would enlarge gRPC's windows.
    start_bytes = get_resident_bytes()
    replays = [reader.replay_records(0) for _ in range(20)]
    assert all(next(replay)[0].sequence == 0 for replay in replays)
    time.sleep(3)  # The application stalls.
    assert get_resident_bytes() - start_bytes < 60 << 20


def test_exit_keeps_a_client_usable_and_runs_no_destructor_of_a_call(gateway, log_name):
    script = f"""
import atexit, os
atexit.register(lambda: print(writer.append_record(b"last", {TIMEOUT_SECONDS // 2}), flush=True))
import puffinwal
client = puffinwal.Client({gateway.address!r})
writer = client.open_writer({log_name!r})
tail = client.open_reader({log_name!r}).tail_records(0)
type(tail._call).__del__ = eval("lambda _: write(1, b'destructor')", {{"write": os.write}})
"""
    assert run_script([sys.executable, "-c"], script).stdout == "0\n"


def test_gateway_that_falls_silent_while_it_stops_is_given_up(cluster, log_name):
    with Gateway(cluster, find_free_address()) as gateway, puffinwal.Client(gateway.address) as client:
        writer = client.open_writer(log_name)
        with cluster.lose_majority():
            outcome = writer.submit_record(b"pending")
            writer.raise_timestamp(1)  # The gateway has accepted the append.
            gateway.process.terminate()
            wait_until(lambda: not is_listening(gateway.address))
            with pause_processes([gateway.process.pid]):
                assert isinstance(outcome.exception(TIMEOUT_SECONDS), puffinwal.OutcomeUnknownError)


def is_listening(address):
    with suppress(ConnectionError), socket.create_connection(address.split(":")):
        return True


def test_child_of_a_process_with_an_open_client_gets_an_error(gateway, log_name):
    script = f"""
import os, puffinwal
client = puffinwal.Client({gateway.address!r})
writer = client.open_writer({log_name!r})
if os.fork() == 0:
    for call in [lambda: puffinwal.Client({gateway.address!r}), lambda: client.list_logs(""), writer.verify_ownership,
                 lambda: writer.append_record(b"child")]:
        try:
            call()
        except RuntimeError as error:
            print("forked" in str(error), flush=True)
    os._exit(0)
os.wait()
print(writer.append_record(b"parent"))
"""
    assert run_script([sys.executable, "-c"], script).stdout == "True\n" * 4 + "0\n"


def test_node_client_copies_validates_and_refuses_after_its_close(gateway, client, log_name):
    script = f"""
import {{ connectGateway, WriteStream }} from {str(HOME / "clients/node/gateway.js")!r};
const stream = new WriteStream(connectGateway({gateway.address!r}));
const writer = await stream.openWriter({log_name!r});
const errors = [["text"], [], Array(1), [Buffer.alloc(3 << 20)]].map((payloads) => {{
  try {{ writer.appendBatch(payloads); }} catch (error) {{ return error.code ?? error.name; }}
}});
const payloads = [Buffer.alloc(1)];
const appends = Array.from({{ length: 64 }}, (_, index) => writer.appendBatch(payloads.fill(payloads[0].fill(index))));
await Promise.all(appends);
appends.push(writer.appendBatch(payloads));
await (await stream.openWriter("closed")).runCommand({{ close: {{}} }});
stream.close();
const late = await writer.appendBatch(payloads);
errors.push(await writer.runCommand({{ verifyOwnership: {{}} }}).catch((error) => error.code));
const outcomes = (await Promise.all(appends)).map((append) => append.outcome);
console.log(JSON.stringify([errors, late.outcome, outcomes.slice(0, 64)]));
"""
    result = run_script(["node", "--input-type=module", "-e"], script)
    assert result.returncode == 0, result.stderr
    expected_errors = ["TypeError", "INVALID_ARGUMENT", "TypeError", "INVALID_ARGUMENT", "CLOSED"]
    assert json.loads(result.stdout) == [expected_errors, "REJECTED", ["COMMITTED"] * 64]
    records = client.open_reader(log_name).replay_records(0, 64).iterate_records()
    assert [record.payload for record in records] == [bytes([index]) for index in range(64)]
