// Running one coroutine per element of a range.
#pragma once

#include <algorithm>
#include <iterator>

#include "base/result.h"
#include "base/task.h"

namespace diskbound {

// Awaits `function(element)`, a Task<Status>, for each of `elements`, at most `limit` at a time.
// Starts nothing new after an error, and returns the first one once all calls have ended.
template <typename Range, typename Function>
Task<Status> ForEachConcurrently(Range& elements, size_t limit, Function function) {
  Status result;
  auto next = std::begin(elements);
  const auto run_worker = [&]() -> Task<> {
    while (result && next != std::end(elements)) {
      Status status = co_await function(*next++);
      if (result && !status) {
        result = std::move(status);
      }
    }
  };
  std::vector<Task<>> workers;
  for (size_t count = std::min<size_t>(limit, std::size(elements)); count > 0; --count) {
    workers.push_back(run_worker());
  }
  co_await WhenAll(std::move(workers));
  co_return result;
}

}  // namespace diskbound
