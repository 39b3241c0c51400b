// The serial numbers of the certificates that etcd accepts, so that a removal can revoke all those of its node: the
// node's machine may have missed a rotation. See control/etcd/revocation_list.h.
#pragma once

#include <string>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

// Adds the current certificates of the etcd members and controllers. Call it before deleting or replacing one.
void RecordIssuedSerials(const ClusterDirectory& operator_directory);
// Returns the recorded lines of the nodes that the manifest no longer lists.
std::string FormatRevokedSerials(const ClusterDirectory& operator_directory);

}  // namespace epochwall::cluster
