import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from crossfeed.serving.scan.kernel import run_program
from tests.compile_kernels import compile_gateway_kernels


def count_scan_kernel_signatures():
    compile_gateway_kernels()
    return len(run_program.signatures)


def test_scan_kernel_is_compiled_once_for_the_warm_up_and_for_scans():
    """Other argument types in `compile_scan_kernel` would add a second compilation to a first start."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        assert pool.submit(count_scan_kernel_signatures).result() == 1
