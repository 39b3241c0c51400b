// Each delta of a log record is applied as its own epoch. It is refused or applied, and what was applied can be
// exported and loaded again.
#include <cstdlib>

#include "proto/log.pb.h"
#include "protocol/policy/store.h"

namespace epochwall::policy {
namespace {

Deltas ExportAll(const Store& store) {
  Deltas deltas;
  for (const ScopeId id : store.ListScopes()) *deltas.Add() = store.ExportScope(id);
  return deltas;
}

void ComputeVerdicts(const Store& store, const CommitResult& result) {
  for (const PortChange& change : result.port_changes) {
    const Port* const port = store.FindPort(change.port);
    if (!port || port->addresses.empty()) continue;
    const IpAddress& address = port->addresses.front().address;
    ComputeVerdict(port, port->tenant->FindPortByAddress(port->network, address), {address, address, 6, 80});
  }
}

void ApplyRecord(const proto::LogRecord& record) {
  Store enforcing;
  Store distributing(Store::Role::kDistribute);
  for (const proto::ScopeDelta& delta : record.deltas()) {
    Deltas deltas;
    *deltas.Add() = delta;
    CommitResult result;
    try {
      result = enforcing.Apply(enforcing.applied_epoch() + 1, deltas);
    } catch (const InvalidDelta&) {
      continue;
    }
    ComputeVerdicts(enforcing, result);
    distributing.Apply(enforcing.applied_epoch(), deltas);
  }
  Store copy;
  ComputeVerdicts(copy, copy.Apply(1, ExportAll(distributing)));
  const auto serialize = [](const proto::ScopeDelta& delta) { return delta.SerializeAsString(); };
  if (!std::ranges::equal(ExportAll(copy), ExportAll(enforcing), {}, serialize, serialize)) abort();
}

}  // namespace
}  // namespace epochwall::policy

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  epochwall::proto::LogRecord record;
  if (record.ParseFromArray(data, static_cast<int>(size))) epochwall::policy::ApplyRecord(record);
  return 0;
}
