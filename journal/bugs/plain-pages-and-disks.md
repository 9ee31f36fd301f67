# The HTTP pages and the rows on disk are in plain text

**Open.** The manual always said so. We went through what a stranger gets, on a local cluster and in the source.

| Asked | Found |
|---|---|
| What the pages show | Names of tables, models and servers, labels, retry keys, counts and warnings. The page leaves out errors of publishes, which can quote IDs. The manual lacked the models and the keys. |
| Where they listen | Nowhere by default, and on loopback in a local cluster. **The chart opens them to every pod**, for the kubelet's probes, and its page did not say so. |
| Who can read files | Only their owner, for rows, catalogs and keys, whatever the umask. **A local cluster's logs were open to all users**, and have those errors. They are now 0600. |

**Attempt.** [A patch](../../experiments/nameless-pages/no-names.patch) left every table, model, label and key off the pages. Two tests of monitoring failed, rightly: the alerts on a model's copies and age,
and the status page, are made of those names. It also left the traffic in plain text.

**What would be a new feature, and was not attempted.** HTTPS with callers' certificates needs a second, plain port for probes, and new settings for every scraper.
Encrypted rows need a key that is kept off the disk and outlives a node's certificate, and a new format.

**Tests.** `test_other_users_of_the_machine_can_read_no_row_key_or_log`. `test_without_a_certificate_no_name_or_row_can_be_read` is expected to fail.
