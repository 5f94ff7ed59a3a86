# QUERY-11, OTHER-5, OTHER-6: a false "has stopped", hidden figures, and a key that `drop` left

**Found by:** a review of the status page in a browser, and the independent tester of backups.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A `fresh` view "has stopped" while only its edit was blocked | The wording followed the view's name, not the build | Such a view "cannot be rebuilt". `/health/fresh` still fails | `test_blocked_edit_is_not_reported_as_a_stop_of_the_served_view` |
| Long SQL pushed the figures of "Costliest queries" out of sight | Its cell did not wrap | It wraps like a view's name | `test_long_query_does_not_hide_its_figures` |
| `drop` left the key `verification` in etcd | It was missing from the list of keys | It is deleted | `test_drop_of_cluster_keeps_other_pipelines_keys_and_objects` |
