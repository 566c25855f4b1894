# Where a write's time goes

Mean µs of the writes near each quantile, on emulated local drives under the uniform load, on 32 Emerald Rapids vCPUs.

| Stage | Healthy: p50, p99 | Rebuilding at 1.66 GB/s |
|---|---|---|
| Generator | 8, 6 | 9, 10 |
| In the socket, and admission | 24, 85 | 32, 125 |
| Filling the record | 141, 203 | 159, 169 |
| Encoding and submission | 63, 90 | 59, 101 |
| Slowest fragment's drive | 95, 158 | 127, 581 |
| Completion waits for the loop | 7, 24 | 9, 66 |
| Reply | 37, 75 | 41, 105 |
