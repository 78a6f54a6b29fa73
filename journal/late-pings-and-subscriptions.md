# Late pings and subscriptions

Topic: consumers. Date: 2027-01-10. Result: A connection tolerates a longer silence after each loss of its subscriptions, which ends a feedback loop.

## Problem

On 72 real nodes that shared few cores, a consumer delivered 192 of 1,781 records in 30 s, and kept sending 250 watches per second after the appends had ended.
One ping that was 200 ms late ended every subscription of its connection. A subscription has no response, so the next node is silent while it works through them, and its ping is late too.

`StarvedConsumerScenarioTest` reproduces that with 400 logs and 128 partitions on three nodes. *Slow* nodes take 0.8 ms per message, and one pauses once for 0.5 s.
*Stalling* nodes pause for 300-600 ms and then run for 50-200 ms. Every 8 s, each log gets one record. With 0.4 ms per message the loop died out by itself, so it has a threshold.

## Change

`SubscriptionTable` remembers each silence that has ended subscriptions. The connection's next ones tolerate 0.4 s more, then 1.6 s, and then 6.4 s, and that halves after every minute without a late ping.
A closed connection still ends them at once, and so does a connection's first silence, so the failover from a healthy node that dies is unchanged.

| Third and fourth round, two seeds | Before | First version |
|---|---|---|
| Slow: time until all records are delivered, s | 27.9, 25.6, 10.0, 0.08 | 1.0, 0.007, 0.008, 0.9 |
| Slow: watches per round | 4,393, 3,867, 2,060, 0 | 2, 0, 88, 0 |
| Stalling: time, s | 4.8 to 6.5 | 0.4 to 1.0 |
| Stalling: subscriptions per round | 13,600 to 16,700 | 10 to 88 |

The first version started at 0.2 s, doubled, and halved after 10 s. Each of three connections then had to lose its subscriptions three or four times, and one seed exceeded the test's limit of watches after an unrelated change.
The guess that it forgot too soon was not enough: with a memory of a minute, 10 of 20 seeds exceeded the limit. With the larger steps as well, none of 20 does.

The price: a node that stalls repeatedly keeps its subscribers for longer, so their records wait for the stall instead of moving.

## Not built

A change counter would let a watch that returns to the same node skip its listing. It needs state on the nodes and a new field, and a watch moves to another node anyway. With the change above, the later rounds on stalling nodes sent no listing at all.
