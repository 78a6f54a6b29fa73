description: A forced takeover of 13,334 logs at once, under load.
logs: 40000
rate: 100000
duration: 20s
massTakeovers:
  - at: 5s
    logFraction: 0.33335
    replay: none
