# DOC-2: the manual disagreed on dropped ClickHouse and Delta tables

The author of the list of promises found that two pages said that capture stops, and a third that other views go on.
A test on the running pipeline shows that the third is true for a dropped table and a dropped column in both stores: the
coordinator freezes the affected views, and capture resumes without them. The two pages are corrected.
Test: `test_other_views_go_on`.
