description: Skewed 1 KiB records with truncation; the defaults of bench run.
logs: 40000
rate: 200000
duration: 20s
