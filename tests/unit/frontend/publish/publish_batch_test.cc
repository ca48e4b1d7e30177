#include "frontend/publish/publish_batch.h"

#include <gmock/gmock.h>

#include <cstring>

#include "base/publish_protocol.h"

namespace diskbound {
namespace {

struct OneFileBatch {
  publish_protocol::BatchHeader header = {.size = 32, .file_count = 1};
  publish_protocol::FileHeader file = {.path_size = 3, .data_size = 5, .mode = 0644, .flags = 1};
  std::array<char, 8> contents = {'x', '/', 'y', 'b', 'y', 't', 'e', 's'};
};

Bytes EncodeBatch(const OneFileBatch& batch) {
  Bytes bytes(sizeof(batch));
  std::memcpy(bytes.data(), &batch, sizeof(batch));
  return bytes;
}

TEST(PublishBatchTest, DecodesAValidBatchAndNoPrefixOfIt) {
  const Bytes bytes = EncodeBatch({});
  const NewFile file = ParseBatch(bytes).value().at(0);
  EXPECT_EQ(file.path, "x/y");
  EXPECT_EQ(std::string(file.data.begin(), file.data.end()), "bytes");
  EXPECT_EQ(file.mode, 0644);
  EXPECT_TRUE(file.replaces);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(HasErrorCode(ParseBatch(std::span(bytes).first(size)), EINVAL)) << size;
  }
}

TEST(PublishBatchTest, RefusesEachInvalidField) {
  const std::vector<std::pair<OneFileBatch, int>> cases = {
      {{.header = {31, 1}}, EINVAL},         {{.header = {32, 0}}, EINVAL},
      {{.header = {32, 2}}, EINVAL},         {{.header = {UINT32_MAX, 1}}, E2BIG},
      {{.header = {32, UINT32_MAX}}, E2BIG}, {{.file = {UINT32_MAX, 9}}, EINVAL},
      {{.file = {3, UINT32_MAX}}, EINVAL},   {{.file = {3, 4}}, EINVAL},
      {{.file = {3, 5, S_IFDIR}}, EINVAL},   {{.file = {3, 5, 0644, 2}}, EINVAL}};
  for (size_t index = 0; index < cases.size(); ++index) {
    const auto& [batch, expected_code] = cases[index];
    EXPECT_TRUE(HasErrorCode(ParseBatch(EncodeBatch(batch)), expected_code)) << index;
  }
}

}  // namespace
}  // namespace diskbound
