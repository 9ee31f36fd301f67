# `cluster add` cut an edited configuration off

**Found by** a model tester. With a comment at the end of the `seeds` line, the file ended inside the list, and its node did not start again.

**Cause.** The list was taken to end at `]` and a newline, and otherwise at the end of the file.

**Fix.** It ends at the first `]` outside strings and comments. A file with no such list is left alone. Parsing the file and writing it out again would lose the user's comments.

**Test.** `ConfigFiles.NewAddressesLeaveTheRestOfAnEditedFile`.
