# The fix of ROW-9 ignored an edit of `sentinel_service`

The independent tester of the connectors changed the service while one Sentinel was down. The stored primary had a higher epoch, and won although
it was another service's. It now counts only for its own service. Test: `test_stored_primary_of_another_service_is_not_preferred`.
