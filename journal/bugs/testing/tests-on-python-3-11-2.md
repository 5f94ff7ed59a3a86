# The tests of stored formats failed on Debian 12's Python

**Found by:** the independent tester of commands. With Python 3.11.2, 17 tests in `tests/stored_formats` failed.

**Cause:** Their helper passed `filter=` to `TarFile.extractall`, which accepts it only from 3.11.4 on.

**Fix:** It sets `extraction_filter` instead, which earlier releases ignore.

**Test:** None in CI, which has a later Python. The helper was run alone with 3.11.2 on every archive, before and after the change.
