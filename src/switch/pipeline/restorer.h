// Installs records from a backup or from a port's previous host, unless the table has a better copy.
#pragma once

#include "switch/conntrack/record.h"
#include "switch/pipeline/tcp_copies.h"

namespace epochwall::datapath {

class Restorer {
 public:
  Restorer(Context& context, PortTable& ports, Tracker& tracker, TcpEntries& tcp)
      : context_(context), ports_(ports), tracker_(tracker), tcp_(tcp) {}

  // `age_seconds` is how far the record's copy of the table is behind the latest one.
  void Restore(const conntrack::Record& record, uint32_t age_seconds);

 private:
  // Nothing if the record was merged into the entry of its connection.
  std::optional<Location> LocateTcp(const conntrack::Record& record, const HashedKey& key, const Claim& claim);
  bool IsBetterCopy(Slot slot, const Claim& claim, uint32_t age_seconds) const;

  Context& context_;
  PortTable& ports_;
  Tracker& tracker_;
  TcpEntries& tcp_;
  TcpCopies copies_{tracker_};
};

}  // namespace epochwall::datapath
