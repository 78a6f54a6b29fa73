# Needs three or more processes. The first third of them stop writing at 20 s; cut their zone off
# at the same time.
description: The production load while the survivors take over the logs of a lost zone.
logs: 40000
rate: 1200000
duration: 60s
warmUp: 20s
popularity:
  maxRatePerLog: 3000
truncation:
  retention: 3s
tailing:
  logFraction: 0.25
takeovers:
  rate: 20
massTakeovers:
  - at: 20s
    lostZoneIndex: 0
    replay: background
