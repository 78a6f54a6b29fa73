# The result is finalCheckMegabytesPerSecond.
description: Writes about 1 GB to one log, then reads it back with one client.
logs: 1
rate: 12000
duration: 10s
warmUp: 0s
recordSizes:
  - {min: 4KiB, max: 12KiB, weight: 1}
truncation:
  logFraction: 0
