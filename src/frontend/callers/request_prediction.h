// Predicts from a system call's paths which GETATTR and LOOKUP requests its path walks will send.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "frontend/callers/system_call.h"
#include "frontend/kernel/node_id_table.h"

namespace diskbound {

// The part of a path argument that may lie in this mount.
struct CallerPath {
  // The node id of the directory in which the walk is expected to start or to enter the mount.
  uint64_t start_node_id = 0;
  std::vector<std::string> names;
  // Whether the walk is known to begin with a permission check of `start_node_id`.
  bool has_known_start = false;
  // `names` may begin with components that lead to `start_node_id`.
  bool may_have_prefix = false;
};

// Each predicted request can be consumed once. Every path walk starts with a GETATTR, and a call
// that runs to its end leaves none, so a later call of the thread cannot continue the prediction.
class RequestPrediction {
 public:
  // `paths` corresponds to call.GetPathArguments(). The call's first GETATTR has arrived.
  RequestPrediction(const NodeIdTable& node_ids, const SystemCall& call,
                    std::vector<CallerPath> paths);

  // These two return whether the request was predicted.
  bool ConsumeAttributeQuery(uint64_t node_id);
  bool ConsumeLookup(uint64_t parent_node_id, const std::string& name);
  // Records the reply to the last consumed LOOKUP. `node_id` is 0 for ENOENT.
  void RecordLookupReply(uint64_t node_id, uint32_t mode);
  // Records the reply to a CREATE, which precedes the call's last permission check.
  void RecordCreation(uint64_t node_id);
  // Records the reply to a READLINK. Returns the paths that the call has still to walk, or nothing
  // unless it follows the symbolic link `node_id`. `target` is the link's text.
  std::optional<std::vector<CallerPath>> FollowLink(uint64_t node_id, CallerPath target);

  // Whether `call` may add or remove the last name of its last path.
  static bool ChangesEntry(const SystemCall& call);

 private:
  // What the call does with the last component of a path.
  struct PathUse {
    bool creates_name = false;
    bool removes_name = false;
    // The kernel queries the attributes of the inode that it finds.
    bool queries_target = false;
    bool reads_link = false;
  };
  struct Position {
    // 0 if no further LOOKUP is predicted.
    uint64_t directory = 0;
    size_t name_index = 0;
  };
  struct Walk {
    CallerPath path;
    PathUse use;
    Position next;
    // Of the last LOOKUP, which the kernel repeats if the reply has invalidated its dentry.
    Position previous;
    bool may_repeat_lookup = false;
    // The node id in the reply to that LOOKUP, if it is a symbolic link's.
    uint64_t link_node_id = 0;
    // The node ids of the predicted GETATTR requests.
    std::vector<uint64_t> queries;
  };

  static PathUse GetPathUse(const SystemCall& call, bool is_last_path);
  // Predicts the requests up to the next LOOKUP, for a walk that has reached `position`.
  void EnterDirectory(Walk& walk, Position position) const;
  static std::optional<Position> MatchNextLookup(const Walk& walk, uint64_t parent_node_id,
                                                 const std::string& name);

  const NodeIdTable& node_ids_;
  std::vector<Walk> walks_;
  // Of the walk that has consumed the last LOOKUP.
  size_t walk_index_ = 0;
};

}  // namespace diskbound
