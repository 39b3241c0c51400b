// The design, and variants that each break one of its rules. The model must fail for every broken one.
#pragma once

#include <array>
#include <string_view>

namespace epochwall::model {

enum class Variant {
  kCorrect,
  // These must fail a liveness check.
  kSkipHandover,
  kEarlyRelease,
  kNoOverride,
  kNoSameHostWait,
  kNoChallenge,
  kNoAdoption,
  kDeferralAbandons,
  // These count as caught only by a wrong verdict.
  kImportFile,
  kKeepTable,
  kKeepReplica,
  kStaleStartEpoch,
  kUncommittedPlacement,
  kEarlyDelisting,
  kNoToken,
  kNoSequence,
  kNoNonce,
  kNoBindingFence,
  kNoErase,
  kSkipRestore,
  kAdmitOnPeer,
  kTcpInRestore,
  kUdpInRestore,
  kNoSynMatch,
  kNoteAlwaysAdmits,
  kUnorderedQueue,
  kNoConfirmationId,
  kTieBreak,
  kHeaderOnly,
  kLearnHeader,
  kAskPeer,
  kStampCoversBoth,
  kNoSourceBinding,
  kNoTargetBinding,
  kUncommittedBinding,
  kEarlyDeferral,
  kSharedDeferral,
  kKeepDeferredReplica,
  kNoDeferredTombstone,
  kDeferUdp,
};

inline constexpr auto kVariantNames = std::to_array<std::string_view>({"correct",
                                                                       "skip_handover",
                                                                       "early_release",
                                                                       "no_override",
                                                                       "no_same_host_wait",
                                                                       "no_challenge",
                                                                       "no_adoption",
                                                                       "deferral_abandons",
                                                                       "import_file",
                                                                       "keep_table",
                                                                       "keep_replica",
                                                                       "stale_start_epoch",
                                                                       "uncommitted_placement",
                                                                       "early_delisting",
                                                                       "no_token",
                                                                       "no_sequence",
                                                                       "no_nonce",
                                                                       "no_binding_fence",
                                                                       "no_erase",
                                                                       "skip_restore",
                                                                       "admit_on_peer",
                                                                       "tcp_in_restore",
                                                                       "udp_in_restore",
                                                                       "no_syn_match",
                                                                       "note_always_admits",
                                                                       "unordered_queue",
                                                                       "no_confirmation_id",
                                                                       "tie_break",
                                                                       "header_only",
                                                                       "learn_header",
                                                                       "ask_peer",
                                                                       "stamp_covers_both",
                                                                       "no_source_binding",
                                                                       "no_target_binding",
                                                                       "uncommitted_binding",
                                                                       "early_deferral",
                                                                       "shared_deferral",
                                                                       "keep_deferred_replica",
                                                                       "no_deferred_tombstone",
                                                                       "defer_udp"});
static_assert(kVariantNames.size() == static_cast<size_t>(Variant::kDeferUdp) + 1);

constexpr bool ChecksLiveness(Variant variant) { return variant < Variant::kImportFile; }

}  // namespace epochwall::model
