# Fewer packets

The aim was 200 µs an operation at the peak's load, from 364. The counts and the options follow once they are measured at 400 proxies.
