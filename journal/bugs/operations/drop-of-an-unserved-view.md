# `drop --view` of a view with `served = false` promised a reload, and did nothing

**Found by:** the independent tester of backups. MySQL had not logged an update. After the command and a start, the view's reader was `fresh` with 10, and the source had 11.

**Cause.** The command accepted every name in the file, and removed only builds of that name. An unserved view has none.

**Fix.** It is refused, with the hint to drop the readers. Reloading them unasked would make views unavailable that the operator has not named.

**Test:** `test_drop_of_an_unserved_view_is_refused`.
