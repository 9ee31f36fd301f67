# A listed table was not missed

Found by a model tester of the input formats. A list beside PATH named `day2/user/`, which the copy lacked, and `user` carried over from the
day before. A file was missed only if its own folder had been read. See [bug-input-checksum-beside.md](input-checksum-beside.md).

Test: `AListBesideTheInputHoldsHoweverEitherIsSpelled`.
