// The local directory that ExtractFiles writes to.
//
// Its subdirectory `files` stands for the root of the volume. A regular file is written in the
// subdirectory `incomplete`, and moves to its path only when it is whole. No call replaces a file.
#pragma once

#include <dirent.h>

#include <memory>

#include "format/acl.h"

namespace diskbound {

// What a file gets after its contents.
struct OutputAttributes {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  int64_t access_time = 0;
  int64_t modification_time = 0;
  std::vector<ExtendedAttribute> extended_attributes;
  AclEntries acl_entries;
};

// Each `path` is absolute within the volume, and AddDirectory must have created its parent. Errors
// have the code of the failed system call.
class OutputTree {
 public:
  // Fails with EEXIST if `directory` exists. Only the calling user can enter it, so nobody else can
  // redirect a path with a symbolic link.
  static Result<OutputTree> Create(const std::string& directory);

  // The first path is "/".
  [[nodiscard]] Status AddDirectory(const std::string& path) const;
  [[nodiscard]] Status AddSymbolicLink(const std::string& path, const std::string& target) const;
  [[nodiscard]] Status AddSpecialFile(const std::string& path, const Inode& inode) const;
  [[nodiscard]] Status AddHardLink(const std::string& path, const std::string& existing_path) const;

  [[nodiscard]] std::string GetIncompletePath(InodeId id) const;
  // Moves the file at GetIncompletePath(id) to `path`.
  [[nodiscard]] Status PublishFile(const std::string& path, InodeId id) const;

  // Stops at the first failure, so a file that cannot get its owner does not get a setuid bit.
  [[nodiscard]] Status SetAttributes(const std::string& path,
                                     const OutputAttributes& attributes) const;

  // Makes everything durable, and removes `incomplete` if it is empty.
  [[nodiscard]] Status Finish() const;

 private:
  using DirectoryStream = std::unique_ptr<DIR, decltype(&closedir)>;

  OutputTree(std::string directory, DirectoryStream stream)
      : directory_(std::move(directory)), stream_(std::move(stream)) {}

  // An equivalent of a path that can exceed PATH_MAX. It is valid until its destruction.
  class LocalPath {
   public:
    explicit LocalPath(std::string path);
    [[nodiscard]] const char* c_str() const { return path_.c_str(); }  // NOLINT(*-naming)

   private:
    std::string path_;
    // The directory to which `path_` is relative, if it was shortened.
    DirectoryStream ancestor_ = {nullptr, &closedir};
  };

  [[nodiscard]] LocalPath GetLocalPath(const std::string& path) const {
    return LocalPath(directory_ + "/files" + path);
  }

  std::string directory_;
  // Of `directory_`. syncfs reliably reports only the errors since its descriptor was opened.
  DirectoryStream stream_;
};

// A new regular file of a given size, with holes where nothing is written.
class OutputFile {
 public:
  OutputFile(const std::string& local_path, uint64_t size);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile() { std::ignore = Close(); }

  // Does nothing after an error.
  void Write(uint64_t offset, std::span<const uint8_t> bytes);
  // The first error of any call so far.
  [[nodiscard]] const Status& GetStatus() const { return status_; }
  // Returns GetStatus().
  Status Close();

 private:
  int descriptor_;
  Status status_;
};

}  // namespace diskbound
