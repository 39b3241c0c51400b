// What Keystone says of a valid token.
#pragma once

#include <string>

#include "common/clock.h"

namespace epochwall::openstack {

struct TokenInfo {
  std::string user_id;
  std::string project_id;    // Empty unless the token has project scope.
  std::string project_name;  // "NAME@DOMAIN" outside the default domain.
  // Ascends, as text, with the time of the token's issue, and then with that of its validation. Keystone's cache may
  // describe a token with the name at its issue, so only a later token shows a later `project_name`.
  std::string name_version;
  bool has_system_scope = false;
  bool is_admin = false;
  bool is_service = false;
  bool is_member = false;
  bool is_reader = false;
  Duration lifetime{};  // What remained when Keystone answered.
};

}  // namespace epochwall::openstack
