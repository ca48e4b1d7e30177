#include "device/scsi/protocol.h"

#include <gmock/gmock.h>

#include "device/scsi/lun_identity.h"
#include "support/mock_scsi_target.h"

namespace diskbound::scsi {
namespace {

using testing::ElementsAre;

TEST(ScsiProtocolTest, EncodesCompareAndWriteWithTheExpectedImageFirst) {
  const Sector expected{1};
  const Sector desired{2};
  const Request request = EncodeCommand({.kind = Command::Kind::kCompareAndWrite,
                                         .sector = SectorNumber(0x0102030405),
                                         .source = desired,
                                         .expected = expected},
                                        /*force_unit_access=*/true);
  EXPECT_THAT(request.cdb, ElementsAre(0x89, 0x08, 0, 0, 0, 1, 2, 3, 4, 5, 0, 0, 0, 1, 0, 0));
  ASSERT_EQ(request.data_out->size(), 1024);
  EXPECT_EQ((*request.data_out)[0], 1);
  EXPECT_EQ((*request.data_out)[512], 2);
}

TEST(ScsiProtocolTest, ClassifiesResponses) {
  const std::vector<std::pair<Response, Outcome>> cases = {
      {{}, Outcome::kGood},
      {MakeSense(0x1, 0x17, 0x01), Outcome::kGood},
      {MakeSense(0xE, 0x1D, 0x00), Outcome::kMiscompare},
      {{.status = 0x02, .sense = {0x72, 0xE, 0x1D, 0x00}}, Outcome::kMiscompare},
      {{.status = 0x02, .sense = {0xF0, 0, 0xE}}, Outcome::kMiscompare},
      {{.status = 0x18}, Outcome::kReservationConflict},
      {{.host_status = 0x07, .status = 0x18}, Outcome::kReservationConflict},
      {MakeSense(0x3, 0x11, 0x00), Outcome::kRejected},
      {MakeSense(0x5, 0x21, 0x00), Outcome::kRejected},
      {MakeSense(0x7, 0x27, 0x07), Outcome::kRejected},
      {{.system_error = EPERM}, Outcome::kRejected},
      {MakeSense(0x6, 0x29, 0x00), Outcome::kRetry},
      {{.status = 0x08}, Outcome::kRetry},
      {{.status = 0x28}, Outcome::kRetry},
      {MakeSense(0x2, 0x04, 0x0B), Outcome::kNotReady},
      {MakeSense(0x5, 0x25, 0x00), Outcome::kPathUnavailable},
      {{.system_error = ENODEV}, Outcome::kPathUnavailable},
      {MakeSense(0x2, 0x08, 0x00), Outcome::kAborted},
      {MakeSense(0xB, 0x47, 0x00), Outcome::kAborted},
      {{.status = 0x40}, Outcome::kAborted},
      {{.status = 0x02}, Outcome::kAborted},
      {{.status = 0x02, .sense = {0x71, 0, 0x6}}, Outcome::kAborted},
      {{.host_status = 0x03}, Outcome::kNoAnswer},
      {{.host_status = 0x01}, Outcome::kNoAnswer},
      {{.driver_status = 0x06}, Outcome::kNoAnswer},
      {{.driver_status = 0x08, .status = 0x02, .sense = {0x70, 0, 0xE}}, Outcome::kMiscompare},
      {{.system_error = EINTR}, Outcome::kNoAnswer},
  };
  for (const auto& [response, expected_outcome] : cases) {
    const Reply reply = ClassifyResponse(response);
    EXPECT_EQ(reply.outcome, expected_outcome) << reply.description;
  }
}

TEST(ScsiProtocolTest, IdentifiesLunByItsPermanentDesignators) {
  // A logical unit group, then an NAA designator.
  std::vector<uint8_t> page = {0, 0x83, 0, 10, 1, 0x06, 0, 1, 0x11, 1, 0x03, 0, 1, 0x22};
  EXPECT_EQ(ParseLunIdentity(page).ToString(), "22");
  page[10] = 0x01;  // T10 vendor identification
  EXPECT_EQ(ParseLunIdentity(page).ToString(), "11,22");
}

TEST(ScsiProtocolTest, SameLunHasAllDesignatorsOfTheOther) {
  const auto make_identity = [](const std::set<std::string>& designators) {
    return LunIdentity{designators, designators};
  };
  EXPECT_TRUE(make_identity({"a"}).IsSameLun(make_identity({"a", "b"})));
  EXPECT_TRUE(make_identity({"a", "b"}).IsSameLun(make_identity({"a"})));
  EXPECT_FALSE(make_identity({"a", "b"}).IsSameLun(make_identity({"a", "c"})));
  EXPECT_FALSE(make_identity({"a"}).IsSameLun({}));
  const LunIdentity with_vendor = {{"vendor", "a"}, {"a"}};
  EXPECT_TRUE(with_vendor.IsSameLun({{"vendor"}, {}}));
  EXPECT_FALSE(with_vendor.IsSameLun({{"vendor", "b"}, {"b"}}));
}

TEST(ScsiProtocolTest, RecognizesErrorsOfSectors) {
  for (const Response& response :
       {MakeSense(0x3, 0x11, 0), MakeSense(0x3, 0x0C, 0x02), MakeSense(0x3, 0x80, 0),
        MakeSense(0x4, 0x32, 0), MakeSense(0x5, 0x21, 0)}) {
    const Reply reply = ClassifyResponse(response);
    EXPECT_TRUE(IsSectorError(reply)) << reply.description;
  }
}

TEST(ScsiProtocolTest, DeferredErrorNamesItsSector) {
  const std::vector<std::pair<std::vector<uint8_t>, std::string>> cases = {
      {{0xF1, 0, 0x3, 0, 0, 1, 2, 10, 0, 0, 0, 0, 0x0C, 0}, "sector 258"},
      {{0x71, 0, 0x3, 0, 0, 1, 2, 10, 0, 0, 0, 0, 0x0C, 0}, "a sector that it does not name"},
      // A field replaceable unit descriptor precedes the information descriptor.
      {{0x73, 0x3, 0x0C, 0, 0, 0, 0, 16, 3, 2, 0, 1, 0, 10, 0x80, 0, 0, 0, 0, 1, 0, 0, 0, 0},
       "sector 4294967296"},
      {{0x73, 0x3, 0x0C, 0, 0, 0, 0, 12, 0, 10, 0x80}, "a sector that it does not name"}};
  for (const auto& [sense, expected_location] : cases) {
    const Reply reply = ClassifyResponse({.status = 0x02, .sense = sense});
    EXPECT_TRUE(reply.is_deferred_error);
    EXPECT_EQ(reply.description, "deferred MEDIUM ERROR, ASC/ASCQ 0C/00 at " + expected_location);
  }
  EXPECT_FALSE(ClassifyResponse({.status = 0x02, .sense = {0x71, 0, 0x1}}).is_deferred_error);
}

TEST(ScsiProtocolTest, ParsesATruncatedIdentificationPage) {
  const std::vector<uint8_t> page = {0, 0x83, 0xFF, 0xFF, 1, 0x03, 0, 200, 0xAB, 0xCD};
  EXPECT_EQ(ParseLunIdentity(page).ToString(), "abcd");
  EXPECT_EQ(ParseLunIdentity({}).ToString(), "");
}

}  // namespace
}  // namespace diskbound::scsi
