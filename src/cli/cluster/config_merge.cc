#include "cli/cluster/config_merge.h"

#include <fmt/format.h>
#include <google/protobuf/util/field_mask_util.h>
#include <google/protobuf/util/message_differencer.h>

#include <optional>

#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/config_file.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;
using google::protobuf::FieldMask;
using google::protobuf::Message;
using google::protobuf::util::FieldMaskUtil;

// A repeated field counts as one value.
// NOLINTNEXTLINE(misc-no-recursion)
FieldMask ListDifferences(const Message& left, const Message& right) {
  FieldMask differences;
  for (int index = 0; index < left.GetDescriptor()->field_count(); ++index) {
    const auto* field = left.GetDescriptor()->field(index);
    if (field->message_type() != nullptr && !field->is_repeated()) {
      const auto* reflection = left.GetReflection();
      const FieldMask nested =
          ListDifferences(reflection->GetMessage(left, field), reflection->GetMessage(right, field));
      for (const std::string& path : nested.paths()) differences.add_paths(field->name() + "." + path);
    } else if (!google::protobuf::util::MessageDifferencer().CompareWithFields(left, right, {field}, {field}) ||
               (field->has_presence() &&
                left.GetReflection()->HasField(left, field) != right.GetReflection()->HasField(right, field))) {
      differences.add_paths(field->name());
    }
  }
  return differences;
}

// A power loss can leave a new file empty.
std::optional<proto::NodeConfig> ReadExistingConfig(const fs::path& path) {
  if (!fs::exists(path) || fs::is_empty(path)) return std::nullopt;
  try {
    return ReadConfigFile(path);
  } catch (const std::invalid_argument& error) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("{}; correct the file, or delete it for the defaults", error.what()));
  }
}

// The settings that cluster.json does not have. Version 0.1.0 kept no generated file, so there only these are edits.
proto::NodeConfig RemoveNodeSettings(proto::NodeConfig config) {
  if (config.has_controller()) config.mutable_controller()->clear_checkpoint_log_bytes();
  if (config.has_switch_()) {
    config.mutable_switch_()->clear_busy_poll_microseconds();
    config.mutable_switch_()->clear_coalescing_microseconds();
  }
  return config;
}

void WriteIfChanged(const fs::path& path, const std::optional<proto::NodeConfig>& before,
                    const proto::NodeConfig& after) {
  if (before && ListDifferences(*before, after).paths().empty()) return;
  WriteFileAtomically(path, FormatJson(after), 0644, /*sync=*/before.has_value());
}

}  // namespace

void UpdateConfigFile(const fs::path& config_file, const proto::NodeConfig& generated) {
  const fs::path base_file = config_file.parent_path() / "config.generated.json";
  const std::optional<proto::NodeConfig> current = ReadExistingConfig(config_file);
  const std::optional<proto::NodeConfig> base = ReadExistingConfig(base_file);
  proto::NodeConfig merged = generated;
  if (current) {
    const proto::NodeConfig unedited = base.value_or(RemoveNodeSettings(*current));
    // Such as by `up --etcd-quota-bytes`, which is newer than any edit.
    const FieldMask changed = ListDifferences(RemoveNodeSettings(unedited), RemoveNodeSettings(generated));
    const FieldMask edited = ListDifferences(unedited, *current);
    FieldMask kept;
    for (const std::string& path : edited.paths()) {
      if (FieldMaskUtil::IsPathInFieldMask(path, changed)) {
        fmt::print(stderr, "{}: the cluster's new value replaces the edited {}\n", config_file.string(), path);
      } else {
        kept.add_paths(path);
      }
    }
    FieldMaskUtil::MergeOptions options;
    options.set_replace_repeated_fields(true);
    FieldMaskUtil::MergeMessageTo(*current, kept, options, &merged);
  }
  WriteIfChanged(config_file, current, merged);
  WriteIfChanged(base_file, base, generated);
}

}  // namespace epochwall::cluster
