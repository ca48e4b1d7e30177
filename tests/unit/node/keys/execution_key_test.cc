// The executions that do not prevent a peer's change (bug 227).
#include <gtest/gtest-spi.h>

#include "support/key_fixture.h"

namespace diskbound {
namespace {

class ExecutionKeyTest : public KeyFixture {
 protected:
  // Returns a new executable file whose keys are in the row of `file_`.
  InodeId CreateProgram() {
    for (;;) {
      const InodeId id = WriteDurably(second_, std::to_string(++file_count_), "code");
      if (Key{id}.GetRow() == Key{file_}.GetRow()) {
        CHECK(Run(second_.SetAttributes(root_, id, {.mode = 0755})));
        return id;
      }
    }
  }
  FileHandle OpenForExecution(InodeId id) {
    return Run(first_.Open(root_, id, O_RDONLY, /*is_execution=*/true)).value();
  }
  int TruncateOnPeer(InodeId id) {
    return RunForErrno(second_.SetAttributes(root_, id, {.size = 1}));
  }

  size_t file_count_ = 0;
};

TEST_P(ExecutionKeyTest, OpenBugProgramIsUnprotectedBeforeItsFirstPageRead) {
  const InodeId id = CreateProgram();
  OpenForExecution(id);
  const int error = TruncateOnPeer(id);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ETXTBSY), "error");
  EXPECT_EQ(error, 0);
}

TEST_P(ExecutionKeyTest, OpenBugProgramBeyondTheExactFingerprintsIsUnprotected) {
  std::vector<InodeId> ids(KeyList::kMaxExactCount + 1);
  std::ranges::generate(ids, [this] { return CreateProgram(); });
  for (const InodeId id : ids) {
    ASSERT_OK(Run(first_.PreparePageRead(OpenForExecution(id), false)));
  }
  const size_t protected_count =
      std::ranges::count_if(ids, [this](InodeId id) { return TruncateOnPeer(id) == ETXTBSY; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(protected_count, ids.size()), "protected_count");
  EXPECT_EQ(protected_count, KeyList::kMaxExactCount);
}

INSTANTIATE_TEST_SUITE_P(Fencing, ExecutionKeyTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
