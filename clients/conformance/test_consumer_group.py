"""A consumer group with a backlog of many responses: no cursor passes a record that was not processed."""

import asyncio
import contextlib
import random
import time

import pytest
from processes import TIMEOUT_SECONDS, wait_until

import puffinwal
import puffinwal.aio

LOG_COUNT = 8
RECORD_COUNT = 40
PAYLOAD = bytes(50_000)


@pytest.fixture
def log_names(client, log_name):
    """Creates a backlog of 16 MB."""
    client.open_consumer(log_name, log_name).close()
    names = [f"{log_name}/{index}" for index in range(LOG_COUNT)]
    for name in names:
        with client.open_writer(name) as writer:
            for _ in range(RECORD_COUNT // 10):
                writer.append_batch([PAYLOAD] * 10)
    return names


async def cancel_poll(poll):
    """Cancels the wait for a poll whose request has been sent."""
    task = asyncio.ensure_future(poll)
    await asyncio.sleep(0)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


@pytest.mark.parametrize("seed", range(2))
def test_discarded_and_cancelled_polls_skip_no_record(gateway, log_name, log_names, seed):
    async def consume_backlog():
        async with (
            puffinwal.aio.Client(gateway.address) as client,
            await client.join_group(log_name, log_name) as group,
        ):
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while min(end_by_log.values()) < RECORD_COUNT:
                assert time.monotonic() < deadline, end_by_log
                events = await group.poll_events(0.2)
                assignments.update((event.slot, event) for event in events if isinstance(event, puffinwal.SlotAssigned))
                pages = [event for event in events if isinstance(event, puffinwal.LogPage)]
                is_discarded = pages and discard_decisions and discard_decisions.pop()
                if generator.random() < 0.5 and len(pages) == len(events):
                    await cancel_poll(group.poll_events(0.2))
                if is_discarded:
                    for assignment in assignments.values():
                        await group.restart_slot(assignment)
                    continue
                for page in pages:
                    assert page.records[0].sequence <= end_by_log[page.log_name], page.log_name
                    end_by_log[page.log_name] = max(end_by_log[page.log_name], page.records[-1].sequence + 1)
                await group.commit_events(events)

    generator = random.Random(seed)
    discard_decisions = generator.sample([True, False], counts=[3, 5], k=8)
    end_by_log = dict.fromkeys(log_names, 0)
    assignments = {}
    asyncio.run(consume_backlog())


def test_commit_after_a_restart_does_not_pass_a_discarded_page(client, log_name, log_names):
    def poll_pages():
        events = group.poll_events(0.2)
        assignments.extend(event for event in events if isinstance(event, puffinwal.SlotAssigned))
        return [event for event in events if isinstance(event, puffinwal.LogPage)]

    assignments = []
    with client.join_group(log_name, log_name) as group:
        lost_page = wait_until(poll_pages)[0]
        later_pages = wait_until(lambda: [page for page in poll_pages() if page.log_name == lost_page.log_name])
        for assignment in assignments:
            group.restart_slot(assignment)
        group.commit_events(later_pages).result()

    with client.open_consumer(log_name, log_name) as consumer:
        pages = wait_until(lambda: [page for page in consumer.poll_pages(0.2) if page.log_name == lost_page.log_name])
        assert pages[0].records[0].sequence == 0


def test_poll_after_a_cancelled_poll_has_its_own_timeout(gateway, client, log_name):
    async def poll_pages():
        async with (
            puffinwal.aio.Client(gateway.address) as aio_client,
            await aio_client.open_consumer(log_name, log_name) as consumer,
        ):
            await cancel_poll(consumer.poll_pages(3600))
            assert await asyncio.wait_for(consumer.poll_pages(0), TIMEOUT_SECONDS) == []
            with client.open_writer(log_name) as writer:
                writer.append_record(b"first")
            assert (await consumer.poll_pages(TIMEOUT_SECONDS))[0].records[0].payload == b"first"

    asyncio.run(poll_pages())
