# A traced ranker had its rows frozen in

**Found by** a model tester. A function that summed looked-up rows was traced with the IDs 0 and 1, and then gave their scores for the IDs 2 and 3.

**Cause.** A tracer records PyTorch's own operations, and takes any other tensor for a constant.

**Fix.** A lookup asks whether its thread is being traced, and refuses. So does a result that another thread fetched. The question takes 0.5 µs once PyTorch is imported.

**Wrong guesses.**

- The IDs' type cannot show it. Under `torch.jit.trace` and `make_fx` they are real tensors, and `.tolist()` leaves no trace at all.
- The flag of `torch.fx` is for the whole process, so trusting it would fail the serving threads while another compiles. If it is set, the thread's own stack decides.
- `torch.compile` was right all along, since it breaks its graph at the lookup. It now breaks there with our message, which `fullgraph=True` and a strict export show.
  That break crashed it inside a coroutine, until it was moved into a `try`.

**Not seen:** an array or an `out` that another thread fills and hands to the traced one. CUDA graphs and the newer ONNX exporter, which calls `torch.export`, were not tried.

**Test.** `test_python_tracing.py` has eight tracers, each with six ways to look up.
