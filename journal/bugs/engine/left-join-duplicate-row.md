# A chain of left joins served a row twice

Found by the independent engine tester: one version updated a discount and a shipment, and the item without a
discount appeared twice. Later the layers could not be loaded.

Cause: `find_added` recognized a lost match by input 0 and the right input only, so a sibling tuple that was
already padded was padded again. Fix: compare all key inputs. Cost: one sort of those tuples, not measured.

Test: `tests/engine/joins/test_left_join_chains.py`.
