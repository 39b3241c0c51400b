// The design of pins, and variants that each break one of its rules. The model must fail for every broken one.
#pragma once

#include <array>
#include <string_view>

namespace epochwall::model::pins {

enum class Variant {
  kCorrect,
  kNoExemption,  // Also correct: it has none of the exceptions that cause the limits, and must reach no limit.
  kPinOutgoingFlow,
  kEraseThenWrite,
  kTwoAcknowledgements,
  kPinResponses,
  kKeepFirstPin,
  kIgnoreStamp,
  kKeepPinAfterFallback,
  kExemptActiveOwner,
  kExemptAddressPair,
  kIgnoreStaleHolder,
  kTrustRestoredPin,
  kSendDuringRestore,
  kConcurrentChanges,
  kRepeatedSynToActiveOwner,
  kUncheckedSynAck,
  kKeepOtherNotes,
  kTcpFallback,
  kDeliverOtherOwner,
  kNoPinFromSegment,
  kSegmentDuringRestore,
  kKeepOwnSynNotes,
  kUnawaitedUnpinning,
};

inline constexpr auto kVariantNames = std::to_array<std::string_view>({"correct",
                                                                       "no_exemption",
                                                                       "pin_outgoing_flow",
                                                                       "erase_then_write",
                                                                       "two_acknowledgements",
                                                                       "pin_responses",
                                                                       "keep_first_pin",
                                                                       "ignore_stamp",
                                                                       "keep_pin_after_fallback",
                                                                       "exempt_active_owner",
                                                                       "exempt_address_pair",
                                                                       "ignore_stale_holder",
                                                                       "trust_restored_pin",
                                                                       "send_during_restore",
                                                                       "concurrent_changes",
                                                                       "repeated_syn_to_active_owner",
                                                                       "unchecked_syn_ack",
                                                                       "keep_other_notes",
                                                                       "tcp_fallback",
                                                                       "deliver_other_owner",
                                                                       "no_pin_from_segment",
                                                                       "segment_during_restore",
                                                                       "keep_own_syn_notes",
                                                                       "unawaited_unpinning"});
static_assert(kVariantNames.size() == static_cast<size_t>(Variant::kUnawaitedUnpinning) + 1);

constexpr bool IsBroken(Variant variant) { return variant > Variant::kNoExemption; }

}  // namespace epochwall::model::pins
