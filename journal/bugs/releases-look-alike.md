# Four releases all called themselves 0.1.0

**Found by** a model tester who followed the upgrade notes. They say to upgrade older clients first, but `sheaf clients`, `--version` and
`sheaf_release_info` showed one number for all. `pip install --upgrade` skipped the new wheel too.

**Cause.** Nothing made anyone raise the number in `CMakeLists.txt`.

**Fix.** This is 0.2.0, and the changelog's headings carry the numbers. The library's soname stays `libsheaf.so.0.1`, and `find_package(sheaf 0.1)` still
succeeds. Both followed the number, so raising it alone would have stopped every installed C program, though the C interface has only grown.

**Test.** `test_the_programs_have_the_changelogs_newest_number_and_no_earlier_release_has_it`.
