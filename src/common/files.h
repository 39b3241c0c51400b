// File helpers. All throw std::system_error, or std::invalid_argument for bad contents, naming the path.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

namespace google::protobuf {
class Message;
}

namespace epochwall {

// Owns a file descriptor.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

// Throws std::system_error for errno, with `operation` as the message.
[[noreturn]] void ThrowSystemError(const std::string& operation);

// With any missing parents. An existing directory keeps its mode.
void CreateOwnerOnlyDirectory(const std::filesystem::path& path);
FileDescriptor OpenFile(const std::filesystem::path& path, int flags, mode_t mode = 0600);
// `name` is for the error message.
void WriteAll(const FileDescriptor& file, std::string_view contents, const std::string& name = "a file");
std::string ReadFile(const std::filesystem::path& path);
// As ReadFile, without a UTF-8 byte-order mark. For files that people write.
std::string ReadTextFile(const std::filesystem::path& path);

// The Protocol Buffers JSON mapping, with the field names of the .proto file. An unknown field is an error.
void ReadJsonFile(const std::filesystem::path& path, google::protobuf::Message& message);
std::string FormatJson(const google::protobuf::Message& message);

}  // namespace epochwall
