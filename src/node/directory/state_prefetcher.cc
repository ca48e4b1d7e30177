#include "node/directory/state_prefetcher.h"

#include "node/directory/directory_state.h"

namespace diskbound {
namespace {

Task<> RunPrefetch(RecordReader& reader, InodeId directory,
                   StatePrefetcher::PrefetchPointer prefetch) {
  std::ignore = co_await reader.Read(directory.GetAddress(kDirectoryStateIndex));
  prefetch->finished.Set();
}

}  // namespace

void StatePrefetcher::StartPrefetch(TransactionRunner& runner, InodeId directory, bool is_eager) {
  const std::optional<DirectoryState> state = FindCachedState(runner.GetReader(), directory);
  if ((!getenv("NOCONG") && runner.GetVolume().IsCongested()) ||
      (state && !is_eager && !AreTimesDue(*state, runner.GetRuntime().GetWallTime()))) {
    return;
  }
  const PrefetchPointer& prefetch =
      prefetches_.Insert(directory, std::make_shared<Prefetch>(runner.GetRuntime(), is_eager));
  runner.GetTasks().Spawn(RunPrefetch(runner.GetReader(), directory, prefetch));
}

StatePrefetcher::PrefetchPointer StatePrefetcher::TakePrefetch(const Volume& volume,
                                                               InodeId directory) {
  // A lookup can descend several buckets, and read a peer's journal for each.
  constexpr int kMaxAgeRoundTrips = 16;
  const PrefetchPointer* const found = prefetches_.Find(directory);
  if (found == nullptr) {
    return nullptr;
  }
  const PrefetchPointer prefetch = *found;
  prefetches_.Erase(directory);
  const Duration age = volume.GetRuntime().Now() - prefetch->start_time;
  return age <= volume.GetLatency() * kMaxAgeRoundTrips ? prefetch : nullptr;
}

}  // namespace diskbound
