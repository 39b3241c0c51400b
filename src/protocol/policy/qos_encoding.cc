#include "protocol/policy/qos_encoding.h"

#include <fmt/format.h>

#include "protocol/policy/model.h"

namespace epochwall::policy {
namespace {

RateLimit DecodeRateLimit(const proto::RateLimit& message) {
  if (message.burst() > RateLimit::kMaxBurst) {
    throw InvalidDelta(
        fmt::format("qos_policy has a burst of {}, above the maximum of {}", message.burst(), RateLimit::kMaxBurst));
  }
  return {message.thousands_per_second(), message.burst()};
}

proto::RateLimit EncodeRateLimit(const RateLimit& limit) {
  proto::RateLimit message;
  message.set_thousands_per_second(limit.thousands_per_second);
  message.set_burst(limit.burst);
  return message;
}

}  // namespace

QosLimits DecodeQosLimits(const proto::QosPolicy& message) {
  return {{DecodeRateLimit(message.egress_bandwidth()), DecodeRateLimit(message.egress_packet_rate())},
          {DecodeRateLimit(message.ingress_bandwidth()), DecodeRateLimit(message.ingress_packet_rate())}};
}

QosBinding DecodeQosBinding(const proto::QosBinding& message) { return {message.policy(), message.is_imposed()}; }

void EncodeQosPolicy(uint64_t number, const QosLimits& limits, proto::QosPolicy& message) {
  const auto encode = [&](const RateLimit& limit, proto::RateLimit* (proto::QosPolicy::*get_field)()) {
    if (limit != RateLimit{}) *(message.*get_field)() = EncodeRateLimit(limit);
  };
  message.set_number(number);
  encode(limits.egress.bandwidth, &proto::QosPolicy::mutable_egress_bandwidth);
  encode(limits.egress.packet_rate, &proto::QosPolicy::mutable_egress_packet_rate);
  encode(limits.ingress.bandwidth, &proto::QosPolicy::mutable_ingress_bandwidth);
  encode(limits.ingress.packet_rate, &proto::QosPolicy::mutable_ingress_packet_rate);
}

void EncodeQosBinding(const QosBinding& binding, proto::QosBinding& message) {
  message.set_policy(binding.policy);
  message.set_is_imposed(binding.is_imposed);
}

}  // namespace epochwall::policy
