# etcd accepted a removed controller's or member's certificate

**Found by** a developer (a model), while [fixing that for relays](known-removed-node-certificate.md).

**Symptom.** A removed node could read and write the store until the authority was rotated. Only its own program kept it from doing so.

**Cause.** etcd checked only the authority and a DNS name.

**Fix.** etcd gets `--client-crl-file` and `--peer-crl-file`. The operator directory records each control-plane certificate's serial number before it replaces or deletes one, and lists those of removed nodes in `revoked-serials`.
Each member turns that into a revocation list, at its start and within a second of a change. A node that the member's configuration has is never revoked, because the file outlasts a return to a saved directory.
In the source of 3.4.23 and 3.6.0, `checkCRL` rereads the file at every handshake, checks no signature, and refuses the connection if it cannot parse the file. So etcd does not read the operator's file, which an interrupted copy could damage.

**Cost.** A revoked node cannot read `removed/NODE`. A controller learns of its removal from another's heartbeat, and a member from the metric `controller_removed_node`, only for its message.

**Limit.** Connections that are open stay so. Certificates that an earlier release has replaced or deleted are not recorded.

**Test.** `test_etcd_refuses_every_certificate_of_a_removed_node`.
