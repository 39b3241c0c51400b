epochwall_component(common DEPENDS
  epochwall_proto Boost::headers Boost::json OpenSSL::SSL OpenSSL::Crypto Threads::Threads fmt::fmt spdlog::spdlog
  CLI11::CLI11 PkgConfig::prometheus absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
  absl::flat_hash_set absl::function_ref absl::hash absl::inlined_vector absl::int128 absl::node_hash_map absl::strings
  absl::time)
