// Every node has a certificate from the same authority. etcd admits only those with these DNS names, so that a switch's
// key cannot write the log.
#pragma once

namespace epochwall::etcd {

inline constexpr char kClientCertificateName[] = "etcd-client.epochwall";  // Controllers and members.
inline constexpr char kPeerCertificateName[] = "etcd-peer.epochwall";      // Members.
// Beside the trusted authorities. Each line has a removed node's name and the serial number of one of its certificates.
inline constexpr char kRevokedSerialsFileName[] = "revoked-serials";

}  // namespace epochwall::etcd
