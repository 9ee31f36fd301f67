# Servers in a real memory cgroup

2027-01-09

One server ran in a cgroup (v1, no swap) with default settings, so it took its limit from there. Two bugs showed: [a repair's sender](bugs/repair-gets-its-sender-killed.md), and [a router with many models](bugs/router-stays-full-after-many-models.md).
