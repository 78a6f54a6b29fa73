# Needs an even number of processes. Every second one is idle until it replaces the one before it.
description: The production load while every writer process is replaced, a third of them abruptly.
rate: 1200000
duration: 150s
warmUp: 20s
logs: 40000
popularity:
  maxRatePerLog: 3000
tailing:
  logFraction: 0.25
truncation:
  retention: 60s
deploy:
  at: 60s
  duration: 75s
  killedFraction: 0.34
