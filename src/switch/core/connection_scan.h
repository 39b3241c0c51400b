// The queries that visit every connection.
#pragma once

#include <memory>

#include "proto/query.pb.h"
#include "protocol/policy/preview.h"
#include "switch/pipeline/reports.h"

namespace epochwall::vswitch {

class ConnectionScan {
 public:
  virtual ~ConnectionScan() = default;

  // A scan that only reads is given one end of each connection.
  virtual void Visit(const datapath::ConnectionView& /*connection*/) {}
  // Whether Visit would count the connection.
  virtual bool Matches(const datapath::ConnectionView& /*connection*/) const { return false; }
  // A deletion is given every end instead.
  virtual bool IsDeletion() const { return false; }
  virtual bool ShouldDelete(const datapath::ConnectionView& /*connection*/) { return false; }
  virtual void MoveResultTo(proto::SwitchAnswer& answer) = 0;
};

// Throws std::invalid_argument for a bad filter.
std::unique_ptr<ConnectionScan> MakeListingScan(const proto::ConnectionQuery& query);
// Likewise. `store` must outlive the scan.
std::unique_ptr<ConnectionScan> MakeDeletionScan(const proto::DeletionQuery& query, const policy::Store& store,
                                                 bool is_restoring);
// `edited_policy` is the policy after the edit.
std::unique_ptr<ConnectionScan> MakeDryRunScan(policy::Preview current_policy, policy::Preview edited_policy,
                                               uint32_t sample_limit);

}  // namespace epochwall::vswitch
