# Interrupted listings stopped a consumer for good

2027-01-09. Found by an independent tester (a model), consumers part.

## How it showed

After 8 to 16 short network interruptions, a consumer of 2,000 logs received nothing and reported no error. Other queries of its client timed out in their queue.

## Cause

A resource was released when its own scope or the root ended. A lost watch ends its listing, which lies between the two, so each page in flight kept one of the
event loop's 256 query permits until the consumer closed.

## Fix

`Scope.addResource` links a resource to its scope and to every ancestor. Quorum calls use it too, so they stop with any of those scopes.

## Test

`ConsumerProgressScenarioTest.findsALogAfterMoreInterruptedListingsThanQueryPermits` and `ScopeResourceTest`.

## Cost

A few small objects per quorum call and level of nesting. Appends use no scope.

## Rejected or failed

Linking each scope to its parent was rejected: a child that is never ended would stay in a long-lived root.
