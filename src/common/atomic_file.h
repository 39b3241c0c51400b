// Replaces a file so that readers see the old or the new contents, never a mix. Errors are std::system_error.
//
// The new file has no name while it is written, so a killed writer leaves nothing behind. Only a rename can replace a
// file, so for a moment before that it is named .NAME.epochwall.tmp; on a file system without O_TMPFILE, from the
// start. Its writer locks it, and the next writer removes one that is not locked.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/files.h"

namespace epochwall {

class AtomicFile {
 public:
  // An existing `path` must be a regular file, and keeps its owner if the caller is root.
  explicit AtomicFile(const std::filesystem::path& path, mode_t mode = 0600);
  AtomicFile(const AtomicFile&) = delete;
  // Without Commit, `path` is unchanged.
  ~AtomicFile();

  void Write(std::string_view contents);
  // With `sync`, the new contents also survive a power loss.
  void Commit(bool sync);

  const FileDescriptor& descriptor() const { return file_; }

 private:
  void CreateNamedFile();
  void LinkUnnamedFile();
  void RemoveAbandonedFile() const;
  void CheckResult(int result) const;

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  mode_t mode_;
  FileDescriptor file_;
  bool has_temporary_name_ = false;
};

void WriteFileAtomically(const std::filesystem::path& path, std::string_view contents, mode_t mode = 0600,
                         bool sync = true);

}  // namespace epochwall
