# A paused stream waited for a timeout in each deleted segment

2027-01-09. Found by independent testers (models), consumers part and client part.

## How it showed

A consumer that had not polled for 150 s, while another instance committed its backlog, delivered nothing for minutes. A replay that resumed 180 s after a truncation failed with `UnavailableException` instead of `TruncatedException`.

## Cause

The stream's view listed a segment whose tombstone had expired, so every node answered `NOT_STORED`. `PageFetcher` retried until its timeout, while the stream kept one of the consumer's few turns.

## Fix

Once as many nodes as a quorum have answered `NOT_STORED`, the stream queries its log again. The read continues, so records that are really missing still end in a timeout.

## Test

`ConsumerProgressScenarioTest.skipsDeletedSegmentsThatAnotherInstanceHasCommittedWithoutATimeout` and `PausedReplayScenarioTest`.

## Cost

At most one query per such page.
