# A closed client releases its class loader

2027-01-09

Known from [leftover-state](leftover-state.md). Each redeployment in an application server kept 6.5 MiB, unless the application had set a Netty property.

**Cause.** Netty registers a Flight Recorder listener that cannot be removed. The client left the property alone for the sake of the application's own Netty, but shading has since renamed it.

**Fix.** The client sets `io.netty.jfr.enabled=false`, unless it is set, before it initializes Netty.

**Wrong guess.** The first test still failed with the property. The JDK's soft references hold the loader until memory is needed, so the test's JVM clears them at every collection.

**Cost.** The client's Netty records no allocator events in Flight Recorder by default. On the unshaded class path the property has its original name, so this also applies to an application that shares that Netty and has not used it yet.

**Test.** `ClassUnloadingTest`.

**With the shaded jar and TLS,** the loader is collected on JDK 25. JDK 17 keeps the latest one only: of five redeployments, the first four were collected.
A heap dump shows the root, a cache of one entry in the JDK's `ObjectMethods`, which names the last record class whose `equals` was linked.

**A TLS client that had never connected** still kept its loader, as another independent tester (a model) found. Only finalizers released the native contexts, and they needed a class that the closed loader could no longer load.
`NettyRuntime.close` now releases them. The test is `MutualTlsTest.closeReleasesTheNativeContexts`.
