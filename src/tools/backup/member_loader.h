// Reads the attributes and the data of planned members from a snapshot. Thread-safe.
#pragma once

#include "tools/backup/change_set.h"

namespace diskbound {

struct LoadedMember {
  Member member;
  // Its data ranges, one after the other, unless they exceed kMaxLoadedSize.
  std::string data;
  bool is_nested_project = false;
};

inline constexpr uint64_t kMaxLoadedSize = 4 << 20;

// `planned` is the root, or a NameBatch of members with one parent.
Result<std::vector<LoadedMember>> LoadMembers(const SnapshotSource& snapshot,
                                              const std::vector<PlannedMember>& planned);

// Returns the entry `path`, which `fetched` describes, with all attributes and without its data.
Result<Member> LoadMemberAttributes(const SnapshotSource& snapshot, const std::string& path,
                                    const FetchedFile& fetched);

Result<OwnedDescriptor> OpenMemberData(const SnapshotSource& snapshot, const std::string& path);

}  // namespace diskbound
