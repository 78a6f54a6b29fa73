# An owner truncates only what it has held for the retention, so it must last longer than that.
description: A million graceful and forced takeovers of 40,000 logs that append and truncate.
logs: 40000
rate: 5000
duration: 340s
popularity:
  zipfExponent: 0
truncation:
  interval: 10s
  retention: 1s
takeovers:
  rate: 3000
  replay: none
