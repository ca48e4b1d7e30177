// Publishes files from many threads, and checks each through a peer.
// Usage: create_files MOUNT PEER_MOUNT THREAD_COUNT SECONDS
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <cstring>
#include <iostream>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

std::mutex counts_mutex;
std::map<std::string, int> counts;

void CountOutcome(const std::string& outcome) {
  const std::lock_guard lock(counts_mutex);
  ++counts[outcome];
}

// Runs `call`, and counts its error unless that is `expected_errno`, and a duration of 20 s or
// more.
template <typename Call>
long RunCall(const std::string& name, Call call, int expected_errno = 0) {
  const Clock::time_point start_time = Clock::now();
  const long result = call();
  const int error = errno;
  if (const auto count = (Clock::now() - start_time) / std::chrono::seconds(20); count > 0) {
    CountOutcome(name + " over " + std::to_string(count * 20) + " s");
  }
  if (result < 0 && error != expected_errno) {
    CountOutcome(name + ": " + strerror(error));
  }
  errno = error;
  return result;
}

void PublishFile(const std::string& mount, const std::string& peer, const std::string& name,
                 std::mt19937& generator) {
  const auto interval = Clock::now().time_since_epoch() / std::chrono::seconds(5);
  const std::string directory =
      "/" + std::to_string(interval) + "-" + std::to_string(generator() % 8);
  const std::string path = directory + "/" + name;
  const std::string temporary = mount + (generator() % 4 == 0 ? "/" + name : path) + ".tmp";
  const auto create = [&] { return open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644); };
  const auto make_directory = [&] { return mkdir((mount + directory).c_str(), 0755); };
  const auto publish = [&] { return rename(temporary.c_str(), (mount + path).c_str()); };
  int descriptor = RunCall("create", create, ENOENT);
  if (descriptor < 0 && errno == ENOENT) {
    RunCall("mkdir", make_directory, EEXIST);
    descriptor = RunCall("create", create);
  }
  if (descriptor < 0) {
    return;
  }
  bool is_written =
      RunCall("write", [&] { return write(descriptor, name.data(), name.size()); }) > 0;
  is_written &= generator() % 2 == 0 || RunCall("fsync", [&] { return fsync(descriptor); }) == 0;
  is_written &= RunCall("close", [&] { return close(descriptor); }) == 0;
  if (!is_written ||
      (RunCall("rename", publish, ENOENT) != 0 &&
       (RunCall("mkdir", make_directory, EEXIST), RunCall("rename", publish) != 0))) {
    return;
  }
  descriptor = RunCall("open", [&] { return open((peer + path).c_str(), O_RDONLY); });
  if (descriptor >= 0) {
    std::string contents(100, '\0');
    const long size = RunCall("read", [&] { return read(descriptor, contents.data(), 100); });
    close(descriptor);
    CountOutcome(size < 0 || contents.substr(0, size) == name ? "published" : "WRONG CONTENTS");
  }
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(std::stoi(arguments[4]));
  std::vector<std::thread> threads;
  for (int index = 0; index < std::stoi(arguments[3]); ++index) {
    threads.emplace_back([=] {
      const std::string prefix = std::to_string(gettid()) + "-";
      std::mt19937 generator(gettid());
      for (int count = 0; Clock::now() < deadline; ++count) {
        PublishFile(arguments[1], arguments[2], prefix + std::to_string(count), generator);
      }
    });
  }
  for (std::thread& thread : threads) {
    thread.join();
  }
  for (const auto& [outcome, count] : counts) {
    std::cout << outcome << ": " << count << '\n';
  }
}
