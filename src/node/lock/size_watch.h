// Size pushes without requests, for a file that grows often while peers may append to it.
//
// A holder of the size key that gets frequent pushes polls the inode itself. After it has given a
// size to its kernel, it stores a receipt in its key list. The writer reads all receipts with one
// command, and sends requests only to the holders that have none or are late.
#pragma once

#include "node/file/open_files.h"
#include "node/keys/key_holder.h"
#include "node/keys/recall.h"

namespace diskbound {

// The holder's side.
class SizeWatches {
 public:
  // Serves a recall of the size key of a file.
  using SizeHandler = std::function<Task<Status>(Session&, InodeId)>;

  SizeWatches(KeyHolder& keys, SizeHandler handler) : keys_(keys), handler_(std::move(handler)) {}

  // Counts a recall of the size key of `file`, and starts to watch it if those are frequent.
  void RecordRecall(Session& session, const std::shared_ptr<File>& file);

 private:
  // Runs until the size has been idle for Timing::size_watch_duration, or a step fails.
  Task<> RunWatch(Session& session, std::weak_ptr<File> weak_file);
  // Gives the kernel a size no older than that with `size_count`, and replaces `receipt`.
  Task<Status> StoreReceipt(Session& session, InodeId id, uint32_t size_count,
                            std::vector<KeyReference>& receipt);

  KeyHolder& keys_;
  const SizeHandler handler_;
  size_t watch_count_ = 0;
};

// Like RecallHolders for the size key of `id`, but accepts a receipt for the
// Inode::size_change_count `size_count` or a later one in place of an answer.
Task<Status> RecallUnlessReceived(Session& session, InodeId id, uint32_t size_count,
                                  std::vector<PeerHolder> holders);

}  // namespace diskbound
