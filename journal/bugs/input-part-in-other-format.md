# An unread file stood in for a missing part

Found by a model tester of the input formats. `model-3-of-4.pt` completed a series of safetensors files, though it was not read, and a quarter
of the rows were lost. Series were keyed by the stem alone. PyTorch files now make a series of their own.

Test: "a part in another format" in `test_trainer_outputs.py`.
