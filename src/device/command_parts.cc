#include "device/command_parts.h"

#include <algorithm>

namespace diskbound {
namespace {

IoStatus CombineStatuses(const std::vector<IoStatus>& statuses) {
  const auto count = [&](IoStatus status) { return std::ranges::count(statuses, status); };
  if (count(statuses.front()) == std::ssize(statuses)) {
    return statuses.front();
  }
  // kReservationConflict would promise that no part took effect.
  if (count(IoStatus::kUnknown) > 0 || count(IoStatus::kReservationConflict) > 0) {
    return IoStatus::kUnknown;
  }
  return count(IoStatus::kFailed) > 0 ? IoStatus::kFailed : IoStatus::kNoSpace;
}

}  // namespace

Task<IoStatus> ExecuteInParts(Command command, size_t part_size,
                              absl::FunctionRef<Task<IoStatus>(Command)> execute) {
  CHECK(command.kind != Command::Kind::kCompareAndWrite && command.GetSize() > 0);
  CHECK(part_size > 0 && part_size % kSectorSize == 0);
  std::vector<Task<IoStatus>> parts;
  for (size_t offset = 0; offset < command.GetSize(); offset += part_size) {
    const size_t size = std::min(part_size, command.GetSize() - offset);
    Command part = command;
    part.sector += offset / kSectorSize;
    if (command.kind == Command::Kind::kRead) {
      part.destination = command.destination.subspan(offset, size);
    } else {
      part.source = command.source.subspan(offset, size);
    }
    parts.push_back(execute(part));
  }
  co_return CombineStatuses(co_await WhenAll(std::move(parts)));
}

Task<Result<std::vector<SectorNumber>>> ReadWithBisection(SectorNumber first_sector,
                                                          std::span<uint8_t> destination,
                                                          BisectionOrder order, ReadFunction read) {
  CHECK(!destination.empty() && destination.size() % kSectorSize == 0);
  const Status status = co_await read(first_sector, destination);
  if (!HasErrorKind(status, ErrorKind::kMediumError)) {
    co_return status.map([] { return std::vector<SectorNumber>(); });
  }
  if (destination.size() == kSectorSize) {
    std::ranges::fill(destination, 0);
    co_return std::vector<SectorNumber>(1, first_sector);
  }
  const size_t lower_count = destination.size() / kSectorSize / 2;
  auto read_lower =
      ReadWithBisection(first_sector, destination.first(lower_count * kSectorSize), order, read);
  auto read_upper = ReadWithBisection(first_sector + lower_count,
                                      destination.subspan(lower_count * kSectorSize), order, read);
  Result<std::vector<SectorNumber>> lower;
  Result<std::vector<SectorNumber>> upper;
  if (order == BisectionOrder::kConcurrent) {
    std::tie(lower, upper) = co_await WhenBoth(std::move(read_lower), std::move(read_upper));
  } else {
    CO_ASSIGN_OR_RETURN(lower, co_await read_lower);
    upper = co_await read_upper;
  }
  if (!lower || !upper) {
    co_return lower ? upper : lower;
  }
  lower->insert(lower->end(), upper->begin(), upper->end());
  co_return lower;
}

}  // namespace diskbound
