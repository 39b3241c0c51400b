// Loads forwarding.bpf.cpp, attaches its programs, and changes its maps.
//
// The programs stay attached after the process has exited, and its entries then end with their leases.
#pragma once

#include <memory>
#include <span>

#include "common/files.h"
#include "common/ids.h"
#include "common/ip_address.h"
#include "switch/flow_cache/layout.h"

struct bpf_object;

namespace epochwall::flow_cache {

// Returns once no program that was running at the call still is. Takes tens of milliseconds.
void WaitForRunningPrograms();

// Methods that attach throw std::system_error, and are for one thread.
class KernelPrograms {
 public:
  // Needs CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON.
  explicit KernelPrograms(Endpoint tunnel_address);
  ~KernelPrograms();

  // To the device that has the tunnel's address. Returns whether it has replaced an earlier process's program.
  bool AttachUnderlay();
  void DetachUnderlay();
  uint32_t underlay_mtu() const { return underlay_mtu_; }
  // `queues` are the device's packet sockets. `id` is never used again. Returns the device's index.
  uint32_t AttachDevice(uint32_t id, PortId port, std::span<const FileDescriptor> queues);
  // The device's frames then go to its switch.
  void RemoveDevice(uint32_t id, uint32_t device_index);

  KernelEntry& GetEntry(uint32_t index) const { return entries_[index]; }
  bool TryAddKey(const FlowKey& key, uint32_t index) const;
  void RemoveKey(const FlowKey& key) const;

 private:
  int GetMap(const char* name) const;
  int GetProgram(const char* name) const;

  const Endpoint tunnel_address_;
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  KernelEntry* entries_ = nullptr;
  int entry_indexes_ = -1;
  uint32_t underlay_index_ = 0;
  uint32_t underlay_mtu_ = 0;
};

}  // namespace epochwall::flow_cache
