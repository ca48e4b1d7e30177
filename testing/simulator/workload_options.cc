#include "testing/simulator/workload_options.h"

#include <array>

namespace diskbound {
namespace {

using enum OperationType;

using WeightedType = std::pair<OperationType, size_t>;
constexpr auto kBaseWeights = std::to_array<WeightedType>(
    {{kLookup, 3},   {kList, 2},    {kGetAttributes, 2}, {kChangeOwner, 1},
     {kCreate, 5},   {kPublish, 3}, {kMakeDirectory, 2}, {kMakeSymlink, 1},
     {kReadLink, 1}, {kLink, 1},    {kUnlink, 3},        {kRemoveDirectory, 2},
     {kRename, 4},   {kOpen, 3},    {kRead, 4},          {kWrite, 10},
     {kTruncate, 1}, {kSync, 2},    {kFlush, 1},         {kAllocate, 1}});
// A run uses each of these groups wholly or not at all.
constexpr auto kPermissionWeights =
    std::to_array<WeightedType>({{kChangeMode, 5}, {kCheckAccess, 1}});
constexpr auto kExtendedAttributeWeights =
    std::to_array<WeightedType>({{kGetExtendedAttribute, 2},
                                 {kListExtendedAttributes, 1},
                                 {kSetExtendedAttribute, 4},
                                 {kRemoveExtendedAttribute, 1}});
constexpr auto kLockWeights =
    std::to_array<WeightedType>({{kOpen, 3}, {kSetLock, 8}, {kTestLock, 2}});

std::vector<OperationType> GenerateWeightedTypes(Random& random, bool has_users) {
  std::vector<OperationType> types;
  const bool is_data_heavy = random.GenerateBool(0.3);
  for (const auto& [type, weight] : kBaseWeights) {
    size_t factor =
        type == kCreate ? random.ChooseValue({1, 1, 3}) : random.ChooseValue({0, 1, 1, 1, 4});
    factor = is_data_heavy && type >= kOpen ? (factor + 1) * 8 : factor;
    types.insert(types.end(), weight * factor, type);
  }
  const auto add_group = [&](std::span<const WeightedType> group, size_t factor) {
    for (const auto& [type, weight] : group) {
      types.insert(types.end(), weight * factor, type);
    }
  };
  add_group(kPermissionWeights, has_users ? random.ChooseValue({1, 4}) : 0);
  add_group(kExtendedAttributeWeights, random.ChooseValue({0, 0, 0, 1, 6}));
  add_group(kLockWeights, random.ChooseValue({0, 0, 0, 2, 12}));
  return types;
}

std::vector<std::string> GenerateNames(Random& random) {
  std::vector<std::string> names;
  const size_t max_name_size = random.ChooseValue<size_t>({8, 100, kMaxNameSize, kMaxNameSize});
  for (size_t count = random.GenerateLogarithmic(2, 100); count > 0; --count) {
    std::string& name = names.emplace_back(fmt::format("n{}", count));
    name.resize(random.GenerateBetween(name.size(), max_name_size), '_');
    // About half of the names are temporary names of others, and a few of each other.
    if (names.size() > 1 && random.GenerateBool(0.5)) {
      const std::string& stem = names[random.GenerateBelow(names.size() - 1)];
      std::string temporary = stem + random.ChooseValue({".tmp", ".part"});
      if (temporary.size() <= kMaxNameSize && std::ranges::count(names, temporary) == 0) {
        name = std::move(temporary);
      }
    }
  }
  return names;
}

}  // namespace

WorkloadOptions GenerateWorkloadOptions(Random& random, size_t node_count) {
  WorkloadOptions options;
  options.clients_per_node = random.GenerateLogarithmic(1, node_count > 8 ? 2 : 8);
  options.max_directory_count = random.GenerateLogarithmic(1, 8);
  options.file_span = random.ChooseValue({2, 8, 8, 32, 64, 128}) * kBlockSize;
  options.max_write_size =
      std::min<uint64_t>(options.file_span, random.ChooseValue({100, 5000, 20000, 200000}));
  options.publish_probability = random.ChooseValue({0.0, 0.02, 0.2, 0.2, 0.6});
  options.close_probability = random.ChooseValue({0.01, 0.05, 0.2});
  options.synchronous_probability = random.ChooseValue({0.0, 0.1, 0.7});
  options.retry_probability = random.ChooseValue({0.0, 0.7});
  // More than a slot can list, or also more than the smallest open lists and orphan queues hold.
  options.open_file_count = random.GenerateBool(0.06) ? random.ChooseValue({36, 36, 250}) : 0;
  options.fills_lock_list = random.GenerateBool(0.02);
  options.churns_files = random.GenerateBool(0.1);
  options.path_probability = random.ChooseValue({0.0, 0.0, 0.0, 0.1, 0.7});
  options.user_probability = random.ChooseValue({0.0, 0.0, 0.3, 0.9});
  options.weighted_types = GenerateWeightedTypes(random, options.user_probability > 0);
  options.names = GenerateNames(random);
  options.repeats_locks = random.GenerateBool(0.2);
  options.scan_probability =
      Random(Random(random).Generate()).ChooseValue({0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.1, 0.6});
  return options;
}

}  // namespace diskbound
