// Each execution prevents a peer's change (bug 227).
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

TEST_P(ExecutionKeyTest, ProgramIsProtectedBeforeItsFirstPageRead) {
  const InodeId id = CreateProgram();
  OpenForExecution(id);
  EXPECT_EQ(TruncateOnPeer(id), ETXTBSY);
}

TEST_P(ExecutionKeyTest, ProgramBeyondTheExactFingerprintsIsRefused) {
  std::vector<InodeId> ids(KeyList::kMaxExactCount);
  std::ranges::generate(ids, [this] { return CreateProgram(); });
  std::vector<FileHandle> handles(ids.size());
  std::ranges::transform(ids, handles.begin(), [this](InodeId id) { return OpenForExecution(id); });
  const InodeId last_id = CreateProgram();
  EXPECT_EQ(RunForErrno(first_.Open(root_, last_id, O_RDONLY, /*is_execution=*/true)), ENFILE);
  OpenForExecution(ids.back());
  for (const InodeId id : ids) {
    EXPECT_EQ(TruncateOnPeer(id), ETXTBSY);
  }
  first_.Release(handles.front());
  OpenForExecution(last_id);
  EXPECT_EQ(TruncateOnPeer(last_id), ETXTBSY);
}

INSTANTIATE_TEST_SUITE_P(Fencing, ExecutionKeyTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
