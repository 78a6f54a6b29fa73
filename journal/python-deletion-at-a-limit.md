# `delete_log` hung at a quota

Topic: client. Date: 2027-01-10. Result: The gateway drains its own queue and applies Java's rule, and Python no longer waits by itself.

Found by an independent tester of 0.4.0 (a model): find 5 of the gateway tests, `delete-log-hangs-at-limit`.

Python first waited for all appends without a timeout, although the deletion is meant to free the space that they wait for. It did so because the gateway rejected its queued appends at a deletion.

`GatewayWriter` now waits for the earlier appends, and gives them up after 5 s of full storage without a commit. Python waits for the writer's final progress, because the reply can precede the last outcomes.

The first fix omitted the condition of full storage. A tester paused two zones for 7 s, and the deletion rejected 15,903 of 20,000 appends (`delete-log-discards-accepted-appends`). A gateway of 0.4.0 still does that, so the changelog orders the upgrades.

Tests: `test_log_at_its_quota_can_be_deleted` in `test_limits.py`, and `test_deletion_first_commits_the_queued_appends_through_an_outage` in `test_interruptions.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
