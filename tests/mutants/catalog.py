"""Deliberately broken variants, which prove that the simulator's and the benchmark's checks can fail."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Edit:
    """Replaces `original`, which occurs once in `path` under src/, whatever its line breaks.

    In `replacement`, ORIGINAL stands for that text, and ACTIVE for whether the mutant is selected.
    """

    path: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Mutant:
    name: str
    profile: str | None  # Of the simulator, which must catch it. None: `unit_test` or the benchmark must.
    edits: list[Edit]
    unit_test: str | None = None  # A test program that must fail, for a rule that no VM can observe.
    test_filter: str = "*"  # Of `unit_test`.


ALWAYS_TRUE = "(ACTIVE || ORIGINAL)"
ALWAYS_FALSE = "(!ACTIVE && ORIGINAL)"
EGRESS = "switch/pipeline/egress.h"
INGRESS = "switch/pipeline/ingress.cc"
INBOUND = "switch/pipeline/inbound.cc"
INBOUND_PLAN = "switch/pipeline/inbound_plan.cc"
PIN_ROUTING = "switch/pipeline/pin_routing.cc"
PIN_TRACKER = "switch/pipeline/pin_tracker.cc"
TCP_HANDSHAKE = "switch/conntrack/tcp_handshake.cc"
OUTBOUND = "switch/pipeline/outbound.cc"
TRACKER = "switch/pipeline/tracker.cc"
REPLICATED_PORT = "switch/replica/replicated_port.cc"
REPLICATOR = "switch/replica/replicator.cc"
STREAM = "switch/replica/stream.cc"
EDGE = "switch/pipeline/edge.cc"
EXTERNAL_INBOUND = "switch/pipeline/external_inbound.cc"
EXTERNAL_OUTBOUND = "switch/pipeline/external_outbound.cc"
SNAT_PORTS = "switch/pipeline/snat_ports.cc"
LEASE_SET = "protocol/lease/lease_set.cc"
LEASE_FINDER = "control/relay/quorum_lease_finder.cc"
NO_STAMP_ADOPTION = [
    Edit(INBOUND_PLAN, "(header.flags & orientation) != 0", ALWAYS_FALSE),
    Edit(TRACKER, "verdict.epoch <= GetEffectiveEpoch(port, entry)", ALWAYS_TRUE),
]
FRAME_SIZE = "const size_t size = packet::kVmLinkHeaderSize + ip_packet.size();"
APPLIES_TRANSITION = "(facts & (required_facts | excluded_facts)) == required_facts"
IS_DROPPED = "static int packet_number = 0; ACTIVE && ++packet_number % 200 == 0"

MUTANTS = [
    # Routers and gateways.
    Mutant("router_edit_keeps_verdicts", "routers",
           [Edit("protocol/policy/route_table.cc", "has_changed = true;", "has_changed = !ACTIVE;")]),
    Mutant("route_without_its_router", "routers",
           [Edit("protocol/policy/route_table.cc",
                 "router.FindInterfaceToPort(responder_prefixes, flow.responder_address) != nullptr", ALWAYS_TRUE)]),
    Mutant("edit_ignores_outside_addresses", "gateways",
           [Edit("protocol/policy/scope.cc", "set_matches_any_address(HasAssignments()", "ORIGINAL && !ACTIVE")]),
    Mutant("external_packet_before_replication", "gateways",
           [Edit(EXTERNAL_OUTBOUND, "result = core.pins.PollReplication(port, key, entry.remote_port);",
                 "if (ACTIVE) return kForward; ORIGINAL")]),
    Mutant("snat_port_before_restore", None,
           [Edit(SNAT_PORTS, "if (!port.replicas->IsRestored()", "ORIGINAL && !ACTIVE"),
            Edit(SNAT_PORTS, "index.is_complete = is_restored", "ORIGINAL || ACTIVE")],
           unit_test="pipeline_test", test_filter="*NoPortIsChosenWhileSilentHolders*"),
    Mutant("snat_port_of_live_connection", "gateways",
           [Edit(SNAT_PORTS, "FindUser(context_.table, slots, tuple); user != kNoSlot", "ORIGINAL && !ACTIVE")]),
    Mutant("snat_index_without_scan", "gateways",
           [Edit(SNAT_PORTS, "entry.GetPublicL4Port() == 0", ALWAYS_TRUE)]),
    Mutant("hairpin_without_senders_lease", "gateways",
           [Edit(EXTERNAL_INBOUND, "packet.header.hairpin_epoch != 0", ALWAYS_FALSE)]),
    Mutant("hairpin_without_common_epoch", None,
           [Edit("switch/pipeline/hairpin.cc", "HasCommonEpoch(packet, orientations, lease.epoch)", ALWAYS_TRUE)],
           unit_test="pipeline_test", test_filter="*DoNotCombine*"),
    Mutant("outside_packet_without_lease", "gateways",
           [Edit(EXTERNAL_INBOUND, "context.leases.GetDeliveryExpiry(epoch)", "ACTIVE ? Instant::max() : ORIGINAL")]),
    Mutant("gateway_without_lease", "gateways",
           [Edit(EDGE, "context_.leases.GetDeliveryExpiry(lease.epoch)", "ACTIVE ? Instant::max() : ORIGINAL")]),
    Mutant("gateway_keeps_old_verdict", "gateways", [Edit(EDGE, "if (verdict.IsAllowed()", "ORIGINAL || ACTIVE")]),
    Mutant("gateway_maps_stale_packet", None,
           [Edit(EDGE, "MayBeOlderThan(kMaxExternalPacketAge, frame.min_arrival_time)", ALWAYS_FALSE)],
           unit_test="pipeline_test", test_filter="*DiscardsAPacketThatWaited*"),
    Mutant("gateway_maps_stale_hairpin", None,
           [Edit(EDGE, "MayBeOlderThan(kMaxHairpinAge, min_arrival_time)", ALWAYS_FALSE)],
           unit_test="pipeline_test", test_filter="*DiscardsAHairpinThatWaited*"),
    Mutant("address_without_quarantine", "gateways",
           [Edit("control/api/resources/quarantine.cc",
                 "void StartQuarantine(Edit& edit, const IpAddress& address, uint64_t project) {",
                 "ORIGINAL if (ACTIVE) return;")]),
    # Epochs and leases.
    Mutant("commit_without_majority", "default",
           [Edit("protocol/replication/replicator.cc", "const size_t quorum =", "ORIGINAL ACTIVE ? 1 :")]),
    Mutant("vote_before_catch_up", "leases",
           [Edit(LEASE_FINDER, "replica_.head().epoch >= recovery_epoch_", ALWAYS_TRUE)]),
    Mutant("recover_from_other_relays", "leases",
           [Edit(LEASE_FINDER, "round.has_quorum = true;",
                 "ORIGINAL if (ACTIVE) recovery_epoch_ = std::min(recovery_epoch_, epoch);")]),
    Mutant("lease_from_arrival", "leases",
           [Edit("protocol/lease/nonce_table.cc", "request.issued_at +", "(ACTIVE ? now : request.issued_at) +")]),
    Mutant("admit_on_peer_lease", "default", [Edit(LEASE_SET, "grantor == Grantor::kRelay", ALWAYS_TRUE)]),
    Mutant("no_peer_leases", "default",
           [Edit("switch/pipeline/peer_leases.cc", "peer == context_.address", ALWAYS_TRUE)]),
    Mutant("any_lease_renews", None,
           [Edit(LEASE_SET, "bool LeaseSet::NeedsPeerLease(Instant now, Epoch applied_epoch) const {",
                 "ORIGINAL if (ACTIVE) applied_epoch = kInfiniteEpoch;")], unit_test="lease_test"),
    Mutant("no_admission_gate", "default",
           [Edit("switch/replica/context.h", "leases.CanAdmit(time, GetAppliedEpoch())", ALWAYS_TRUE),
            Edit(TRACKER, "port.CanAdmit(context_, context_.now)", ALWAYS_TRUE)]),
    Mutant("no_delivery_gate", "default",
           [Edit(INBOUND_PLAN, "context_.HasLease(GetGateEpoch(header, verdict))", ALWAYS_TRUE),
            Edit(INGRESS, FRAME_SIZE, "ORIGINAL if (ACTIVE) lease.expiry = Instant::max();")]),
    Mutant("no_batch_void", "leases",
           [Edit(INGRESS, FRAME_SIZE, "ORIGINAL if (ACTIVE) lease.expiry = Instant::max();")]),

    # Verdicts.
    Mutant("snapshot_not_a_change", "shared-groups",
           [Edit("protocol/policy/store_commit.cc", "update.reach = EditReach::MakeUnbounded();",
                 "ORIGINAL if (ACTIVE) update.reach = EditReach();")]),
    Mutant("no_stamp_adoption", "default", NO_STAMP_ADOPTION),
    Mutant("own_half_only", "default", [
        *NO_STAMP_ADOPTION,
        Edit("switch/pipeline/versioned_verdict.h", "const policy::Port* initiator =", """
            policy::Port unfiltered;
            if (ACTIVE && remote != nullptr) {
              unfiltered = *remote;
              unfiltered.port_security_disabled = true;
              remote = &unfiltered;
            }
            ORIGINAL""")]),
    Mutant("no_revalidation", "default",
           [Edit(TRACKER, "TryRenewVerdict(port, slot))) return true;",
                 "ORIGINAL if (ACTIVE && !is_expired && table_.GetEntry(slot).verdict != 0) return true;")]),
    Mutant("drop_on_change", "default",
           [Edit(TRACKER, "SetVerdict(port, table_.GetEntry(slot), *verdict);",
                 "ORIGINAL if (ACTIVE) table_.GetEntry(slot).SetVerdict(false, verdict->epoch);"),
            # A switch would otherwise classify again, and correct the stored denial.
            Edit(TRACKER, "newest.IsAllowed()", ALWAYS_TRUE)]),
    Mutant("drop_one_frame_on_change", None, [Edit(INGRESS, "const DeliveryRecord record{", """
        static Epoch last_period = 0;
        const Epoch period = core_.context.GetAppliedEpoch() / 32;
        if (ACTIVE && std::exchange(last_period, period) != period) return;
        ORIGINAL""")]),
    Mutant("cross_tenant_delivery", "default", [Edit(INGRESS, "uint8_t* const written = WriteFrame(*packet.port,", """
        const LocalPort* destination = packet.port;
        for (const auto& [id, other] : core_.ports.ports()) {
          if (ACTIVE && other.tenant != packet.port->tenant) destination = &other;
        }
        uint8_t* const written = WriteFrame(*destination,""")]),

    # Silent drops, which the benchmark must not take for loss in the underlay.
    Mutant("drop_before_sending", None,
           [Edit("switch/pipeline/worker.h", "tunnel_packets_.push_back(",
                 f"if ({IS_DROPPED}) return; ORIGINAL")]),
    Mutant("drop_before_counting", None,
           [Edit("switch/pipeline/worker.cc", "const bool is_packet =", f"if ({IS_DROPPED}) return; ORIGINAL")]),
    Mutant("drop_after_counting", None,
           [Edit(INGRESS, "packet.header = datagram->header;", f"if ({IS_DROPPED}) return false; ORIGINAL")]),

    # Connection state.
    Mutant("tentative_entry_sent_as_confirmed", "recovery",
           [Edit(EGRESS, "entry.HasAny(Entry::kConfirmed) ?", "ACTIVE || ORIGINAL")]),
    Mutant("receiver_entry_decides_alone", "recovery",
           [Edit(INBOUND_PLAN, "const bool is_local_confirmed =", "if (ACTIVE && local != 0) return local; ORIGINAL")]),
    Mutant("refused_datagram_not_forwarded", "recovery",
           [Edit(OUTBOUND, "TrackPacket(packet, plan).is_forward", ALWAYS_FALSE)]),
    Mutant("open_before_restore", "recovery",
           [Edit(REPLICATED_PORT, "if (lookups_.Add(key))", "if (ACTIVE) return true; ORIGINAL")]),
    Mutant("reverse_before_deletion", "collisions",
           [Edit(TRACKER, "port.replicas->PollDeletion(tombstone)", ALWAYS_TRUE)]),
    Mutant("holder_answers_never_expire", None,
           [Edit(REPLICATED_PORT, "bool ReplicatedPort::IsAnswerCurrent(const Stream& stream) const {",
                 "ORIGINAL if (ACTIVE) return true;")], "pipeline_test", "ReplicaRetentionTest.*"),
    Mutant("unknown_holder_copies", None,
           [Edit("switch/replica/holder.cc", "reader_listing > known_listing", ALWAYS_FALSE)],
           "pipeline_test", "ReplicaRetentionTest.*"),
    Mutant("deliver_before_replication", "recovery",
           [Edit(INBOUND, "packet.port->replicas->PollReplication(slot)", ALWAYS_TRUE)]),
    Mutant("keep_delisted_replica", "recovery",
           [Edit(REPLICATOR, "listing == 0 || listing > old_listing", "!ACTIVE && (ORIGINAL)")]),
    Mutant("dropped_packets_do_not_extend", "recovery",
           [Edit("switch/pipeline/tracker.h", "entry.last_seen = clock_;",
                 "if (!ACTIVE || entry.IsAllowed()) ORIGINAL")]),
    Mutant("no_background_replication", "default",
           [Edit(REPLICATED_PORT, "void ReplicatedPort::HandleChange() {", "ORIGINAL if (ACTIVE) return;")]),
    Mutant("restore_never_delists", "recovery",
           [Edit(REPLICATED_PORT, "CountCompleteReplicas() >= GetRequiredCompleteCount()", ALWAYS_FALSE)]),
    Mutant("previous_host_discards_table", "recovery",
           [Edit(REPLICATOR, "partition->header->listing = listing;", """
               if (ACTIVE && partition->IsTable()) {
                 context_.table.DiscardPartition(id);
                 partition = context_.table.CreatePartition(id, false);
               }
               ORIGINAL""")]),
    Mutant("no_announcement", "recovery",
           [Edit("switch/pipeline/port_locations.cc", "if (port.partition->header->is_announced) return;",
                 "if (ACTIVE) return; ORIGINAL")]),
    Mutant("no_challenge_ack", "collisions",
           [Edit(TCP_HANDSHAKE, APPLIES_TRANSITION, "ORIGINAL && !(ACTIVE && step == kChallenge)")]),
    Mutant("syn_entry_admits_despite_connection", "collisions", [Edit(TCP_HANDSHAKE, "return step; }", """
        return step;
        if (ACTIVE && step >= kReportError && step <= kResetChallenge && (facts & required_facts) == required_facts)
          return step;
        }""")]),
    Mutant("delist_without_delay", "recovery",
           [Edit("control/sequencer/placement_writer.cc", "now + lease::kDelistingDelay", "ACTIVE ? now : ORIGINAL")]),
    Mutant("abandon_without_complete_replicas", "recovery",
           [Edit(REPLICATED_PORT, "bool ReplicatedPort::CanAbandonHolder() const {",
                 "ORIGINAL if (ACTIVE) return true;")]),
    Mutant("lagging_tenant_at_switch_epoch", None,
           [Edit("switch/pipeline/ports.cc", "port.scope->max_epoch()", "(ACTIVE ? policy::kNoMaxEpoch : ORIGINAL)")],
           "pipeline_test", "*TenantEpochTest.*"),
    Mutant("datagrams_skip_deferred_holders", None,
           [Edit(REPLICATED_PORT, "PollLookup(key, Holders::kAll)",
                 "PollLookup(key, ACTIVE ? Holders::kUndeferred : Holders::kAll)")],
           "simulator_test", "*HandshakesPassAndTheOnlyCopiesReturn*"),
    Mutant("deferred_copy_overrides_tombstone", None,
           [Edit("switch/replica/deferral.cc", "!record.key.IsTcp()", ALWAYS_TRUE)],
           "simulator_test", "*ReturningHoldersReviveNoEntry*"),
    Mutant("any_table_uses_deferred_copy", None,
           [Edit(REPLICATED_PORT, "witnessed_since_ <= listing.deferred_since", ALWAYS_TRUE)],
           "simulator_test", "*LaterTableUsesNoDeferredCopy*"),
    Mutant("override_expires", None,
           [Edit(TRACKER, "port.replicas->MayNeedOverrides()", ALWAYS_FALSE)],
           "simulator_test", "*LaterTableRevivesNoEntry*"),
    Mutant("new_host_keeps_deferred_copy", None,
           [Edit(REPLICATOR, "listing.deferred_by != 0", ALWAYS_FALSE)],
           "simulator_test", "*HolderThatBecomesTheHostUsesNoDeferredCopy*"),
    Mutant("missed_binding_discards_replica", None,
           [Edit(REPLICATOR, "found->non_tcp_kept_since != 0", ALWAYS_FALSE)],
           "simulator_test", "*HoldersThatMissTheirBindingsKeepUdpEntries*"),
    Mutant("missed_binding_keeps_tcp_entries", None,
           [Edit(REPLICATOR, "kept == KeptEntries::kNonTcp", ALWAYS_FALSE)],
           "simulator_test", "*HoldersThatMissTheirBindingsKeepNoTcpEntries*"),
    Mutant("holders_ignore_zones", None,
           [Edit("switch/replica/holder_ranking.cc", "zone(absl::HashOf(host.zone))",
                 "zone(ACTIVE ? 0 : absl::HashOf(host.zone))")],
           "pipeline_test", "ZoneLossTest.*"),
    Mutant("stale_partial_group", "shared-groups",
           [Edit("control/relay/switch_stream.cc", "held->second != overlaps", ALWAYS_FALSE)]),

    # Shared addresses.
    Mutant("ignore_claims", "default",
           [Edit("protocol/policy/address_index.cc", "!IsActive(*claim.port)", ALWAYS_TRUE)]),
    Mutant("segments_follow_active_owner", "default",
           [Edit(PIN_ROUTING, "return pin != nullptr ?", "return !ACTIVE && pin != nullptr ?")]),
    Mutant("replies_follow_active_owner", "default",
           [Edit(PIN_ROUTING, "return pin != kNoSlot ?", "return !ACTIVE && pin != kNoSlot ?")]),
    Mutant("keep_unreachable_pin", "recovery",
           [Edit(PIN_ROUTING, "std::ranges::any_of(slots, has_newer_stamp)", ALWAYS_TRUE)]),
    Mutant("deliver_from_other_owner", "collisions",
           [Edit(PIN_ROUTING, "table.GetEntry(pin).remote_port == packet.header.source_port", ALWAYS_TRUE)]),
    Mutant("use_unreplicated_pin", "default",
           [Edit(PIN_TRACKER, "kPinReplicated, port.replicas->PollRestoreQuorum(slot)",
                 "kPinReplicated, ACTIVE || port.replicas->PollRestoreQuorum(slot)")]),
]
