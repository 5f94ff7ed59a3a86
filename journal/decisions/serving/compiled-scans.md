# Compiled scans, tried and removed

## Problem

With [maintained results](maintained-results.md), the kernel was still 57% of the fair mix's time while results were being built. It interprets
vector instructions over 64-bit words, one pass over a block for each. An earlier prototype on 32-bit lanes had halved that mix's scan cost.

## What was built

A program was split into stages: each filter, and the rest. Each stage became LLVM IR, cached by its shape and its columns' widths, with all literals
and addresses as arguments. The interpreter called a stage's function where one existed, and a shape was compiled once it had been interpreted for 6M rows.

| Form | Commit subject in main's history |
|---|---|
| Scalar: vector filters that write positions, then one fused loop over those | Compile the stages of large scans to scalar loops |
| Vector: eight lanes of 64 bits with gathers and compression, then a scalar loop for the states | Compile the stages of large scans to vector loops |

The scalar form passed the random scans against DuckDB. The vector form was only timed.

Kernel time in ns a row, on 16M rows, as the best of three runs that alternated with the interpreter. The machine (Zen 4 or later) had a load of 85 to 120 on 32 virtual cores
and 40% stolen time, so compare only within a pair.

| Scan | Scalar | Interpreter | Vector | Interpreter |
|---|---|---|---|---|
| `count(*)` | 0.7 | 1.1 | 0.2 | 0.7 |
| Sum with two filters | 2.1 | 2.6 | 1.5 | 2.0 |
| Sum by status | 2.3 | 2.6 | 2.2 | 3.0 |
| Sum by tier, from a table of 1 MB | 10.0 | 5.9 | 4.2 | 7.7 |
| Two sums by month and status | 5.8 | 4.3 | 3.6 | 4.4 |
| Two sums by day and status, for one tier | 11.8 | 8.2 | 12.6 | 6.7 |
| Two extrema by tier and status, under `amount * rate > x` | 12.0 | 8.9 | 19.3 | 9.7 |
| Two sums for 1M customers | 49 | 22 | 15 | 27 |
| Two distinct counts | 4.8 | 4.9 | 3.2 | 4.8 |

A stage took 11 to 35 ms to compile in the scalar form, and 12 to 63 ms in the vector form.

## Why neither stays

- **I guessed 18 instructions a row for the scalar loop. It had 33**, and LLVM turned two selects into branches on the data. With both threads of a core busy,
  instructions are what counts, and the interpreter's vector passes need about 19.
- The vector form gains 1.2 to 1.8 times without filters, but gathers for all rows of a block where the interpreter has compacted them first. A rule
  could choose between the two, for about 1.3 times on the kernel's part.
- After maintained results, the scans that remain are mostly new shapes, and each of 16 readers would compile each of them. That takes about as long as it saves at 100M rows.
- It was 900 lines of a second executor, whose faults corrupt memory.

The prototype's gain came from its 32-bit lanes and its data sorted by period, more than from fusing. Narrow registers in the interpreter, for
columns whose bounds fit, are the next thing to try. They need no compiler and no particular instruction set.
