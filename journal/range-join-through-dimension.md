# Range joins multiplied if their date came from a dimension

Found by the independent tester of engine queries: 2,000 orders, a calendar and three rate tables took over 3 GiB.

Cause: the calendar was bound late, and with it every conjunct that reads it. The stored rows were then the product of
all periods of each key.

Fix: an input stays among the fact's if a conjunct reads it together with another side of a join with several matches
(`find_range_inputs`). One join from input 0 to its children is exempt, since it cannot give more rows than its tables
have. Stored plans that bind such an input late are rebuilt. Cost: a change to that table rewrites its joined rows.

Test: `test_periods_do_not_multiply_if_a_dimension_has_the_day`.
