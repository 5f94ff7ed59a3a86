# Tail latency

## Problem

At 50M orders and 50,000 changes/s the median lag was 0.5 s, but the p99 was 4.2 s and the maximum 8.8 s. In a trace,
the longest waits were for the gateway's checkpoints, up to 1.4 s, and its merges. Versions now stay pending meanwhile.
