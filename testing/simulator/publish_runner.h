// Runs operations of the type kPublish.
#pragma once

#include "base/synchronization.h"
#include "node/api/filesystem.h"
#include "testing/simulator/history.h"

namespace diskbound {

// Operations of one caller in one directory that share a call of Filesystem::Publish. The last one
// to start makes that call.
struct SharedPublishCall {
  SharedPublishCall(Runtime& runtime, size_t count) : operation_count(count), finished(runtime) {}

  const size_t operation_count;
  std::vector<NewFile> files;
  std::vector<Result<Attributes>> outcomes;
  Event finished;
};

Task<Result<Attributes>> RunPublication(Filesystem& filesystem, const Credentials& caller,
                                        const Operation& operation);

}  // namespace diskbound
