description: Graceful and forced takeovers under load; each new owner replays before it appends.
logs: 40000
rate: 200000
duration: 20s
takeovers:
  rate: 200
  gracefulFraction: 0.5
  replay: before-append
