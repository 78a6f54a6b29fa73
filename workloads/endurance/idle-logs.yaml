description: Leaves 400,000 logs of five records on average.
logs: 400000
rate: 40000
duration: 50s
recordSizes:
  - {min: 100B, max: 100B, weight: 1}
popularity:
  zipfExponent: 0
truncation:
  logFraction: 0
finalCheck:
  logFraction: 0.01
