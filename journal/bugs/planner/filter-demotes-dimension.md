# A filter made a dimension an ordinary input

Found by the independent tester of joins: with arithmetic in another left join's `ON`, a tier change rewrote all of
the customer's rows.

Cause: a join condition that can fail was guarded by all earlier filters, and so read the dimension.

Fix: only filters on the driving input, or on inputs that the condition reads anyway, guard it. A failure in a row
that a filter removes never counted. The guards are now conjuncts, so an error in one no longer hides the others.

Cost: a condition that fails for rows which only a dimension's filter removes takes the slower path for errors.

Test: `test_filtered_dimension_stays_one_beside_a_fallible_join_condition`.
