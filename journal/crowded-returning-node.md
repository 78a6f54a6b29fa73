# Writers crowd onto the first node of a returning zone

Topic: capacity. Date: 2027-01-10. Result: A move that replaces a failed voter checks no load. KI-471 is open.

Found by a model in the [full-size runs of 0.4.0](full-size-0.4.md). One node was healthy 149 ms before the others of its zone and collected 20 writers, where the mean was 8.5.

Cause: `moveIfWorthwhile` drops all load limits once one failed voter is replaceable. Writers that [found no destination](saturated-voter.md) during the outage therefore all take the first one.

Fix to try: keep the load limit unless the writer's partition has no quorum.

Test: `SaturatedVoterScenarioTest.writersSpreadOverAReturningZoneIfOneNodeReturnsFirst`. Five seconds after the return, the node that was 1 s early has 13 of 34 writers, and with 0.5 s it has 10. If all six return together, each has 5 or 6.
