// Counts violations of the promises by kind, and keeps the first few descriptions of each.
#pragma once

#include <map>
#include <string>

#include "absl/functional/function_ref.h"
#include "proto/bench.pb.h"

namespace epochwall::workload {

class ViolationLog {
 public:
  // `describe` is called only while examples are needed.
  void Add(proto::ViolationKind kind, absl::FunctionRef<std::string()> describe) {
    proto::Violation& violation = GetViolation(kind);
    violation.set_count(violation.count() + 1);
    if (violation.examples_size() < kMaxExampleCount) violation.add_examples(describe());
  }

  void Merge(const proto::Violation& other, const std::string& example_prefix) {
    proto::Violation& violation = GetViolation(other.kind());
    violation.set_count(violation.count() + other.count());
    for (const std::string& example : other.examples()) {
      if (violation.examples_size() < kMaxExampleCount) violation.add_examples(example_prefix + example);
    }
  }

  const std::map<proto::ViolationKind, proto::Violation>& violations() const { return violations_; }

 private:
  static constexpr int kMaxExampleCount = 5;

  proto::Violation& GetViolation(proto::ViolationKind kind) {
    proto::Violation& violation = violations_[kind];
    violation.set_kind(kind);
    return violation;
  }

  std::map<proto::ViolationKind, proto::Violation> violations_;
};

}  // namespace epochwall::workload
