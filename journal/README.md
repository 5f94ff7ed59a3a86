# Journal

Why Crossfeed is built as it is, with the options that lost and the guesses that were wrong. The [manual](../README.md#documentation) describes today's
product. An entry describes its own day, so its figures, module paths and names may be older.

| Index | Contents |
|---|---|
| [Design decisions](decisions/README.md) | One entry for each decision, by component |
| [Bugs](bugs/README.md) | One entry for each fault or group of faults, by component. Some titles begin with the id by which other entries name them |
| [Untried leads](untried-leads.md) | Suspicions that nobody has reproduced or ruled out |

To learn the design, start with [the join engine](decisions/engine/delta-join.md), [storage](decisions/storage/storage.md),
[backfill](decisions/capture/backfill.md), [late-bound dimensions](decisions/engine/late-binding.md) and [the serving store](decisions/serving/serving-store.md).

## Adding an entry

1. Write `decisions/COMPONENT/topic.md` or `bugs/COMPONENT/topic.md`, with a `# ` title.
2. Under the title of each entry that it outdates, add a line that begins with `> Superseded by ` or `> Superseded in part by `, and a link.
3. Run `python -m tests.docs.journal_index`.
