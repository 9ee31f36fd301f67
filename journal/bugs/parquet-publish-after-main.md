# Parquet could not be published after the main thread returned

Found by a model tester of the clients and connectors. Chunks were decoded ahead by an executor, which takes no work by then. A plain thread does it now.

Test: `test_a_thread_publishes_after_the_main_one_has_returned`.
