# Each restart within the process kept the previous memory tier

2027-01-09. A lead that an independent tester (a model), storage part, had seen once.

## How it showed

With a tier of 128 MiB, a node's resident memory grew by 150 MiB at each of five restarts within its process. A container's limit would have ended it.

## Cause

The tier is native memory that is freed once it is unreachable. Its buffers are old objects, which only a full marking finds, and native memory does not count towards one.

## Fix

The supervisor runs a collection before each such start. Freeing the pages at the store's close was rejected: Netty accesses them by address, so a late use would corrupt memory instead of failing.

## Test

`RestartMemoryIT`. The five restarts added 752 MiB before the fix, and 111 MiB after it.

## Cost

One collection while the node is down anyway. `-XX:+DisableExplicitGC` disables the fix.
