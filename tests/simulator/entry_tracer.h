// Prints each change of a switch's entries in a replay. No check depends on it.
#pragma once

#include "switch/conntrack/record.h"
#include "world.h"

namespace epochwall::simulator {

class EntryTracer {
 public:
  // After a restart every entry is printed again.
  void Reset() { records_.clear(); }
  void TraceChanges(const World& world, std::string_view node_name, const conntrack::Table& table);

 private:
  std::map<conntrack::Slot, conntrack::Record> records_;
};

}  // namespace epochwall::simulator
