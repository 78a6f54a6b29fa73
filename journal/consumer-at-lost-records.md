# A consumer at records that no node has

Topic: consumers. Date: 2027-01-10. Result: No safe proof of the loss was found, so the consumer still waits (KI-206).

## Problem

A false statement to `trust-disks` can lose the records of a closed segment while the log's entry, in another partition, still lists them. A reader gets past them after a truncation.
A consumer does not, because it holds truncated records.

## Options

| Option | Result |
|---|---|
| Skip a truncated record if no position in a quorum of its closed segment includes it | Safe: a segment is closed only at a committed end, and trims, gaps and damage lower no position. It was built, and did not pass the test. All voters had the position (3, 1): it had reached them again after the statement, without the record |
| Skip a truncated record if every member answers that it does not store it | Not built. That is also the answer while the two copies of a record are unreadable, or while its only copy is on a disk that can return. Owners truncate all the time, so the truncation is no decision of an operator, and the skip cannot be undone |
| Fail the instance | Not built. One log would stop all others, at every restart |

The wrong guess was that a loss of records also loses their position. A fix needs the operator's statement to name the lost ranges, or a command that moves one cursor.

## The command

`consumer skip NAME LOG` is that command. It takes no sequence: it moves the cursor to the end of its closed segment, which is never inside a batch, and only if every zone's voter answers and lacks records of that segment.
The operator decides that no disk will return, which the cluster cannot know. So the wait itself remains, without an error in the consumer.
It can also skip surviving records of that segment, which the preview includes. Its success has been tested only in parts: the choice of the segment in a unit test, and the description and the commit after a simulated loss.
