# Another cluster on a node's old address blocked every rebuild

2027-01-09. Found by an independent tester (a model), operator part. Release 0.3.0 has it too.

**How it showed.** `rebuild-metadata --accept-unreachable` failed with "Check the endpoints", for an address that only a node's copy of the state named. No option excluded it.

**Cause.** `MetadataRebuild` treated another cluster's answer as a wrong endpoint at every address.

**Fix.** Unless the address is an endpoint, it counts as unreachable, and receives no request for a promise.

**Test.** `ReusedAddressRebuildTest`. Its first version gave the foreign node the simulated cluster's own id.

**The first fix missed the automatic rebuild,** whose endpoints come from a node's state, as another tester (a model) showed. It now starts with that state's cluster id. The test is `automaticRebuildIgnoresTheReusedAddressOfAMovedNode`.
