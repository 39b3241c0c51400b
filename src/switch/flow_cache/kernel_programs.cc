#include "switch/flow_cache/kernel_programs.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <ifaddrs.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/membarrier.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "common/logging.h"
#include "switch/io/packet_socket.h"
#include "switch/packet/tunnel_layout.h"

// The compiled programs.
asm(".section .rodata\n.balign 8\nepochwall_programs_begin: .incbin \"" EPOCHWALL_BPF_OBJECT
    "\"\nepochwall_programs_end:\n.previous");
extern "C" const char epochwall_programs_begin[], epochwall_programs_end[];

namespace epochwall::flow_cache {
namespace {

constexpr size_t kEntriesSize = sizeof(KernelEntry) * kMaxEntryCount;
// The filter of cli/attach/ethernet_device.cc, which drops the frames that the packet sockets have seen.
constexpr uint32_t kDevicePriority = 1;
constexpr uint32_t kDeviceHandle = 1;
constexpr uint32_t kUnderlayPriority = 0x4557;

// libbpf returns a negative error number.
void CheckResult(int result, const std::string& action) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), "cannot " + action);
}

int LogLibraryMessage(libbpf_print_level level, const char* format, va_list arguments) {
  std::array<char, 4096> text{};
  if (level == LIBBPF_WARN && std::vsnprintf(text.data(), text.size(), format, arguments) > 0)
    spdlog::warn("{}", text.data());
  return 0;
}

bpf_object* OpenPrograms() {
  libbpf_set_print(LogLibraryMessage);
  const size_t size =
      reinterpret_cast<uintptr_t>(epochwall_programs_end) - reinterpret_cast<uintptr_t>(epochwall_programs_begin);
  return bpf_object__open_mem(epochwall_programs_begin, size, nullptr);
}

bpf_tc_hook MakeIngressHook(uint32_t device_index) {
  return {.sz = sizeof(bpf_tc_hook), .ifindex = static_cast<int>(device_index), .attach_point = BPF_TC_INGRESS};
}

bpf_tc_opts MakeFilterOptions(uint32_t priority, uint32_t handle) {
  bpf_tc_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf checks the padding too.
  options.sz = sizeof options;
  options.priority = priority;
  options.handle = handle;
  return options;
}

bool HasProgram(uint32_t device_index, bpf_tc_opts filter) {
  const bpf_tc_hook hook = MakeIngressHook(device_index);
  return bpf_tc_query(&hook, &filter) == 0 && filter.prog_id != 0;
}

void ReplaceProgram(uint32_t device_index, bpf_tc_opts filter, int program) {
  const bpf_tc_hook hook = MakeIngressHook(device_index);
  filter.prog_fd = program;
  filter.flags = BPF_TC_F_REPLACE;
  CheckResult(bpf_tc_attach(&hook, &filter), "attach a tc program to device " + std::to_string(device_index));
}

// Accepts untagged input that has kMissMark, or that lacks it.
void SetSocketFilters(std::span<const FileDescriptor> queues, bool accepts_marked) {
  const auto load_field = [](int field) {
    return sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + field));
  };
  const uint8_t to_rejection = 5;
  std::array<sock_filter, 8> instructions{{load_field(SKF_AD_MARK),
                                           {BPF_JMP | BPF_JEQ | BPF_K, accepts_marked ? uint8_t{0} : to_rejection,
                                            accepts_marked ? to_rejection : uint8_t{0}, kMissMark},
                                           load_field(SKF_AD_PKTTYPE),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 3, 0),
                                           load_field(SKF_AD_VLAN_TAG_PRESENT),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
                                           BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  for (const FileDescriptor& queue : queues) {
    if (setsockopt(queue.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) != 0)
      ThrowSystemError("replace a packet socket's filter");
  }
}

// A loopback device has its whole prefix.
ifreq FindDevice(uint32_t address) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) ThrowSystemError("list the network devices");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  const auto get_address = [](const sockaddr* each) {
    return ntohl(reinterpret_cast<const sockaddr_in*>(each)->sin_addr.s_addr);
  };
  for (const ifaddrs* each = list; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    const uint32_t mask = (each->ifa_flags & IFF_LOOPBACK) != 0 ? get_address(each->ifa_netmask) : UINT32_MAX;
    if (((get_address(each->ifa_addr) ^ address) & mask) != 0) continue;
    ifreq request{};
    std::string_view(each->ifa_name).copy(request.ifr_name, IFNAMSIZ - 1);
    return request;
  }
  throw std::system_error(ENODEV, std::generic_category(), "no device has switch.tunnel_address");
}

}  // namespace

void WaitForRunningPrograms() {
  // It waits for an RCU grace period. The kernel refuses it with nohz_full.
  if (syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) != 0) ThrowSystemError("call MEMBARRIER_CMD_GLOBAL");
}

KernelPrograms::KernelPrograms(Endpoint tunnel_address)
    : tunnel_address_(tunnel_address), object_(OpenPrograms(), bpf_object__close) {
  if (!object_) ThrowSystemError("open the flow cache's programs");
  CheckResult(bpf_object__load(object_.get()),
              "load the flow cache's programs, which need CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON");
  libbpf_set_print(nullptr);  // It also warns of a filter that is absent, as expected.
  ifreq device = FindDevice(tunnel_address.address);
  underlay_index_ = if_nametoindex(device.ifr_name);
  if (ioctl(FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)).get(), SIOCGIFMTU, &device) != 0)
    ThrowSystemError("read the underlay's MTU");
  underlay_mtu_ = device.ifr_mtu;
  const uint32_t index = 0;
  const KernelSettings settings{htonl(tunnel_address.address), underlay_index_, htons(tunnel_address.port)};
  CheckResult(bpf_map_update_elem(GetMap("settings"), &index, &settings, BPF_ANY), "store the flow cache's settings");
  entry_indexes_ = GetMap("entry_indexes");
  void* const memory = mmap(nullptr, kEntriesSize, PROT_READ | PROT_WRITE, MAP_SHARED, GetMap("entries"), 0);
  if (memory == MAP_FAILED) ThrowSystemError("map the flow cache's entries");
  entries_ = static_cast<KernelEntry*>(memory);
}

KernelPrograms::~KernelPrograms() { munmap(entries_, kEntriesSize); }

int KernelPrograms::GetMap(const char* name) const { return bpf_object__find_map_fd_by_name(object_.get(), name); }

int KernelPrograms::GetProgram(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

bool KernelPrograms::AttachUnderlay() {
  bpf_tc_hook hook = MakeIngressHook(underlay_index_);
  if (const int result = bpf_tc_hook_create(&hook); result != -EEXIST) CheckResult(result, "add a clsact qdisc");
  const bpf_tc_opts filter = MakeFilterOptions(kUnderlayPriority, tunnel_address_.address);
  const bool had_program = HasProgram(underlay_index_, filter);
  ReplaceProgram(underlay_index_, filter, GetProgram("handle_tunnel_datagram"));
  return had_program;
}

void KernelPrograms::DetachUnderlay() {
  const bpf_tc_hook hook = MakeIngressHook(underlay_index_);
  const bpf_tc_opts filter = MakeFilterOptions(kUnderlayPriority, tunnel_address_.address);
  bpf_tc_detach(&hook, &filter);
}

// At every step the sockets accept one of a frame's two copies, so the change loses none.
uint32_t KernelPrograms::AttachDevice(uint32_t id, PortId port, std::span<const FileDescriptor> queues) {
  const uint32_t index = if_nametoindex(vswitch::GetBoundDeviceName(queues.front()).c_str());
  PortNumber number{};
  packet::CompactNumber::Write(number.bytes, ToNumber(port));
  CheckResult(bpf_map_update_elem(GetMap("device_indexes"), &id, &index, BPF_ANY), "add a device to the flow cache");
  CheckResult(bpf_map_update_elem(GetMap("device_ports"), &index, &number, BPF_ANY), "add a port to the flow cache");
  const bpf_tc_opts filter = MakeFilterOptions(kDevicePriority, kDeviceHandle);
  if (!HasProgram(index, filter)) SetSocketFilters(queues, /*accepts_marked=*/false);
  ReplaceProgram(index, filter, GetProgram("handle_vm_frame"));
  SetSocketFilters(queues, /*accepts_marked=*/true);
  return index;
}

void KernelPrograms::RemoveDevice(uint32_t id, uint32_t device_index) {
  bpf_map_delete_elem(GetMap("device_indexes"), &id);
  bpf_map_delete_elem(GetMap("device_ports"), &device_index);
}

bool KernelPrograms::TryAddKey(const FlowKey& key, uint32_t index) const {
  return bpf_map_update_elem(entry_indexes_, &key, &index, BPF_NOEXIST) == 0;
}

void KernelPrograms::RemoveKey(const FlowKey& key) const { bpf_map_delete_elem(entry_indexes_, &key); }

}  // namespace epochwall::flow_cache
