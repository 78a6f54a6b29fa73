description: A million graceful and forced takeovers of 10,000 logs that append and truncate.
logs: 10000
rate: 5000
duration: 340s
popularity:
  zipfExponent: 0
takeovers:
  rate: 3000
  replay: none
