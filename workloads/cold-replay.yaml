# Of the 1 GB written before the takeover, only the last 256 MiB are in a node's cache.
description: New owners replay 13,334 untruncated logs from the disk while appends continue.
logs: 40000
rate: 40000
duration: 50s
truncation:
  logFraction: 0
massTakeovers:
  - at: 25s
    logFraction: 0.33335
    replay: background
finalCheck:
  logFraction: 0.01
