# A link that dropped large packets stalled joins

2027-01-09

**Found by** the developers, as the same mistake as in [tombstones-across-an-mtu-fault](tombstones-across-an-mtu-fault.md), and reproduced in the simulator only. With frames above 1,500 bytes dropped between zones a and b,
a restarted node of zone a did not rejoin within 60 s. No record was lost.

**Cause.** A join was [forwarded](forwarded-join-reads.md) only while its direct CONTROL connection was unresponsive. Each reconnection succeeds, because a handshake is small. The next large read then stalled, and the attempt started again.
A join completed only if it fitted between a failed read and the next reconnection: 2 s after silence, and almost nothing after TCP's retransmission backoff.

**Fix.** A channel records when it last closed a connection that became silent after its handshake. `StallHistory` holds the rule that repair already used: once stalls span 5 s, requests go through a third zone, until 30 s after the last one.
Each forwarded read of a join extends that time, because one direct read would restart a long join. A failed probe through the working forwarder ends it.

**Safety.** Only the choice of the route changes.

**Tests:** `MtuFaultScenarioTest`. Without the extension, `joinOfManyRangesCompletes` still fails.

**Cost.** Such a join starts after about 6 s, or 10 s if only the silence reveals a stall. Two unrelated stalls of one connection 5 to 30 s apart add a hop to joins. No format or message changes.

**Wrong guess.** That every large page prevents the join. The first scenario reset a connection just before the forwarder was found; with the channel's own timeout, a small partition was copied through the forwarder in 0.9 s.
