description: A rate that rises and falls, with a twofold burst every 10 s.
logs: 40000
rate: 200000
duration: 40s
rateCurve:
  - {at: 0s, factor: 0.25}
  - {at: 15s, factor: 1}
  - {at: 30s, factor: 1}
  - {at: 40s, factor: 0.25}
bursts:
  factor: 2
  period: 10s
  duration: 1s
