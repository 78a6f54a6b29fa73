description: A quarter of the logs have a tailing reader.
logs: 40000
rate: 200000
duration: 20s
tailing:
  logFraction: 0.25
