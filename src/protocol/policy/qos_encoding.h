// The wire encoding of QoS policies and their bindings.
#pragma once

#include "proto/policy.pb.h"
#include "protocol/policy/qos.h"

namespace epochwall::policy {

// Throws InvalidDelta.
QosLimits DecodeQosLimits(const proto::QosPolicy& message);
QosBinding DecodeQosBinding(const proto::QosBinding& message);

void EncodeQosPolicy(uint64_t number, const QosLimits& limits, proto::QosPolicy& message);
void EncodeQosBinding(const QosBinding& binding, proto::QosBinding& message);

}  // namespace epochwall::policy
