# Versions lacked the keys that Redis's `CLUSTER MIGRATION` had moved

**Found by:** the independent tester of the stores.

**Symptom.** A Redis 8.8 cluster moved slots while capture was behind on the target's stream. Versions had 29,645 of 30,000 rows, in 5 of the tester's 7 migrations and in 3 of 3 when it was reproduced.

**Cause.** After a delete, a cut advanced the other nodes past `RESTORE-ASKING` or Valkey's `CLUSTER SYNCSLOTS FINISH`. Redis logs neither. Its streams, and `cluster_asm.c`, show this:

| Node | Stream |
|---|---|
| Target | `CLUSTER SYNCSLOTS CONF ASM-TASK id:source:target:import:connecting:ranges`, the keys as plain writes, then the same command with `completed` or `failed` |
| Source | The same command with `migrate`, then `TRIMSLOTS`, which starts a scan |

**Fix.** `slot_imports` reads those commands as the start and the end of an import, so the three tests of a cut apply as for Valkey. The tester proposed to advance a slot's new owner to its head after a delete.
That would not have hidden a hash that arrives in parts, nor kept a key from arriving before the transactions that wrote it. The script now has 30,000 rows in every version.

**Cost.** The target is scanned once for each migration, as on Valkey. No row stayed wrong, so an upgrade needs no repair.

**Test:** the Redis case of `test_key_moves_to_and_from_a_node_whose_stream_is_late`
