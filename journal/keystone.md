# Keystone

## Where a token is validated

The catalog is a deterministic state machine on the thread that writes the heartbeat, so it cannot wait for Keystone. The controller that receives a request validates the token on its HTTP thread,
decides the role for this call, and passes the caller on in a header that no HTTP client can send. Validating at the active controller instead would empty the cache at each failover, and carry floods over the
forwarding links. Decrypting Fernet tokens locally would need Keystone's keys, and still its database for roles and revocations.

The cluster's own HTTP client knows only IPv4 addresses and the cluster's authority. libcurl would add its many libraries to each start of `epochwall` and to the portable build. So the calls use Boost.Beast, which
the build already has, on a small thread pool.

Keystone answers 401 both for the service's expired token and for a subject without roles. Logging in again each time would let one such token cause a password hash for each request, so the session first validates its own token.

## Floods

A budget of failures for each address was the first idea. Behind a TCP load balancer it would let ten requests a second lock out every new token. Addresses with recent failures are therefore slowed, not refused:
to delay a new token past its 5 s, a flood from the same address must keep 250 requests waiting. Telling clients apart there needs the PROXY protocol, which is not built.

## Projects

A request needs its project's number for queues, locks and rate limits before it runs, so the controller first registers the project with a write of its own. Only the operator's calls for an unseen
project create it in the same edit; a separate write would come after the stored refusal of their idempotency key. Such a project has no default group at first, so that an import can keep that group's ID.

## Live migration

A port has one inactive binding, where Neutron allows many, because Nova makes one. The destination is one more subscriber of the tenant, like a port's previous host. Activation is the existing change of host.

## Tests

Debian's `python3-nova` depends on `open-iscsi` and `udev`, which enable services, so Nova, Glance and Neutron are unpacked instead of installed. Nova's fake driver waits for no event, and would boot an instance whatever
was sent. The test adds the libvirt driver's wait to it, and itself supplies the port's socket.
