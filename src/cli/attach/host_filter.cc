#include "cli/attach/host_filter.h"

#include <fmt/format.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netlink.h>

#include <array>

#include "absl/strings/match.h"
#include "cli/attach/iproute.h"
#include "cli/attach/netlink_events.h"

namespace epochwall::attach {
namespace {

struct Hook {
  std::string_view family;
  std::string_view name;
};
constexpr std::array kHooks = {Hook{"inet", "prerouting"}, Hook{"arp", "input"}};
constexpr int kPriority = -450;  // Before the reassembly of fragments.
constexpr std::string_view kTapTable = "epochwall_adopt";
// The default names of QEMU and VPNs need no exemption, so they also work once `port adopt` has ended.
constexpr std::string_view kDefaultTapNames = "tap0, tap1, tap2, tap3, tap4, tap5, tap6, tap7, tap8, tap9";

// In one transaction. `condition` selects more devices, unless it is empty.
void ReplaceTables(std::string_view table, std::string_view condition) {
  std::string script;
  for (const Hook& hook : kHooks) {
    const std::string chain = fmt::format("{} {} guests", hook.family, table);
    script += fmt::format("add table {} {}; ", hook.family, table);
    script += fmt::format("add chain {} {{ type filter hook {} priority {}; }}; ", chain, hook.name, kPriority);
    script += fmt::format("flush chain {0}; add rule {0} iifgroup {1} drop; ", chain, kAttachedDeviceGroup);
    if (!condition.empty()) script += fmt::format("add rule {} {} drop; ", chain, condition);
  }
  RunNetworkCommand("nft", {}, "--numeric", script);
}

bool HasRules(std::string_view table) {
  const std::string tables = RunNetworkCommand("nft", {}, "list tables");
  return std::ranges::all_of(kHooks, [&](const Hook& hook) {
    return absl::StrContains(tables, fmt::format("table {} {}\n", hook.family, table)) &&
           absl::StrContains(RunNetworkCommand("nft", {}, fmt::format("list table {} {}", hook.family, table)),
                             " drop");
  });
}

}  // namespace

void FilterAttachedDevices() {
  constexpr std::string_view kTable = "epochwall_attach";
  if (!HasRules(kTable)) ReplaceTables(kTable, {});
}

TapFilter::TapFilter() : events_(SubscribeToEvents(NETLINK_NETFILTER, NFNLGRP_NFTABLES)) {}

void TapFilter::Update(const std::set<uint32_t>& exempt_indexes) {
  const bool is_current = std::exchange(exempt_indexes_, std::nullopt) == exempt_indexes;
  const bool has_events = DiscardEvents(events_);
  if (!is_current || (has_events && !HasRules(kTapTable))) {
    std::string condition = fmt::format(R"(iifname "tap*" iifname != {{ {} }})", kDefaultTapNames);
    if (!exempt_indexes.empty()) condition += fmt::format(" iif != {{ {} }}", fmt::join(exempt_indexes, ", "));
    ReplaceTables(kTapTable, condition);
  }
  exempt_indexes_ = exempt_indexes;
}

}  // namespace epochwall::attach
