// Parses the YAML of topology and policy files.
#pragma once

#include <yaml-cpp/yaml.h>

#include <string>

namespace epochwall::cluster {

// Replaces each CRLF and each CR by LF.
void NormalizeLineEnds(std::string& text);
// Returns the one document of `text`. Throws YAML::Exception, whose `msg` names a cause that an editor does not show.
YAML::Node ParseYamlDocument(std::string text);

}  // namespace epochwall::cluster
