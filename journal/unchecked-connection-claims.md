# A connection lifted its control budget by what it claimed

2027-01-09. Found by code reading; an independent tester (a model) showed it on real processes.

## How it showed

A principal with only `read` sent `IdentifyPeer`, was denied, and pipelined `Cancel` frames. Other clients' appends then took 73 to 106 ms instead of 3 to 5. Naming the class `APPEND` had the same effect.

## Cause

`NettyConnection` took both facts from the messages, before any check of rights.

## Fix

The authorized handler of `IdentifyPeer` marks the connection. An append class is exempt only while the principal may write to some log; a reload of the rules updates that.
Charging each message by its type, as the tester proposed, would add work to every append, and a writer can use the loop with appends anyway.

## Test

`ControlBudgetTest.incomingConnectionKeepsItsBudgetWhateverItClaims`.

## Cost

One more field is read for each socket read.
