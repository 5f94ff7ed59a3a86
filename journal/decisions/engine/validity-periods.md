# Rate cards with validity periods

## Problem

A join on a key and a period has an index only on the key. So a card that starts next month, and changes no row of the view, visited every order: 7.6 s at 30M orders. The target is 0.5 s at any size.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Bind the periods late, by a binary search in every reader | Nothing says that periods do not overlap, so a fact can have several matches. Queries, the export and `verify` would all need the search |
| An ordered index of the left side by key and time | In the freight data the key is in the shipments and the time in the orders, so their join would have to be stored |
| Keep the least and the greatest time, and evaluate the condition at both (chosen) | No state for a row, and no change to a plan, so stored views gain too |

The condition is split into tests that are monotone in the time, so two evaluations decide all times between them. DuckDB's semantics stay its own, since the tests are parts of the view's SQL.

- **Ending the current period is an update** of a row that every recent order matches. It is dropped only if the view reads the period for nothing else, and no later input has changed in the step.
- **A conjunct that can fail ends the list of tests.** Its error keeps a tuple that a later test rejects, so skipping that tuple's insert would leave its delete without a row.

## Figures

`benchmarks/periods.py 2000000`, with 2,000 carriers, alternating on an overloaded machine: 1.49, 1.33 and 1.17 CPU-seconds without the shortcut, and 0.056, 0.033 and 0.021 with it. The latter does not visit orders, so it does not grow with them.

## What it does not cover

A correction of a period in which orders exist still visits all orders of its key. One order with a time beyond the card's start has the same effect, until its worker loads the range again after its deletion.
