#include <gtest/gtest.h>

#include "format/journal_archive.h"
#include "format/slot_area.h"
#include "format/space_records.h"

namespace diskbound {
namespace {

template <typename Body>
class TrailingFieldsTest : public testing::Test {};

using ExtensibleBodies =
    testing::Types<VolumeRecord, Slot, SlotBackup, Region, Inode, DirectoryState, JournalArchive>;
TYPED_TEST_SUITE(TrailingFieldsTest, ExtensibleBodies, );

TYPED_TEST(TrailingFieldsTest, RewriteKeepsUnknownFields) {
  Bytes body = EncodeBody(TypeParam());
  body.insert(body.end(), {0, 0, 0, 0, 7, 0, 9});
  EXPECT_EQ(EncodeBody(DecodeBody<TypeParam>(body).value()), body);
}

TEST(TrailingFieldsOffsetTest, UnknownFieldsKeepTheirOffsetWhenKnownOnesBecomeZero) {
  Slot slot = DecodeBody<Slot>(
                  EncodeBody(Slot{.is_drained = true, .node_version = 1, .unknown_fields = {5}}))
                  .value();
  EXPECT_EQ(slot.node_version, 1);
  slot.is_drained = false;
  slot.node_version = 0;
  EXPECT_EQ(DecodeBody<Slot>(EncodeBody(slot)).value().unknown_fields, Bytes{5});
}

}  // namespace
}  // namespace diskbound
