// Tells each host what the promises demand of its bundles, given the edits and faults that really happened.
// docs/benchmark.md has the table of what each kind of fault excuses.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "bench/runner/run_record.h"

namespace epochwall::bench {

class ExpectationBuilder {
 public:
  // `record` must have its outcomes, faults, timelines and receipts, and must outlive this object.
  explicit ExpectationBuilder(const RunRecord& record);

  proto::HostExpectations Build(uint32_t host, const std::vector<uint32_t>& bundles) const;

 private:
  using FaultWindow = proto::BundleExpectation::FaultWindow;
  struct HostWindows {
    std::vector<FaultWindow> down;
    std::vector<FaultWindow> cut_off;
    std::vector<proto::TimeWindow> refused;
  };

  FaultWindow MakeExcusedWindow(uint32_t fault_index) const;
  void AddSwitchWindows();
  // Whether that many connected nodes of each role can grant leases.
  bool IsLeaseSource(std::map<std::string, size_t> node_counts) const;
  bool CanGetRootLease(RunTime time) const;
  void AddRootlessWindows();
  void AddFaultWindows(uint32_t bundle_index, proto::BundleExpectation& expectation) const;
  void AddRefusals(const workload::Bundle& bundle, proto::BundleExpectation& expectation) const;
  void AddReceipts(uint32_t host, uint32_t bundle_index, proto::BundleExpectation& expectation) const;

  const RunRecord& record_;
  std::vector<HostWindows> windows_;
  std::vector<FaultWindow> rootless_windows_;
  absl::flat_hash_map<uint32_t, const proto::StreamReceipt*> receipts_by_stream_;
};

}  // namespace epochwall::bench
