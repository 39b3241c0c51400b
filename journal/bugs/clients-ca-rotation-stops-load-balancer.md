# `rotate ca` stopped the packaged load balancer

**Found by** an independent tester (a model).

**Symptom.** After the rotation HAProxy refused every client until it was restarted.

**Cause.** Its health checks verified the controllers against an authority that it reads only at its start.

**Fix.** The checks do not verify. They carry no secret, and clients verify the controller through the proxy.

**Cost.** A server that takes a controller's address passes the checks, and clients then refuse its certificate.

**Test.** `test_the_load_balancer_survives_a_rotation_of_the_authority`.
