# LEAK-5: the status page showed anyone the causes that gateways hide

Known from the manual. A cause can quote a source's keys and values. Gateways hide it from restricted users, but any local process could read it on the page.

Fix: once the file has users, the page, `/status.json` and the reasons of `/health/fresh` need HTTP Basic authentication. The users that pass are those to whom a gateway shows
causes. Requiring `is_admin` was rejected: many files have no administrator, and that right is about other users' queries. Metrics and the status codes of the health checks need no login.

`crossfeed check` also warns of a view that a user may read in full although it reads a view that is filtered for that user. It cannot be denied, since a total over all rows is a usual thing to grant.
Enum labels in the catalog and the duration of a query still depend on hidden rows, as with PostgreSQL's own row security.

Cost: scripts that read `/status.json` of a pipeline with users need a password.

Test: `test_status_page_needs_a_user_who_may_read_every_view`.
