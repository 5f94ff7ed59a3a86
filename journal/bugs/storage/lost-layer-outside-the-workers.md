# A lost object that only capture or a gateway met was never recovered

Found by the independent tester of the cluster's fixes. Workers hold their rows, so a corrupt layer showed only when a repair compared the mirror or a gateway
reloaded. Only the workers' errors reached the coordinator's detector. In capture the error also ended the session, again and again, which stopped the source's other views.

Capture now suspends that comparison and keeps reading the log. Captures, gateways and query nodes report the object's name, and the coordinator confirms the loss
as for a worker. Test: `tests/system/rebuild/test_corrupt_layers.py`.

The same tester found that the capture record which `drop --view` now keeps still named its database, so the view refused a server that had been replaced meanwhile.
`drop` clears that identity. Test: `test_dropped_view_is_loaded_from_its_source_in_a_later_generation`.
