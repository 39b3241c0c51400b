#include "common/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <sys/stat.h>
#include <unistd.h>

#include <stdexcept>
#include <system_error>

#include "absl/strings/strip.h"

namespace epochwall {

void CreateOwnerOnlyDirectory(const std::filesystem::path& path) {
  if (std::filesystem::create_directories(path)) std::filesystem::permissions(path, std::filesystem::perms::owner_all);
}

FileDescriptor OpenFile(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.is_open()) ThrowSystemError("cannot open " + path.string());
  return file;
}

void WriteAll(const FileDescriptor& file, std::string_view contents, const std::string& name) {
  while (!contents.empty()) {
    const ssize_t byte_count = write(file.get(), contents.data(), contents.size());
    if (byte_count < 0 && errno != EINTR) ThrowSystemError("cannot write " + name);
    if (byte_count > 0) contents.remove_prefix(byte_count);
  }
}

std::string ReadFile(const std::filesystem::path& path) {
  const FileDescriptor file = OpenFile(path, O_RDONLY);
  struct stat status{};
  fstat(file.get(), &status);
  // Pipes and files in /proc report a size of 0.
  std::string contents(status.st_size + 4096, '\0');
  for (size_t size = 0;;) {
    if (size == contents.size()) contents.resize(2 * size);
    const ssize_t byte_count = read(file.get(), &contents[size], contents.size() - size);
    if (byte_count < 0 && errno != EINTR) ThrowSystemError("cannot read " + path.string());
    if (byte_count > 0) size += byte_count;
    if (byte_count == 0) {
      contents.resize(size);
      return contents;
    }
  }
}

std::string ReadTextFile(const std::filesystem::path& path) {
  return std::string(absl::StripPrefix(ReadFile(path), "\xEF\xBB\xBF"));
}

void ReadJsonFile(const std::filesystem::path& path, google::protobuf::Message& message) {
  const auto status = google::protobuf::util::JsonStringToMessage(ReadTextFile(path), &message);
  if (!status.ok()) throw std::invalid_argument(fmt::format("{}: {}", path.string(), status.message().ToString()));
}

std::string FormatJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.preserve_proto_field_names = true;
  std::string text;
  const auto status = google::protobuf::util::MessageToJsonString(message, &text, options);
  if (!status.ok()) throw std::invalid_argument(status.ToString());
  return text;
}

}  // namespace epochwall
