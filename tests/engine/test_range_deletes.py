"""Range deletes between random changes of one step, against DuckDB."""

from dataclasses import replace
from random import Random

import pytest

from crossfeed.model.changes import Changes, RangeDelete, concatenate_changes, decode_changes, encode_changes
from crossfeed.model.predicates import Comparison
from tests.engine.random_tables import COLUMNS, RandomTable
from tests.engine.random_view import RandomView


class PartitionedTable(RandomTable):
    def apply_random_changes(self, change_count):
        batches = [super().apply_random_changes(change_count)]
        for _ in range(self._random.randrange(3)):
            batches += [self._delete_random_range(), super().apply_random_changes(change_count // 2)]
        return {
            shard: concatenate_changes([batch[shard] for batch in batches if shard in batch])
            for shard in set().union(*batches)
        }

    def _delete_random_range(self):
        shard, name = self._random.randrange(len(self.shards)), self._random.choice(self.schema.primary_key)
        value = self._random.choice(COLUMNS[name][1])
        self.shards[shard] = {key: row for key, row in self.shards[shard].items() if row[name] != value}
        range_delete = RangeDelete(0, ((Comparison(name, "IN", (str(value),)),),))
        empty = Changes.from_rows(self.schema.arrow_schema.empty_table())
        return {shard: decode_changes(encode_changes(replace(empty, range_deletes=(range_delete,))))}


@pytest.mark.parametrize("seed", range(25))
def test_view_is_exact_after_range_deletes(seed):
    view = RandomView(Random(seed), table_class=PartitionedTable)
    cluster = view.create_cluster(view.plan)
    for step in range(6):
        cluster.apply(view.change_tables(is_first_step=step == 0))
        view.assert_exact(cluster)
