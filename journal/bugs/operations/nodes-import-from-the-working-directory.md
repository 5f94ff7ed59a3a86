# The nodes of `crossfeed run` imported the user's files

**Found by:** the independent tester of commands.

**Symptom:** In a directory with a `secrets.py`, every node executed that file, failed with `ImportError`, and was restarted without end.

**Cause:** The supervisor started `python -m crossfeed`, which puts the working directory first on the module path.

**Fix:** It passes `-P`. So does the load generator, which had the same mistake.

**Test:** `test_nodes_import_no_module_from_the_working_directory`
