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

bool StatePrefetcher::Prefetch::ShouldAdvance(const Volume& volume,
                                              const DirectoryState& state) const {
  return is_eager || AreTimesDue(state, volume.GetRuntime().GetWallTime());
}

void StatePrefetcher::StartPrefetch(TransactionRunner& runner, InodeId directory) {
  // A thread without pauses starts a change every three to six round trips.
  constexpr int kMinIdleRoundTrips = 8;
  // Newer cached times mean a directory in frequent use. There, each intent on the times would make
  // many changes of peers read one more journal.
  constexpr Duration kMinEagerAge = std::chrono::seconds(2);
  Runtime& runtime = runner.GetRuntime();
  const Duration idle_time = runtime.Now() - std::exchange(last_change_time_, runtime.Now());
  const int64_t wall_time = runtime.GetWallTime();
  const std::optional<DirectoryState> state = FindCachedState(runner.GetReader(), directory);
  if (runner.GetVolume().IsCongested() || (state && !AreTimesDue(*state, wall_time))) {
    return;
  }
  const bool is_eager = idle_time >= runner.GetVolume().GetLatency() * kMinIdleRoundTrips &&
                        (!state || state->change_time <= wall_time - kMinEagerAge.count());
  const PrefetchPointer& prefetch =
      prefetches_.Insert(directory, std::make_shared<Prefetch>(runtime, is_eager));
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
