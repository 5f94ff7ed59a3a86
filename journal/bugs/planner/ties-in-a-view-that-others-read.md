# DATA-13: a reader of a view had other winners of ties than the view

**Found by** the independent tester of views, on release 0.4.0.

**How it showed.** With ties in `DISTINCT ON`, a view's costs added up to 55,090 and its rollup had 56,890, at one position. `row_number`, `LIMIT`, `lag` and `ASOF JOIN` did the same.

**Cause.** A reader inlines the lower view. The tie breaker hashed the columns of the *reader's* mirrors.

| Option | Outcome |
|---|---|
| Hash the primary keys | Not built. Groups, unions and keyless tables have none, and every view with ties would change its winners and need a rebuild |
| Hash all columns in scope | Not built. It mirrors columns that no view reads |
| Hash the columns that the view with the window reads by itself | Chosen. That view's plan does not change |

`create_binder` finds those columns by planning that view once without tie breakers, when it first meets a tie in it. `verify` uses the same binder.
A view that cannot be planned alone, because it is not served and has a column that cannot be stored, hashes all columns in scope.

**Cost.** A reader now also reads the lower view's hashed columns. In a group they are in the shared mirror already. Planning takes one more pass for each lower view with ties.

**Upgrade.** A view with a tie breaker that reads another view is rebuilt from the mirrors.

**Tests:** `test_reader_of_a_view_gets_its_choice_among_ties`, `tests/stored_formats/test_damaged_types.py`
