// Two simulated nodes, with helpers for quotas.
#pragma once

#include "support/project_fixture.h"

namespace diskbound {

class QuotaFixture : public ProjectFixture {
 protected:
  static std::string MakeData(size_t block_count) {
    return std::string(block_count * kBlockSize, 'x');
  }

  void SetQuota(const std::string& project, uint64_t block_count, uint64_t file_count) {
    CHECK(Run(Projects(second_).SetQuota(root_, GetId(project),
                                         {true, true, block_count * kBlockSize, file_count})));
  }
  project_protocol::ProjectInfo ReadProject(const std::string& path) {
    const InodeId id = LookUpPath(second_, path).value().id;
    return Run(Projects(second_).ListProjects(root_, id, {.includes_usage = true}))
        .value()
        .projects.at(0);
  }
  // Returns the blocks and the files that `second_` reports.
  std::pair<int, int> ReadCurrentUsage(const std::string& path) {
    const project_protocol::ProjectInfo project = ReadProject(path);
    return {project.used_bytes / kBlockSize, project.used_files};
  }
  // Likewise, once no recount is pending.
  std::pair<int, int> ReadUsage(const std::string& path) {
    for (int count = 0; count < 10; ++count, world_.RunFor(kLeasePeriod)) {
      if (ReadProject(path).usage_state == project_protocol::UsageState::kCounted) {
        return ReadCurrentUsage(path);
      }
    }
    return {-1, -1};
  }
  void ExpectExactCounters() { EXPECT_THAT(CheckVolume().usage_differences, testing::IsEmpty()); }
};

}  // namespace diskbound
