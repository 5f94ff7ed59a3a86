# Where the time goes at full size

## Question

The brief has never run whole: 2 billion orders with 300 analysts. One machine cannot hold that, and cannot show a tail across
a hundred workers. For the backfill, a version and a query: how far is each from the hardware's limit, and is the rest
computing, a tail, or waiting? The scenario `full-size` is the smallest layout whose hosts stay near sizes that have run before.
