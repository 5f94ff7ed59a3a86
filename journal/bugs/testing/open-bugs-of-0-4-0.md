# Stalls, excess memory and stops of release 0.4.0 that stay open

Independent testers found these on the unchanged programs. Wrong rows came first, and no fix of these was attempted.
[Known issues](../../../docs/known-issues.md) has each trigger. Each test is a strict expected failure, and its `reason` is the cause.

| Id | Tests | Without a test |
|---|---|---|
| QUERY-6 | `test_aligned_sources_stay_aligned_in_a_backlog` | The skew after an outage |
| QUERY-8 | `test_catalog_has_the_current_columns_of_a_star` | The types |
| QUERY-11 | | Hung readers, and mirrors that count twice. The status has no field for either |
| STALL-7 | `test_reader_of_tables_that_keep_changing_becomes_live` | |
| STALL-8 | `test_read_that_receives_bytes_is_not_repeated_on_the_same_link`, `test_view_whose_every_load_outlasts_many_commits_becomes_ready` | |
| STALL-9 | `test_silent_first_host_is_awaited_only_once` | |
| STALL-10 | `test_work_is_linear_in_the_number_of_views` | The lock |
| STALL-11 | `test_layers_after_the_last_complete_copy_stay_pinned` | The shard, which no report names |
| STALL-12 | `test_frozen_view_has_no_backlog_when_it_resumes` | |
| STALL-13 | `test_superseded_reports_do_not_queue_for_a_slow_gateway` | 200 views, and layers without a compactor |
| STALL-15 | `test_commits_that_wait_for_a_full_bucket_leave_a_thread_for_the_catalog` | The leases, whose moves depend on random delays |
| STALL-16 | `test_delete_files_are_not_read_again_for_each_data_file` | |
| MEMORY-7 | `test_one_large_value_in_many_rows_is_processed_in_batches` | TOAST values and MongoDB's nested updates |
| MEMORY-8 | `test_object_that_no_version_of_a_view_needs_is_deleted` | |
| MEMORY-9 | `test_compressed_transaction_of_another_table_is_read_in_parts` | PostgreSQL's open transactions |
| MEMORY-10 | `test_postgres_of_a_replaced_views_list_is_stopped` | The compactor, whose growth depends on the allocator |
| HANG-4 | `test_edit_is_published_while_one_source_is_late` | A new view with lookups |
| HANG-7 | `test_definition_that_is_not_utf8_is_read`, `test_missing_metadata_file_holds_only_its_table`, `test_snappy_manifest_is_read` | |
| HANG-8 | `test_request_to_a_silent_sql_catalog_fails` | |
| HANG-9 | `test_removal_of_an_unreadable_file_is_repaired`, `test_unread_column_in_the_old_time_format_causes_no_gap` | The status 403 |
| HANG-10 | `test_role_that_may_not_emit_messages_is_refused` | `dataSize` |
| HANG-11 | `test_resumption_while_the_view_loads_waits_or_can_be_retried`, `test_new_enum_value_does_not_end_a_subscription` | The other three triggers |
| HANG-13 | `test_apply_on_restored_metadata_is_refused_or_kept` | The upgrade, whose page now names `crossfeed apply` |
| HANG-14 | `test_query_node_keeps_the_leased_version_of_a_dropped_view` | A change of sharding, and 100 backends |
| OTHER-1 | `test_column_can_be_qualified_with_the_schema` | |
| OTHER-2 | `test_unread_array_of_an_enum_does_not_refuse_a_view` | |
| OTHER-3 | `test_view_model_of_a_table_in_another_schema_can_be_read`, `test_materialized_view_can_join_a_saved_query_of_12000_cells` | |
| OTHER-4 | `test_first_version_without_a_schema_is_skipped` | |
| OTHER-5 | `test_applied_file_without_views_leaves_nothing_to_wait_for` | The slots, whose use depends on timing |
| OTHER-6 | | A paused MongoDB's first cause |
| OTHER-7 | `test_view_with_a_long_name_is_not_reported_as_missing` | The wording of the other errors |

Three first drafts passed despite their bugs. A backfill's threads share the cache of delete files, so one file was read between 1 and 8 times, and the test now reads serially.
A dimension's large value is never joined in a step. A recovery without copies of the records keeps the stored request.
