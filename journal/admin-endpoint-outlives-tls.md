# A stopping node's admin endpoint used released TLS contexts

2027-01-09. Found by a reviewer (a model), in the fix for [closed-client-class-loader](closed-client-class-loader.md).

## How it showed

It was only read in the code. A program that created TLS handlers while it closed a runtime then got `IllegalReferenceCountException`, and warnings from Netty's finalizers. It did not crash in 400 closes.
A scrape that arrives while a node stops takes the same path.

## Cause

That fix made `NettyRuntime.close` release the contexts. `NodeServer` closed the admin endpoint, which shares them, only afterwards.

## Fix

The admin endpoint closes before the runtime. No other listener shares its contexts.

## Test

`NodeServerLifecycleTest.closesTheAdminEndpointBeforeTheLoopEnds`.
