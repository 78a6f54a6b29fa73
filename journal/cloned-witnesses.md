# Clones in several zones could witness two histories

2027-01-09

Recorded as a gap in the argument of [standbys](standbys.md#not-covered). An enumeration of the production rule showed that it is real. It was not reproduced on real processes.

**The case.** Five zones, of which a, b, c and d are installed. ZooKeeper's history forks, and clones of a and b run beside their originals. One history reads the clone of a, and b and c as continuous nodes.
The other reads the clone of b, and a and d. Each has its sources and three witnesses, and no process answers both, so both complete a join.

**Cause.** Two sets of witnesses were only certain to share two zones, and two of five may be faulty.

**Fix.** Of the installed set's k zones, let c have only continuous nodes that answered, and let u have no answer. A change also needs one of these, where q is a quorum of zones:

| Condition | Why two histories cannot both pass |
|---|---|
| Every installed node answered | The other history has witnesses in q zones, and one of those is not faulty |
| Continuous nodes of q zones answered | By its rule for sources, the other history has read one of them as continuous, or all of them |
| 2c > k | Both read one continuous node, which is one process |
| 2(c - u) >= q | Unless they share a continuous zone, each has witnesses in the other's continuous zones. Together those are at least q zones with clones |

The first changes of two branches have the same installed set, so it suffices to test that one.  With three zones the rule for sources already implies one of these conditions.

**Test.** `ClonedWitnessTest` enumerates all pairs of answers, including those that meet different conditions, for installed sets of up to six zones. It fails for five and seven zones without the fix.

**Cost.** None with three zones. With five or seven, while zones are already excluded, a join that has few continuous sources waits for every installed node. The append path is unchanged.

**First attempt.** Without the second condition, five zones that had lost two no longer survived two dead voters, although continuous standbys answered. `ZoneOutageScenarioTest` showed that.
