"""A pytest plug-in that lets one thread at a time into a packaged model, so that none waits inside PyTorch.

PYTHONPATH=experiments/aot-waiters pytest -p gate --runxfail tests/interfaces/test_torch.py -k may_share
"""

from typing import Any

from torch._inductor.codegen.cpp_wrapper_cpu import CppWrapperCpu

RUN = "container->run("
GATE = "static std::mutex sheaf_gate; std::lock_guard sheaf_turn(sheaf_gate); "
generate = CppWrapperCpu.generate


def generate_with_gate(self: Any, *others: Any) -> Any:
    wrapper, kernels = generate(self, *others)
    assert RUN in wrapper.value
    wrapper.value = wrapper.value.replace(RUN, GATE + RUN)
    return wrapper, kernels


CppWrapperCpu.generate = generate_with_gate
