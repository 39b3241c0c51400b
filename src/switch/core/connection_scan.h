// The queries that visit every connection. Each is given the initiator's end of each connection, once.
#pragma once

#include <memory>

#include "proto/query.pb.h"
#include "protocol/policy/store.h"
#include "switch/pipeline/reports.h"

namespace epochwall::vswitch {

class ConnectionScan {
 public:
  virtual ~ConnectionScan() = default;

  virtual void Visit(const datapath::ConnectionView& connection) = 0;
  virtual void MoveResultTo(proto::SwitchAnswer& answer) = 0;
};

// Throws std::invalid_argument for a bad filter.
std::unique_ptr<ConnectionScan> MakeListingScan(const proto::ConnectionQuery& query);
// `edited_policy` is the policy after the edit.
std::unique_ptr<ConnectionScan> MakeDryRunScan(policy::Store edited_policy, uint32_t sample_limit);

}  // namespace epochwall::vswitch
