// Copies a tree into a Diskbound mount, and replaces only what is missing or damaged.
//
// Each copy gets its contents and attributes without a name or under a temporary one, and then its
// name from a call that replaces nothing. Only the node removes a damaged file from its name. Every
// call is relative to a directory's descriptor, and follows no symbolic link.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "base/result.h"

namespace diskbound {

// The first four count names, including those of directories.
struct RestoreReport {
  uint64_t created_count = 0;
  uint64_t replaced_count = 0;
  uint64_t kept_count = 0;
  uint64_t failure_count = 0;
  uint64_t written_bytes = 0;
  // A failure such as ENOSPC has ended the restore before it had visited every name.
  bool has_stopped_early = false;
};

struct RestoreOptions {
  std::string source;
  std::string target;
  size_t thread_count = 32;
  // Copies belong to the caller, and get no set-user-ID or set-group-ID bit.
  bool skips_owners = false;
  // `source` may be a file with several hard links, although its copy has only one.
  bool splits_links = false;
  // Names of extended attributes that are not copied.
  std::set<std::string> skipped_attributes;

  // The callbacks are required, and run one at a time on any thread. `path` starts with `target`.
  using PathCallback = std::function<void(const std::string& path, const std::string& text)>;
  PathCallback report_failure;
  // For a file that has moved to lost+found, and for a kept name of another type than its source.
  PathCallback report_notice;
  // Called about once a second.
  std::function<void(const RestoreReport&)> report_progress;
};

// The failures of single names are part of the report. An error means that the restore could not
// start. Everything that it has created is durable.
Result<RestoreReport> RestoreTree(const RestoreOptions& options);

}  // namespace diskbound
