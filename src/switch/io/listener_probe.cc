#include "switch/io/listener_probe.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <mutex>

#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kCacheTime = 50ms;
constexpr Duration kTranslationCacheTime = 1s;
constexpr Duration kIdleTranslationCacheTime = 2s;
constexpr Duration kIdleTranslationRetention = 60s;
// Each of a turn's two probes may take an entry of the host's connection tracking for 30 s.
constexpr Duration kDebtPerProbe = 20ms;
constexpr Duration kMaxProbeDebt = 1s;
// Of every network namespace. Without it the kernel would skip the sockets with SO_BINDTODEVICE.
constexpr uint32_t kLoopbackInterfaceIndex = 1;

// What the frames' own probes have found. Any worker sends a port's frames, and only the first reports its status.
class FrameTranslations {
 public:
  void SetFlow(Instant now, Endpoint address, const std::optional<UdpFlow>& flow) {
    const std::lock_guard lock(mutex_);
    if (std::has_single_bit(entries_.size()))
      absl::erase_if(entries_,
                     [&](const auto& each) { return each.second.use_time + kIdleTranslationRetention < now; });
    Entry& entry = entries_[address];
    entry.flow = flow;
    entry.use_time = now;
  }
  // The status can follow this address's rule by itself, and so also its deletion.
  void MarkProbed(Instant now, Endpoint address) {
    const std::lock_guard lock(mutex_);
    entries_[address] = {std::nullopt, now, true};
  }
  std::optional<UdpFlow> FindFlow(Instant now, Endpoint address) {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(address);
    if (found == entries_.end()) return std::nullopt;
    found->second.use_time = now;
    return found->second.is_probed ? std::nullopt : found->second.flow;
  }

 private:
  struct Entry {
    std::optional<UdpFlow> flow;
    Instant use_time;
    bool is_probed = false;
  };

  std::mutex mutex_;
  absl::flat_hash_map<Endpoint, Entry> entries_;
};

FrameTranslations& GetFrameTranslations() {
  static FrameTranslations translations;
  return translations;
}

}  // namespace

// A kernel without udp_diag gives the same error as for a missing socket.
ListenerProbe::ListenerProbe(Endpoint source)
    : source_(source), socket_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {
  if (socket_.is_open() && HasSocket({source, source})) return;
  socket_ = FileDescriptor();
  spdlog::info("sock_diag is unavailable for UDP, so frames for a closed udp_address count as delivered");
}

// Any but a loopback address may belong to another network namespace.
bool ListenerProbe::MayHaveTranslatedListener(const std::optional<UdpFlow>& flow) {
  return !flow || flow->destination.address >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET || HasSocket(*flow);
}

bool ListenerProbe::HasSocket(UdpFlow flow) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = AF_INET,
             .sdiag_protocol = IPPROTO_UDP,
             .id = {.idiag_sport = htons(flow.source.port),
                    .idiag_dport = htons(flow.destination.port),
                    .idiag_src = {htonl(flow.source.address)},
                    .idiag_dst = {htonl(flow.destination.address)},
                    .idiag_if = kLoopbackInterfaceIndex,
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    nlmsgerr body;
  } response{};
  // The kernel answers inside `send`.
  if (send(socket_.get(), &request, sizeof request, 0) > 0) recv(socket_.get(), &response, sizeof response, 0);
  return response.header.nlmsg_type != NLMSG_ERROR || response.body.error != -ENOENT;
}

// A probe with the frames' 5-tuple would fix their translation before the hypervisor has installed its rule. So one
// has only their source address and one only their source port, and a rule that needs both shows with the first frame.
bool ListenerProbe::HasTranslatedListener(Endpoint address) {
  if (!socket_.is_open()) return false;
  const Instant now = BootClock::now();
  Translation& translation = idle_translations_[address];
  if (now >= translation.expiry_time && probe_debt_time_ < now + kMaxProbeDebt) {
    probe_debt_time_ = std::max(probe_debt_time_, now) + kDebtPerProbe;
    // The cache lasts for a turn of all addresses, so that the first ones cannot use up the probes.
    const Duration turn_time = kDebtPerProbe * static_cast<int64_t>(2 * idle_translations_.size());
    translation.expiry_time = now + std::max(kIdleTranslationCacheTime, turn_time);
    const auto is_translated = [&] { return translation.flow && translation.flow->destination != address; };
    translation.flow = FindNatTranslation({{source_.address, 0}, address});
    if (!is_translated()) translation.flow = FindNatTranslation({{0, source_.port}, address});
    if (is_translated()) {
      GetFrameTranslations().MarkProbed(now, address);
    } else {
      translation.flow = GetFrameTranslations().FindFlow(now, address);
    }
  }
  return translation.flow && translation.flow->destination != address && MayHaveTranslatedListener(translation.flow);
}

bool ListenerProbe::MayHaveListener(Endpoint address) {
  if (!socket_.is_open()) return true;
  const Instant now = BootClock::now();
  const uint64_t key = uint64_t{address.address} << 16 | address.port;
  Instant& expiry_time = expiry_times_[key];
  if (now < expiry_time) return true;
  if (!HasSocket({source_, address})) {
    Translation& translation = translations_[key];
    if (now >= translation.expiry_time) {
      translation = {FindNatTranslation({source_, address}), now + kTranslationCacheTime};
      GetFrameTranslations().SetFlow(now, address, translation.flow);
    }
    if (!MayHaveTranslatedListener(translation.flow)) return false;
  }
  expiry_time = now + kCacheTime;
  return true;
}

void ListenerProbe::ClearCache() {
  expiry_times_.clear();
  translations_.clear();
  absl::erase_if(idle_translations_, [now = BootClock::now()](const auto& entry) {
    return now >= entry.second.expiry_time + kIdleTranslationRetention;
  });
}

}  // namespace epochwall::vswitch
