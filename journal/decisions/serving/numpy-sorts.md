# NumPy's sorts on Zen 4

## Problem

A distinct count spent 65 ns a row outside the kernel, on sorting 32-bit numbers. I guessed that skewed keys degrade the sort, but uniform ones took as long.

NumPy's AVX-512 sorts compress vectors to memory. As far as I know, AMD's Zen 4 runs that instruction in microcode. These are nanoseconds for each of 2M random
values, as the best of three, with NumPy 2.4.6 on a busy EPYC of family 25:

| | `sort` | `partition` | `argsort` | `unique` |
|---|---|---|---|---|
| `uint32`: AVX-512, AVX2 | 45, 7.0 | 7.9, 0.8 | 181, 82 | 1,650, 1,900 |
| `int64` | 68, 17 | 10, 1.8 | 179, 153 | 1,880, 1,860 |
| `float64` | 72, 12 | 11, 3.1 | 203, 162 | 73, 21 |

## Decision

The entry point sets `NPY_DISABLE_CPU_FEATURES` on that processor only, unless the user has chosen features. It applies to every role. A distinct count by carrier on
20M rows fell from 1.4-1.6 to 0.6 CPU-seconds.

| Option | Why not |
|---|---|
| Disable AVX-512 everywhere | NumPy's sorts are written for it, and I could not measure another processor |
| A radix sort in Numba | Our own code for what a library does, and each of the many callers would need it |
| Time a sort at each start | NumPy must then be imported again, and a busy machine misleads |

`np.unique` of integers has another cause: it hashes, unless it also returns indexes or counts. So do `union1d` and `setdiff1d`. `columnar.arrays.sort_unique` sorts instead.
Only the query path uses it so far.
