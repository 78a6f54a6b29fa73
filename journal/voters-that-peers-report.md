# Removing a voter that only its peers find faulty

Topic: membership. Date: 2027-01-10. Result: Peers report a voter that fails their repair requests, and the controller removes it for three tombstone generations. R15 is unchanged.

## The problem

A tombstone waits for every voter twice: for its stamp, and for anti-entropy. A voter that answers the controller's small probes stays a voter even if it receives no large packet, so its peers expired no tombstone, and
[stopped appends after 190 s](tombstones-across-a-node-mtu-fault.md) at 270 takeovers per second. An earlier fix bounded the wait, and lost committed records.

Removing a voter is always safe, and a tombstone does not wait for a removed one. So only the controller's knowledge was missing.

## The design

- A node lists in its report each voter that has failed all requests of one type for 5 s, on whichever route it tried. The entry ends with a success, or 10 s after the last failure.
- The controller counts a node as failing if peers in a majority of zones list it. One faulty node or link produces reports from one zone only. The reports of failing nodes are ignored, so an overload in which all requests time out removes nobody.
- After 12 s of that, during which the node answers the controller, it is `DOWN` until the tombstone generation has risen by three, or it restarts. The usual limits on removal and substitution apply.

## What failed

**The first version ended the exclusion with the reports.** A removed voter receives no request, so the reports lapsed after 10 s, and the node rejoined, because joins use other requests. The tombstones then had their stamps, but had not expired,
and waited for a second removal. One of ten runs of the two tests needed more than their 60 s, and in the others the voter changed twice. Three generations cover both waits with one removal.

**Keeping the reports for three generations instead** would also exclude a node that was merely silent for a while, for 90 s after its return. That was found by reading. The controller keeps the exclusion, and waits longer than a stale report lasts.

## Costs and limits

- A node whose fault persists votes for about 20 s in every 80 to 110, if it can join at all. Without a substitute, its partitions have no spare voter in between, even if that node could have stored appends.
- A new controller forgets the exclusion, and needs the reports again.
- While another zone is down, only one zone can report, and the voter is needed for the quorum anyway.
- At feature level 5 nothing is reported, and the problem remains.
- It was tested in the simulator only, and not with a real MTU fault.

## Tests

The three expected failures in `TombstoneExpiryScenarioTest` pass unchanged, and now run five seeds each. Two other tests there need a faulty voter that stays one for 60 and 80 s, to show that tombstones wait for it. They now run at feature level 5, with the same assertions.
