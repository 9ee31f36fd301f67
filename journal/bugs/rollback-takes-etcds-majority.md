# A rollback could stop a second member of etcd

**Found by** reading, as the sibling of [the same in an upgrade](upgrade-takes-etcds-majority.md), whose guard is a template. A rollback renders none.

**Fix.** The rollback's guard has the same refusal. It needs an "or", which we had thought impossible in an image with no shell. But `kubectl get` runs any Go template on the live objects, and fails if the template does.
`kubectl rollout status` with a selector was simpler, and would refuse the rollback that mends a broken member.

**Cost.** The rule stands twice, for Helm and for kubectl. Files that are rendered blind still have neither.

**Test.** `be_refused_a_restart_of_etcd_with_a_member_away` in `make test-kubernetes`.
