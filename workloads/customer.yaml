description: The full production load, with tailing readers and moving ownership.
logs: 40000
rate: 1200000
duration: 5m
warmUp: 20s
popularity:
  maxRatePerLog: 3000
truncation:
  retention: 60s
tailing:
  logFraction: 0.25
takeovers:
  rate: 20
  gracefulFraction: 0.5
  replay: before-append
