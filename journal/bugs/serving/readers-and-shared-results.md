# Three faults of reader processes and their shared state

**Found by:** the independent tester of reader processes and maintained results, from the code.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Each lookup of a maintained result copied it, and no version was published meanwhile: 200 ms of CPU for 128 MiB | The result stayed in the writer's private memory, so the publisher copied it to the shared heap for each reply, under its lock | It is moved to the shared heap once, when it is stored. A lookup then takes 0.1 ms | `test_result_is_kept_in_shared_memory` |
| SIGTERM to a gateway's process group, as from a service manager, cut off running statements | It killed the fork server and the readers at once | They ignore it, and end with the writer | `test_sigterm_lets_a_running_statement_end` |
| A view could go back to the version of the bucket's checkpoint | A group showed a member without checking its record. One that fell far behind between its load and its first commit in the group was loaded again, from the copy | A member is shown only at the group's record | `test_group_member_that_is_reloaded_from_the_copy_is_not_shown_before_it_catches_up` |
