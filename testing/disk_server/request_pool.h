// Reuse of requests and their buffers, which spares the allocator and the page faults.
#pragma once

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "device/block_device.h"
#include "testing/disk_server/request.h"

namespace diskbound::disk_server {

// Not thread-safe.
class RequestPool {
 public:
  // Returns a request whose buffer has at least `size` bytes, at most kMaxTransferSize.
  std::unique_ptr<Request> Allocate(size_t size) {
    const size_t buffer_size = std::bit_ceil(std::max(size, 2 * kSectorSize));
    auto& requests = free_requests_[std::countr_zero(buffer_size)];
    if (requests.empty()) {
      auto request = std::make_unique<Request>();
      request->buffer = std::make_unique_for_overwrite<uint8_t[]>(buffer_size);
      request->buffer_size = buffer_size;
      return request;
    }
    std::unique_ptr<Request> request = std::move(requests.back());
    requests.pop_back();
    return request;
  }

  void Recycle(std::unique_ptr<Request> request) {
    auto& requests = free_requests_[std::countr_zero(request->buffer_size)];
    if (requests.size() * request->buffer_size < kMaxIdleSizePerClass) {
      request->session.reset();
      request->faults.clear();
      request->schedule = {};
      request->required_sequence = 0;
      requests.push_back(std::move(request));
    }
  }

 private:
  static constexpr size_t kMaxIdleSizePerClass = 16 << 20;

  std::array<std::vector<std::unique_ptr<Request>>, std::bit_width(kMaxTransferSize)>
      free_requests_;
};

}  // namespace diskbound::disk_server
