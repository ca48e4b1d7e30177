// Size pushes without requests, for a file that grows often while peers may append to it.
//
// A holder of the size key that gets frequent pushes polls the inode itself. After it has given a
// size to its kernel, it stores a receipt in its key list. The writer reads all receipts with one
// command, and sends requests only to the holders that have none or are late.
#pragma once

#include "node/api/cache_hooks.h"
#include "node/file/open_files.h"
#include "node/keys/key_holder.h"
#include "node/keys/recall.h"

namespace diskbound {

// The holder's side.
class SizeWatches {
 public:
  // Calls its last argument, and gives the kernel a size that is no older than the result.
  using SizeHandler = std::function<Task<Status>(Session&, File&, CacheHooks::SizeWaiter)>;

  SizeWatches(KeyHolder& keys, SizeHandler handler) : keys_(keys), handler_(std::move(handler)) {}

  // Counts a recall of the size key of `file`, and starts to watch it if those are frequent.
  void RecordRecall(Session& session, const std::shared_ptr<File>& file);

 private:
  // Runs until the size has been idle for Timing::size_watch_duration, or a step fails.
  Task<> RunWatch(Session& session, std::shared_ptr<File> file);
  // Replaces `receipt` by that for `size_count`.
  Task<Status> StoreReceipt(Session& session, InodeId id, uint32_t size_count,
                            std::vector<KeyReference>& receipt);

  KeyHolder& keys_;
  const SizeHandler handler_;
  size_t watch_count_ = 0;
};

// The writer's side, for one recall of the size key of `file`.
class ReceiptWaiter {
 public:
  // `size_count` is the Inode::size_change_count that the holders need.
  ReceiptWaiter(Session& session, File& file, uint32_t size_count)
      : session_(session), file_(file), size_count_(size_count) {}

  // Starts to read the key lists of the watchers that the previous recall has awaited, if any.
  void StartPolling();
  // Like RecallHolders, but accepts a receipt for `size_count` or a later one in place of an
  // answer.
  Task<Status> RecallUnlessReceived(std::vector<PeerHolder> holders);

 private:
  struct Polls;

  static Task<> RunPolls(Session& session, Key key, std::weak_ptr<Polls> weak_polls);
  static Task<> RunPoll(Session& session, Key key, SlotRange slots,
                        std::weak_ptr<Polls> weak_polls);
  Task<Status> WaitForReceipts(std::vector<PeerHolder> watchers);

  Session& session_;
  File& file_;
  const uint32_t size_count_;
  std::shared_ptr<Polls> polls_;
};

}  // namespace diskbound
