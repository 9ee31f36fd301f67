# Anyone could take the port registry's name in `/tmp`

**Found by** a model that listed the known limits. Another user could make `/tmp/sheaf-ports-UID` first. With its lock held, `cluster up` waited for ever. As a link to one of the
user's folders, it had files there with a port for a name replaced by links.

**Fix.** The registry is made with mode 0700, and used only if it is a real folder that the user owns. Otherwise free ports are chosen at random, and not recorded.

**Test.** `Ports.TheyAreRecordedOnlyInAFolderOfTheUsersOwn`.

**No bug.** Outgoing connections were suspected of taking a stopped process's port. The ports lie below Linux's default range for those. Where that range has been widened over
them, or another program binds one, the process exits and names the address. Nothing can hold a port for a cluster that is down.
