# A consumer that polled again stopped its replacement

Topic: consumers. Date: 2027-01-10. Result: A process keeps the epoch of its first join when it joins again.

Found by an independent tester of this round's fixes (a model): `resumed-member-stops-its-replacement`. It was a regression of the fix that stops a replaced instance.

An instance exceeded its poll timeout, and a later process took its name. When the first polled again, it joined as a new member, so it counted as the later one, and the replacement stopped.

The new membership now inherits the first epoch, which orders the processes of one name. The replacement takes the name back after two failure timeouts, and the earlier process fails.

Test: `instanceThatPollsAgainDoesNotStopItsReplacement` in `ConsumerGroupTest`.
