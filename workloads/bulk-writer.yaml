description: One log that is loaded at 100 MiB/s beside the small appends.
rate: 200000
duration: 20s
logs: 40000
popularity:
  maxRatePerLog: 3000
tailing:
  logFraction: 0.25
bulk:
  logs: 1
  rate: 800
  recordSize: 128KiB
