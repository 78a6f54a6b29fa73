# The first takeover makes the JVMs compile the code that the second one measures.
description: Like cold-replay, in processes that have taken over and replayed logs before.
logs: 40000
rate: 40000
duration: 45s
truncation:
  logFraction: 0
massTakeovers:
  - at: 4s
    logFraction: 0.33335
    replay: background
  - at: 25s
    logFraction: 0.33335
    replay: background
finalCheck:
  logFraction: 0.01
