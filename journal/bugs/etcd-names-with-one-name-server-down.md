# One silent name server cut controllers off from etcd

Found by a model tester that compared the code with how outside software behaves. A look-up waits 5 s for the first name server. Each attempt on etcd had at
most 3 s, and threw its look-up away with its channel, so a controller that left a member never reached another.

Names now go through Sheaf's own `Resolver`, whose look-ups outlast an attempt and whose last answer is kept. gRPC gets the addresses, and the name as the
authority that the certificate must have. A member that has moved is found at the second visit, and not the first.

Test: `test_controllers_reach_an_etcd_that_only_the_second_name_server_names`.
