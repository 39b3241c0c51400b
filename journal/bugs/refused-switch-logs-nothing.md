# A switch that its relays refused logged no reason

**Symptom.** A switch whose `host_id` was not its certificate's retried for ever. Its log had only a subscription every 0.4 s.

**Cause.** Relays send the reason for a refusal, but switches, leaves and controllers only stored it.

**Fix.** Each of them logs a new reason, and a switch also logs it after each subscription. That also covers a wrong `cluster_id`, role or protocol version. The switch keeps retrying, because a reload of its
certificate can end the refusal. Checking the certificate at the start was not chosen: a restarted switch forwards before it has initialized TLS.

**Test.** `test_switch_logs_that_its_certificate_names_another_host`.
