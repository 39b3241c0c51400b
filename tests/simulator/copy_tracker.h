// Decides which connections the promises still cover after switches lose their files.
//
// A connection survives while one of its ends keeps its entry. It also survives the loss of any two switches' files,
// if its backups had time to reach a working fleet first.
#pragma once

#include "editor.h"
#include "record.h"

namespace epochwall::simulator {

class CopyTracker {
 public:
  CopyTracker(Fleet& fleet, const Editor& editor, Record& record);

  // Whether one more loss would stay within two at once.
  bool CanLoseFiles() const { return loss_count_ < 2; }
  void HandleLoss(const SwitchNode& node, bool is_old_file);
  // Call every 100 ms.
  void Update();

 private:
  struct Copies {
    std::array<bool, 2> is_end_lost{};
    std::array<size_t, 2> hosts{};
  };

  void AddNewFlows();
  void HandleOldFile(size_t flow_index);
  size_t GetHost(const VmId& vm) const { return editor_.GetPlacement(vm.tenant, vm.slot).host; }
  void MarkLost(size_t flow_index, const char* reason);

  Fleet& fleet_;
  World& world_;
  const Editor& editor_;
  Record& record_;
  std::vector<Copies> copies_;  // By flow.
  size_t loss_count_ = 0;       // Since the fleet was last whole.
  RealTime backed_up_until_{};
  bool has_old_files_ = false;
};

}  // namespace epochwall::simulator
