# A caller with a full window never heard of a quota

Topic: client. Date: 2027-01-10. Result: The gateway checks a writer's storage every 200 ms while over a quarter of its window is pending.

`test_quota_refuses_only_its_own_logs` timed out in two full runs on a loaded machine, and passed alone. The gateway learned of full storage only when the Java writer refused a submission.
If commits were slow, the caller filled its 4 MiB window before the nodes' first refusal arrived. It then sent nothing more, and reported a full queue for as long as the quota was exhausted.

Each progress now carries the writer's storage cause, and a timer sends one when that changes. The Java client has no notification for it, and a new public method for one caller seemed too much.
A timer for every writer with a pending append would cost 200,000 tasks per second at 40,000 logs, so only writers near their window have one. A caller that is blocked by its stream's limit instead still sees a full queue.

`test_caller_with_a_full_window_learns_of_a_quota` fills the window while the nodes are paused. The earlier test keeps its limits.
