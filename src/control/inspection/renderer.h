// Switches' records as JSON, with IDs and names in place of numbers.
#pragma once

#include "absl/container/node_hash_map.h"
#include "control/inspection/inspection.h"

namespace epochwall::inspection {

class Renderer {
 public:
  explicit Renderer(const Inspection& inspection) : inspection_(inspection) {}

  json::object RenderConnection(std::string_view host_id, const proto::ConnectionRecord& record);
  json::object RenderDrop(std::string_view host_id, const proto::DropRecord& record);
  json::object RenderVerdict(const proto::ConnectionVerdict& verdict);
  // Adds `protocol`, `source` and `destination`.
  void AddFlow(const proto::FiveTuple& tuple, uint64_t source_port, uint64_t destination_port, json::object& object);
  // Adds `public`, which is null for a connection within the project.
  static void AddPublicEnd(const proto::PublicEnd& end, json::object& object);
  // Null for 0, and "deleted" for what the caller cannot see any more.
  json::value RenderId(uint64_t number);
  // Null if the caller cannot see it.
  const proto::Resource* FindResource(uint64_t number);

 private:
  json::object RenderEnd(uint64_t port, const std::string& address);

  const Inspection& inspection_;
  absl::node_hash_map<uint64_t, std::optional<proto::Resource>> resources_;
};

}  // namespace epochwall::inspection
