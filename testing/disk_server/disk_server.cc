#include "testing/disk_server/disk_server.h"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>

#include "device/tcp/tcp_socket.h"
#include "testing/cpu_affinity/cpu_affinity.h"
#include "testing/disk_server/directory_store.h"
#include "testing/disk_server/memory_store.h"
#include "testing/disk_server/worker.h"

namespace diskbound {
namespace disk_server {
namespace {

constexpr uint64_t kMaxLunSize = 4'000'000'000'000'000;

class Server final : public DiskServer {
 public:
  ~Server() override {
    is_stopping_ = true;
    shutdown(acceptor_.native_handle(), SHUT_RD);
    accept_thread_ = {};
    for (const auto& worker : workers_) {
      worker->Stop();
    }
    state_.lun.reset();  // Its commit thread refers to the workers.
  }

  Status StartServing(const DiskServerOptions& options) {
    if (options.size < kSectorSize || options.size > kMaxLunSize) {
      return MakeError(EINVAL, "--size is {} bytes: expected 512 to 4P", options.size);
    }
    const uint64_t memory_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
    if (options.preallocated_size > memory_size) {
      return MakeError(EINVAL, "--preallocate is {} bytes, and this machine has {}",
                       options.preallocated_size, memory_size);
    }
    RETURN_IF_ERROR(state_.SetProfile(options.profile));
    RETURN_IF_ERROR(Listen(options));
    CreateWorkers(options);
    state_.token = options.token;
    state_.wake_workers = [this] { std::ranges::for_each(workers_, &Worker::Wake); };
    RETURN_IF_ERROR(OpenLun(options));
    std::ranges::for_each(workers_, &Worker::Start);
    accept_thread_ = std::jthread(&Server::AcceptConnections, this);
    return {};
  }

  [[nodiscard]] std::string GetLocation() const override {
    std::ostringstream location;
    location << wire::kScheme << acceptor_.local_endpoint();
    return location.str();
  }

 private:
  Status Listen(const DiskServerOptions& options) try {
    ASSIGN_OR_RETURN(const auto endpoints, ResolveAddress(options.listen_address));
    if (options.token.empty() && !endpoints.front().address().is_loopback()) {
      return MakeError(EACCES, "{} is not a loopback address: set {} on the server and its clients",
                       options.listen_address, wire::kTokenVariable);
    }
    acceptor_ = asio::ip::tcp::acceptor(context_, endpoints.front());
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    return {};
  } catch (const asio::system_error& error) {
    return MakeError(error.code().value(), "cannot listen on {}: {}", options.listen_address,
                     error.code().message());
  }

  void CreateWorkers(const DiskServerOptions& options) {
    if (options.has_affinity) {
      for (const int cpu : GetAllowedCpus()) {
        workers_.push_back(std::make_unique<Worker>(state_, cpu));
      }
      return;
    }
    const size_t thread_count = options.thread_count != 0
                                    ? options.thread_count
                                    : std::max(std::thread::hardware_concurrency() / 2, 2U);
    while (workers_.size() < thread_count) {
      workers_.push_back(std::make_unique<Worker>(state_, std::nullopt));
    }
  }

  Status OpenLun(const DiskServerOptions& options) {
    File trace;
    if (!options.trace_path.empty()) {
      ASSIGN_OR_RETURN(trace, File::Open(options.trace_path, O_WRONLY | O_CREAT | O_APPEND));
    }
    const uint64_t sector_count = options.size / kSectorSize;
    std::unique_ptr<Store> store;
    if (options.data_directory.empty()) {
      store = std::make_unique<MemoryStore>(workers_.size(), options.preallocated_size);
    } else {
      const auto on_commit = [this] { std::ranges::for_each(workers_, &Worker::NotifyCommit); };
      ASSIGN_OR_RETURN(store, DirectoryStore::Open({.directory = options.data_directory,
                                                    .size = sector_count * kSectorSize,
                                                    .on_commit = on_commit}));
    }
    state_.lun = std::make_unique<Lun>(std::move(store), sector_count, options.has_reservations,
                                       std::move(trace));
    return {};
  }

  Worker& SelectWorker(const File& socket) {
    int cpu = -1;
    socklen_t size = sizeof(cpu);
    getsockopt(socket.GetDescriptor(), SOL_SOCKET, SO_INCOMING_CPU, &cpu, &size);
    const auto local_worker = std::ranges::find(workers_, std::optional(cpu), &Worker::GetCpu);
    return local_worker != workers_.end() ? **local_worker
                                          : *workers_[next_worker_index_++ % workers_.size()];
  }

  void AcceptConnections() {
    while (!is_stopping_) {
      File socket(accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC));
      if (socket.IsOpen()) {
        Worker& worker = SelectWorker(socket);
        worker.PostSocket(std::move(socket));
      } else if (!is_stopping_ && errno != EINTR) {
        spdlog::warn("cannot accept a connection: {}", std::generic_category().message(errno));
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    }
  }

  ServerState state_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_};
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t next_worker_index_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::jthread accept_thread_;
};

}  // namespace
}  // namespace disk_server

Result<std::unique_ptr<DiskServer>> DiskServer::Start(const DiskServerOptions& options) {
  if (sodium_init() < 0) {
    return MakeError(EIO, "cannot initialize libsodium");
  }
  auto server = std::make_unique<disk_server::Server>();
  RETURN_IF_ERROR(server->StartServing(options));
  return server;
}

}  // namespace diskbound
