description: Records of 2 MiB, 50 MiB/s in all, from the same clients as the small appends.
rate: 200000
duration: 20s
logs: 40000
popularity:
  maxRatePerLog: 3000
tailing:
  logFraction: 0.25
bulk:
  logs: 12
  rate: 25
  recordSize: 2MiB
