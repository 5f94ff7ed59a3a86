# A union of two enums kept its order after one gained a label

A lead of the independent engine tester: a `UNION` of two enums with equal labels sorted wrongly after one gained a label.

Cause: the union has the type of one branch. A new label of the other enum never reached the view's column, and a new
label of the first was taken for both.

Fix: such a change makes the view be planned again, which gives the column no order, as the manual says.
Cost: a rebuild of that view.

Test: `tests/cluster/test_union_of_enums.py`.
