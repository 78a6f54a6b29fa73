# `node check` passed configurations that a start refuses

2027-01-09. Found by an independent tester (a model), from leads of earlier code reading.

## How it showed

It exited with 0 for a cache above the memory, a capacity above the descriptor limit, and another node's directory.

## Cause

The start had its own copy of the checks, with more of them, and the check ran with a command's small heap.

## Fix

Both use `StartChecks`, and `node check` runs with a node's JVM options, without pre-touching its heap. The directory's identity is read without its lock, so the node may be running.
`node format` uses the same read, and so succeeds on a running node's own directory.

## Test

`PuffinCommandTest.checksConfigurationAndItsFiles` and `checkRefusesTheDirectoryOfAnotherNodeEvenWhileItIsLocked`.

## Cost

The check must run on the node's machine, with its `PUFFIN_JAVA_OPTS` and descriptor limit. Addresses in use, and whatever needs ZooKeeper, are still found only by a start.
