# A hard link during the upload failed the publish

Found by a model tester of the rules on input. `cp -al` or `chmod` during an upload failed it. Nothing wrong was served.
Both set the inode's change time, which was the only trace of [a write that restores the file's time](input-overwritten-same-mtime.md).

| Option | Outcome |
|---|---|
| Excuse a new change time if the links or the mode changed too | It would excuse such a write beside them. |
| Read the rows again, and compare them with what was sent | It shows that the files have stopped changing, and not that they never did. A copy that replaced one part before that was read, and paused, would pass. |
| Hash each file before the upload, and again if its change time moved | Sound, but every publish and dry run would read everything once more, tensors that are not chosen included. |
| Hash again only a file that has a recorded checksum, if its change time moved | Built, and [undone](sealed-file-rewritten-during-publish.md). It shows what the file was before and after, and not what was read. |
| Ask the kernel whether anyone wrote | Built. |

Each file is watched with inotify from before it is read. A new change time is excused only if there was no write, no close after writing and no move, and a lease shows that no writer is left.
The readers no longer look at the change time; the watch, which is checked after the last row, alone does.

**Cost.** One inotify instance for each publish, and a watch for each file. Without one, the times decide as before.

**What remains.** They also decide where a write can bypass this kernel's events, which is anywhere but ext4, XFS, Btrfs and tmpfs, and for a publisher that can take no lease. There a new link still fails the publish, and
`test_a_new_mode_fails_no_upload_where_writes_can_go_unseen` is expected to fail.

Test: `test_a_new_link_or_mode_fails_the_upload_only_beside_a_write`. It replaces the one that was expected to fail, and the one of the old message.
