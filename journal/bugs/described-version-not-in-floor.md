# A second client went back below a described version

A model tester described a version during its cut-over, and gave the floor to another client, which read the older one in most of five tries. By the code, a lookup in flight could do so too.
Both are [floor-omits-described-version](floor-omits-described-version.md), with the same fix and tests.
