#include "node/diagnosis/event_writer.h"

namespace diskbound {
namespace {

// The event records of the session's slot, as one read has found them.
class EventRecords {
 public:
  explicit EventRecords(Session& session)
      : session_(session), images_(session.GetVolume().GetSuperblock().event_record_count) {}

  Task<Status> Read() {
    CO_ASSIGN_OR_RETURN(unreadable_indexes_,
                        co_await session_.GetVolume().ReadSectors(GetAddress(0).sector, images_));
    // Any image counts as replaceable, so it must date from when the slot was this node's.
    co_return co_await session_.ConfirmJournal();
  }

  [[nodiscard]] uint32_t GetCount() const { return images_.size(); }

  // Returns an empty list if the sector holds none.
  [[nodiscard]] EventList DecodeList(uint32_t index) const {
    const std::optional<RecordImage> image = DecodeRecord(
        images_[index], session_.GetVolume().GetSuperblock().volume_key, GetAddress(index).sector);
    return (image ? DecodeBody<EventList>(image->body) : std::nullopt).value_or(EventList());
  }

  // Returns false if the sector is damaged.
  template <typename Body>
  Task<Result<bool>> Replace(uint32_t index, Body value) {
    if (std::ranges::count(unreadable_indexes_, index) > 0) {
      co_return false;
    }
    StoredRecord<Body> record = {.image = images_[index]};
    const Result<bool> is_swapped = co_await session_.GetChannel().Replace(
        GetAddress(index), record, std::move(value), Priority::kMetadata, LateSwap::kTolerated);
    if (IsDamage(is_swapped)) {
      co_return false;
    }
    CO_RETURN_IF_ERROR(is_swapped);
    if (!*is_swapped) {
      co_return MakeError(ErrorKind::kConflict);
    }
    images_[index] = record.image;
    co_return true;
  }

 private:
  [[nodiscard]] RecordAddress GetAddress(uint32_t index) const {
    return GetEventRecordAddress(session_.GetVolume().GetSuperblock(),
                                 session_.GetMembership().GetSlotIndex(), index);
  }

  Session& session_;
  std::vector<Sector> images_;
  std::vector<size_t> unreadable_indexes_;
};

// Appends as many of `events` as fit to `list`, and returns their number.
size_t FillList(EventList& list, const std::deque<NodeEvent>& events) {
  size_t count = 0;
  for (; count < events.size(); ++count) {
    list.events.push_back(events[count]);
    if (EncodeBody(list).size() > kRecordCapacity) {
      list.events.pop_back();
      break;
    }
  }
  return count;
}

Task<Status> AppendToRing(EventRecords& records, const std::string& node_name,
                          std::deque<NodeEvent>& events) {
  uint32_t index = 1;
  for (uint32_t other = 2; other < records.GetCount(); ++other) {
    if (records.DecodeList(other).GetEndNumber() > records.DecodeList(index).GetEndNumber()) {
      index = other;
    }
  }
  EventList list = records.DecodeList(index);
  uint64_t end_number = list.GetEndNumber();
  for (uint32_t step = 1; step < records.GetCount() && !events.empty(); ++step) {
    if (const size_t count = list.node_name == node_name ? FillList(list, events) : 0; count > 0) {
      CO_ASSIGN_OR_RETURN(const bool is_stored, co_await records.Replace(index, list));
      // A refused write may have landed, so its numbers are not reused.
      end_number = list.GetEndNumber();
      events.erase(events.begin(), events.begin() + (is_stored ? count : 0));
    }
    index = index % (records.GetCount() - 1) + 1;
    list = {.first_number = end_number, .node_name = node_name};
  }
  co_return Status();
}

}  // namespace

Task<Status> WriteEvents(Session& session, const std::string& node_name, NodeReport report,
                         std::deque<NodeEvent>& events) {
  // The report and a ring of two records.
  if (session.GetVolume().GetSuperblock().event_record_count < 3) {
    events.clear();
    co_return Status();
  }
  EventRecords records(session);
  CO_RETURN_IF_ERROR(co_await records.Read());
  CO_RETURN_IF_ERROR(co_await AppendToRing(records, node_name, events));
  report.incarnation = session.GetIncarnation();
  CO_RETURN_IF_ERROR(co_await records.Replace(0, std::move(report)));
  co_return Status();
}

}  // namespace diskbound
