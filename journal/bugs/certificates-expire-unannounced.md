# Clients' certificates, and those for etcd, expired unannounced

The first was known from a model's reading of the code, and a model tester of the operator's tools found the second. Only a server's own certificate had a gauge.

A client now warns its host's log from two weeks ahead, every six hours, as it looks for renewed files. Without a log it stays silent, as promised. A controller reads its etcd files every 30 s, and
gives a gauge, which the alert covers, and a warning in `status`.

A gRPC caller runs none of Sheaf's code, so its router logs the warning, once in six hours for each holder: `test_a_router_warns_once_that_a_grpc_callers_certificate_ends_soon`.

etcd's members are not Sheaf's processes, but each controller already asks every one for its release, over a new connection. It now reads the date of the certificate that it is shown, for the same gauge and a warning.
A member that shows its peers another certificate, as `sheaf certs` never arranges, is not covered for that one.

Tests: `SecurityTest.AClientsLogIsToldOnceThatItsCertificateEndsSoon`, `test_a_controller_says_that_a_certificate_for_etcd_ends_soon`, and the alert's.
