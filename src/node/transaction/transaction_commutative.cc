// The part of Transaction that repeats one commutative change instead of the whole attempt.
#include "base/coverage.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

void Transaction::WriteCommutative(RecordAddress address, Bytes body, RebaseFunction rebase) {
  Entry& entry = entries_.at(address);
  const bool is_first_change = !entry.changed;
  WriteBody(address, std::move(body));
  if (is_first_change) {
    entry.rebase = std::move(rebase);
  }
}

bool Transaction::MayRebase(const Entry& entry) const {
  // The rollback of a smaller transaction costs less than the delay.
  constexpr size_t kMinRebasedEntryCount = 8;
  return entry.rebase && entries_.size() >= kMinRebasedEntryCount;
}

Task<Status> Transaction::PlaceCommutativeIntent(Entry& entry, uint64_t sequence) {
  // The other intents are on the device meanwhile, so this limit also ends a cycle of waits.
  constexpr int kMaxRereadCount = 10;
  const RecordAddress address = entry.original->address;
  // An intent that miscompared may have been on the device, and its image must not repeat.
  std::vector<Bytes> previous_bodies = {entry.original->body};
  Status status = co_await PlaceIntent(entry, sequence);
  for (int count = 0; HasErrorKind(status, ErrorKind::kConflict) && count < kMaxRereadCount;
       ++count) {
    const Result<RecordVersionPointer> current = co_await runner_.GetReader().Read(address);
    if (current && (*current)->is_pending) {
      continue;
    }
    std::optional<Bytes> body = current ? entry.rebase(**current) : std::nullopt;
    if (!body || std::ranges::count(previous_bodies, (*current)->body) > 0) {
      break;
    }
    CountBranch("transaction.intent_rebased");
    previous_bodies.push_back((*current)->body);
    entry.original = *current;
    entry.changed->SetBody(std::move(*body));
    status = co_await PlaceIntent(entry, sequence);
  }
  co_return status;
}

}  // namespace diskbound
