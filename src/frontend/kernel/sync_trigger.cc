#include "frontend/kernel/sync_trigger.h"

#include <unistd.h>

#include <array>

#include "frontend/linux/sync_trigger_file.h"

namespace diskbound {
namespace {

bool DirtyTriggerPage(int loop_descriptor) {
  const std::array<char, kSyncTriggerFileSize> zeros{};
  return pwrite(loop_descriptor, zeros.data(), zeros.size(), 0) > 0;
}

}  // namespace

Status SyncTrigger::Start(int socket_descriptor, int loop_descriptor) {
  socket_.assign(socket_descriptor);
  loop_descriptor_ = loop_descriptor;
  if (!DirtyTriggerPage(loop_descriptor)) {
    return MakeSystemError("write", "the loop device");
  }
  WaitForWrite();
  return {};
}

Task<> SyncTrigger::Stop() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (socket_.is_open()) {
    socket_.close();
    // The kernel would log an I/O error for a page that outlives this process.
    co_await workers_.RunFunction([descriptor = loop_descriptor_] { return fsync(descriptor); });
  }
}

void SyncTrigger::WaitForWrite() {
  socket_.async_read_some(asio::buffer(message_), [this](asio::error_code error, size_t /*size*/) {
    if (!error) {
      loop_.Spawn(ServeWrite());
    }
  });
}

Task<> SyncTrigger::ServeWrite() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (!socket_.is_open()) {
    co_return;
  }
  const auto dirty_page = [descriptor = loop_descriptor_] { return DirtyTriggerPage(descriptor); };
  const bool is_dirty = (co_await workers_.RunFunction(dirty_page)).value_or(false);
  const Status status = co_await sync_mount_();
  const uint8_t code = status && is_dirty ? 0 : EIO;
  std::ignore = write(socket_.native_handle(), &code, 1);
  WaitForWrite();
}

}  // namespace diskbound
