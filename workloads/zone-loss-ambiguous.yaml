# Needs three or more processes.
description: A lost zone whose writers leave 64 unacknowledged records in each log.
logs: 40000
rate: 1200000
duration: 120s
warmUp: 20s
popularity:
  maxRatePerLog: 3000
truncation:
  retention: 60s
tailing:
  logFraction: 0.25
takeovers:
  rate: 20
massTakeovers:
  - at: 60s
    lostZoneIndex: 0
    ambiguousRecords: 64
    writerStopLead: 100ms
    replay: background
