# LIMIT-4: SIGHUP with an unedited older file undid a later apply

Found by the independent tester of operations. A coordinator compared its file with `file_config`, to tell whether it had been
edited. After an apply from another file, `file_config` is a merge that keeps earlier sections for their secrets, so an unedited file
differed from it. The watcher now keeps the definitions of the file as last read.
Test: `test_signal_with_an_unedited_older_file_keeps_the_applied_revision`.
