// Charges a tenant for the lookups of one packet's slow path, whether the packet passes, waits or is dropped.
#pragma once

#include "protocol/policy/visit_meter.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

class VisitCharge {
 public:
  VisitCharge(const Context& context, const LocalPort& port) : context_(context), port_(port) {}
  VisitCharge(const VisitCharge&) = delete;
  VisitCharge& operator=(const VisitCharge&) = delete;
  ~VisitCharge() {
    port_.tenant_shard->classifier.ChargeVisits(context_.now, port_.tenant->id, meter_.TakeVisits(),
                                                context_.costly_tenants);
  }

 private:
  const Context& context_;
  const LocalPort& port_;
  const policy::VisitMeter meter_;
};

}  // namespace epochwall::datapath
