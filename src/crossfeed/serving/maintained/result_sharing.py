"""A reader's calls of the `ResultRegistry`. The reader packs and unpacks the results, and not the writer."""

from contextlib import suppress

from crossfeed.serving.store.packed_values import ValuePacker
from crossfeed.serving.store.result_registry import ResultExtent, ResultRegistry, StoredResult
from crossfeed.serving.store.sharing import call_owner, notify_owner


def unpack_result(result: StoredResult) -> StoredResult:
    """`result` is as the registry has returned it."""
    return result._replace(data=result.data.unpack_value())


def share_result(
    registry: ResultRegistry, result: StoredResult, is_new: bool, saved_row_count: int = 0
) -> None:
    """Have the writer call `ResultRegistry.store_result`."""
    packer = ValuePacker(result.data)
    arguments = result._replace(data=packer.packed), is_new, saved_row_count
    if not packer.extent_size:
        notify_owner(registry, ResultRegistry.store_result, *arguments)
    elif extent := call_owner(registry, ResultRegistry.allocate_extent, packer.extent_size, *arguments):
        with suppress(OSError):  # Without memory for the result, later queries scan.
            packer.fill_extent(extent.array)
            notify_owner(extent, ResultExtent.store_result)
