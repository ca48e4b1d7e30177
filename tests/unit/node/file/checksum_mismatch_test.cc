#include "node/transaction/record_reader.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class ChecksumMismatchTest : public NodePairTest {
 protected:
  // Replaces the contents and the extended attribute of the file with `text`.
  Task<Status> Replace(std::string text) {
    CO_RETURN_IF_ERROR(
        co_await second_.Write(root_, file_.handle, 0, Bytes(text.begin(), text.end())));
    CO_RETURN_IF_ERROR(co_await second_.Flush(file_.handle));
    co_return co_await second_.SetExtendedAttribute(root_, file_.attributes.id, name_, text, 0);
  }

  // Delays the reads that `first_` sends for the file's current blocks, until Replace has freed
  // them and they have been overwritten. Does so twice, so that a repeated read fails too.
  Task<Status> ReuseBlocks() {
    Volume volume(process_, second_device_, second_.GetSuperblock());
    RecordReader reader(volume);
    // The last iteration only releases the reads of the previous one.
    for (const std::string text : {"two", "new", ""}) {
      CO_ASSIGN_OR_RETURN(const Inode inode,
                          co_await reader.ReadValue<Inode>(file_.attributes.id.GetAddress()));
      for (const SectorNumber sector : std::exchange(delayed_sectors_, {})) {
        lun_.GetStore().Write(sector, Bytes(kBlockSize, 0xff));
      }
      lun_.Heal();
      if (!text.empty()) {
        delayed_sectors_ = {GetFirstSector(inode.extents.at(0).block),
                            GetFirstSector(inode.extended_attributes.block)};
        co_await process_.Sleep(200ms);
        CO_RETURN_IF_ERROR(co_await Replace(text));
      }
    }
    co_return Status();
  }

  void SetUp() override {
    NodePairTest::SetUp();
    file_ = OpenAndAppend(second_, "file", "");
    ASSERT_OK(Run(Replace("one")));
    InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = delayed_sectors_.contains(command.sector);
      delayed_count_ += plan.is_held ? 1 : 0;
    });
  }

  template <typename T>
  T ReadDuringReuse(Task<T> read) {
    const auto read_after_delay = [&]() -> Task<T> {
      co_await process_.Sleep(100ms);
      co_return co_await std::move(read);
    };
    auto [result, status] = Run(WhenBoth(read_after_delay(), ReuseBlocks()));
    EXPECT_TRUE(status);
    EXPECT_EQ(delayed_count_, 2);
    return result;
  }

  const std::string name_ = "user.name";
  OpenedFile file_;
  std::set<SectorNumber> delayed_sectors_;
  size_t delayed_count_ = 0;
};

TEST_P(ChecksumMismatchTest, ReusedAttachmentBlockIsNoDamage) {
  EXPECT_EQ(ReadDuringReuse(first_.GetExtendedAttribute(root_, file_.attributes.id, name_))
                .value_or("error"),
            "new");
}

TEST_P(ChecksumMismatchTest, ReusedDataBlockIsNoDamage) {
  const FileHandle handle = Run(first_.Open(root_, file_.attributes.id, O_RDONLY)).value();
  Bytes contents(3);
  ASSERT_OK(ReadDuringReuse(first_.Read(handle, 0, contents)));
  EXPECT_EQ(std::string(contents.begin(), contents.end()), "new");
}

INSTANTIATE_TEST_SUITE_P(Fencing, ChecksumMismatchTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
