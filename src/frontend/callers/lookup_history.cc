#include "frontend/callers/lookup_history.h"

namespace diskbound {

LookupHistory::Lookup LookupHistory::StartLookup(pid_t thread_id, uint64_t parent_node_id,
                                                 const std::string& name) {
  Sequence* sequence = sequences_.Find(thread_id);
  if (sequence == nullptr || sequence->other_request_count > 0) {
    sequence = &sequences_.Insert(thread_id, {});
  }
  if (!sequence->latest.HasName(parent_node_id, name)) {
    sequence->previous = std::move(sequence->latest);
  }
  sequence->latest = {parent_node_id, name};
  return sequence->previous;
}

void LookupHistory::FinishLookup(pid_t thread_id, uint64_t node_id) {
  if (Sequence* const sequence = sequences_.Find(thread_id)) {
    sequence->latest.node_id = node_id;
  }
}

void LookupHistory::EndSequence(pid_t thread_id) {
  if (Sequence* const sequence = sequences_.Find(thread_id)) {
    ++sequence->other_request_count;
  }
}

bool LookupHistory::FollowsLookup(pid_t thread_id) {
  const Sequence* const sequence = sequences_.Find(thread_id);
  return sequence != nullptr && sequence->other_request_count == 1;
}

uint64_t LookupHistory::FindNodeId(pid_t thread_id, uint64_t parent_node_id,
                                   const std::string& name) {
  if (const Sequence* const sequence = sequences_.Find(thread_id)) {
    for (const Lookup* lookup : {&sequence->latest, &sequence->previous}) {
      if (lookup->HasName(parent_node_id, name)) {
        return lookup->node_id;
      }
    }
  }
  return 0;
}

}  // namespace diskbound
