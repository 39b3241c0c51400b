#include "control/api/store/address_allocations.h"

namespace epochwall::api {

IpAddress OffsetAddress(const IpAddress& address, int offset) {
  return IpAddress::FromInteger(address.family, address.ToInteger() + offset);
}

void AddressAllocations::Add(uint64_t network, const IpAddress& address, uint64_t port) {
  const bool was_used = FindOwner(network, address) != 0;
  owners_.emplace(network, address, port);
  if (was_used) return;
  IpAddress first = address;
  if (const auto below = runs_.find({network, OffsetAddress(address, -1)}); below != runs_.end()) {
    first = below->second;
    runs_.erase(below);
  }
  const auto above = FindRun(network, OffsetAddress(address, 1));
  const IpAddress last = above == runs_.end() ? address : above->first.second;
  runs_[{network, last}] = first;
}

void AddressAllocations::Remove(uint64_t network, const IpAddress& address, uint64_t port) {
  if (owners_.erase({network, address, port}) == 0 || FindOwner(network, address) != 0) return;
  const auto run = FindRun(network, address);
  const IpAddress first = run->second;
  const IpAddress last = run->first.second;
  runs_.erase(run);
  if (first < address) runs_[{network, OffsetAddress(address, -1)}] = first;
  if (address < last) runs_[{network, last}] = OffsetAddress(address, 1);
}

uint64_t AddressAllocations::FindOwner(uint64_t network, const IpAddress& address) const {
  const auto entry = owners_.lower_bound({network, address, 0});
  const bool found = entry != owners_.end() && std::get<0>(*entry) == network && std::get<1>(*entry) == address;
  return found ? std::get<2>(*entry) : 0;
}

std::optional<IpAddress> AddressAllocations::FindFreeAddress(uint64_t network, const IpAddress& first,
                                                             const IpAddress& last) const {
  const auto run = FindRun(network, first);
  if (run == runs_.end()) return first;
  if (run->first.second >= last) return std::nullopt;
  return OffsetAddress(run->first.second, 1);
}

AddressAllocations::Runs::const_iterator AddressAllocations::FindRun(uint64_t network, const IpAddress& address) const {
  const auto run = runs_.lower_bound({network, address});
  return run != runs_.end() && run->first.first == network && run->second <= address ? run : runs_.end();
}

}  // namespace epochwall::api
