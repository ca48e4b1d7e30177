#include "node/transaction/record_reader.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class ChecksumMismatchTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    id_ = WriteDurably(second_, "file", "old");
    ASSERT_OK(Run(second_.SetExtendedAttribute(root_, id_, "user.name", "old", 0)));
    Volume volume(process_, second_device_, second_.GetSuperblock());
    RecordReader reader(volume);
    inode_ = Run(reader.ReadValue<Inode>(id_.GetAddress())).value();
  }

  // Runs `read` on `first_`, and delays its read of `block` until `change` has freed that block
  // and it has been overwritten.
  template <typename T>
  T ReadDuringReuse(Task<T> read, BlockNumber block, Task<Status> change) {
    size_t delayed_count = 0;
    InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.sector == GetFirstSector(block);
      delayed_count += plan.is_held ? 1 : 0;
    });
    const auto reuse_block = [&]() -> Task<Status> {
      co_await process_.Sleep(100ms);
      const Status status = co_await std::move(change);
      lun_.GetStore().Write(GetFirstSector(block), Bytes(kBlockSize, 0xff));
      InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
      lun_.Heal();
      co_return status;
    };
    auto [result, status] = Run(WhenBoth(std::move(read), reuse_block()));
    EXPECT_TRUE(status);
    EXPECT_EQ(delayed_count, 1);
    return result;
  }

  InodeId id_;
  Inode inode_;
};

TEST_P(ChecksumMismatchTest, ReusedAttachmentBlockIsNoDamage) {
  const std::string name = "user.name";
  EXPECT_EQ(ReadDuringReuse(first_.GetExtendedAttribute(root_, id_, name),
                            inode_.extended_attributes.block,
                            second_.SetExtendedAttribute(root_, id_, name, "new", 0))
                .value_or("error"),
            "new");
}

TEST_P(ChecksumMismatchTest, ReusedDataBlockIsNoDamage) {
  const FileHandle reader = Run(first_.Open(root_, id_, O_RDONLY)).value();
  const FileHandle writer = Run(second_.Open(root_, id_, O_WRONLY | O_SYNC)).value();
  const Bytes expected = {'n', 'e', 'w'};
  Bytes contents(expected.size());
  ASSERT_OK(ReadDuringReuse(first_.Read(reader, 0, contents), inode_.extents.at(0).block,
                            second_.Write(root_, writer, 0, expected)));
  EXPECT_EQ(contents, expected);
}

INSTANTIATE_TEST_SUITE_P(Fencing, ChecksumMismatchTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
