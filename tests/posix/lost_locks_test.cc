// Processes whose node is taken over while they hold a lock.
#include <sys/file.h>

#include <csignal>
#include <map>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

// Each script has a directory of its own on node 0. In $CONTROL, outside the mount, it creates
// "ready", and then waits for the lock of "continue". Polling would saturate an emulated guest.
constexpr std::string_view kShellWait = R"(touch "$CONTROL/ready"; flock "$CONTROL/continue" true)";
constexpr std::string_view kPythonPrelude = R"(
import fcntl, mmap, os
from concurrent.futures import ThreadPoolExecutor
def wait_for_takeover(): os.system(os.environ["WAIT"])
def publish_catalog(): os.rename("stale", "catalog")
def run_in_thread(function):
    with ThreadPoolExecutor() as pool: return pool.submit(function).result()
def open_lock(lock_function=fcntl.flock):
    file = open("lock", "a")
    lock_function(file, fcntl.LOCK_EX)
    return file
def map_catalog(): return mmap.mmap(os.open("catalog", os.O_RDWR), 0)
def continue_in_child():
    if os.fork() != 0: os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
)";

class LostLockTest : public BothFencingModesFixture {
 protected:
  void TearDown() override {
    for (auto& [name, process] : processes_) {
      if (process.IsRunning()) {
        kill(-process.GetPid(), SIGKILL);
      }
    }
    BothFencingModesFixture::TearDown();
  }

  static std::string MakePythonScript(const std::string& statements) {
    return fmt::format("python3 -c '{}{}'", kPythonPrelude, statements);
  }

  void PrepareDirectory(const std::string& name) {
    MakeDirectory(GetPath(1, name));
    WriteFile(GetPath(1, name + "/stale"), "stale");
    WriteFile(GetPath(1, name + "/catalog"), "successor");
  }

  // Returns once the script is ready.
  void StartScript(const std::string& name, const std::string& script) {
    PrepareDirectory(name);
    const std::filesystem::path control = GetDirectory() / name;
    MakeDirectory(control);
    const File& lock =
        continue_locks_.try_emplace(name, control / "continue", O_RDWR | O_CREAT).first->second;
    ASSERT_EQ(GetErrno(flock(lock.Get(), LOCK_EX)), 0);
    processes_.emplace(
        name, Process::Spawn({.arguments = {"env", "LC_ALL=C", "CONTROL=" + control.native(),
                                            fmt::format("WAIT={}", kShellWait), "sh", "-c", script},
                              .error_path = control / "errors",
                              .working_directory = GetPath(0, name)})
                  .value());
    EXPECT_TRUE(WaitUntil([&] { return exists(control / "ready"); })) << name;
  }

  // Pauses node 0 until node 1 has obtained the lock of the script `name`.
  void TakeOverLock(const std::string& name) {
    ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(0)), Succeeds());
    EXPECT_EQ(GetErrno(flock(File(GetPath(1, name + "/lock"), O_RDWR).Get(), LOCK_EX)), 0);
  }
  void ResumeNode() { ASSERT_THAT(GetCluster().Resume(ClusterMember::ForNode(0)), Succeeds()); }
  void ContinueScript(const std::string& name) {
    EXPECT_EQ(GetErrno(flock(continue_locks_.at(name).Get(), LOCK_UN)), 0);
  }

  void ExpectResult(const std::string& name, bool is_refused) {
    SCOPED_TRACE(name);
    ASSERT_TRUE(processes_.at(name).WaitForExit(std::chrono::minutes(1)));
    const std::string errors = ReadFile(GetDirectory() / name / "errors");
    EXPECT_EQ(processes_.at(name).GetExitCode() != 0, is_refused) << errors;
    EXPECT_THAT(errors, testing::HasSubstr(is_refused ? "Input/output error" : ""));
    EXPECT_EQ(ReadFile(GetPath(1, name + "/catalog")), is_refused ? "successor" : "stale");
  }

  // Returns the names of the scripts.
  std::vector<std::string> StartHolders() {
    const std::map<std::string, std::string> scripts = {
        {"command", R"(flock lock sh -c "$WAIT; mv stale catalog")"},
        {"closed", R"(flock -o lock sh -c "$WAIT; mv stale catalog")"},
        {"redirected", R"(exec 9>lock; flock 9; eval "$WAIT"; echo stale >catalog)"},
        {"reopened", R"(exec 9>lock; flock 9; eval "$WAIT"; exec 8<lock; mv stale catalog 9>&-)"},
        {"flock", MakePythonScript("file = open_lock(); wait_for_takeover(); publish_catalog()")},
        {"lockf",
         MakePythonScript("file = open_lock(fcntl.lockf); wait_for_takeover(); publish_catalog()")},
        {"threads", MakePythonScript("file = run_in_thread(open_lock); wait_for_takeover(); "
                                     "run_in_thread(publish_catalog)")}};
    std::vector<std::string> names;
    for (const auto& [name, script] : scripts) {
      StartScript(name, script);
      names.push_back(name);
    }
    return names;
  }

 private:
  std::map<std::string, Process> processes_;
  std::map<std::string, File> continue_locks_;
};

TEST_P(LostLockTest, ChangesAfterTheRejoinAreRefused) {
  const std::vector<std::string> names = StartHolders();
  TakeOverLock("command");
  ResumeNode();
  WriteFile(GetPath(0, "unrelated"), "contents");
  for (const std::string& name : names) {
    ContinueScript(name);
    ExpectResult(name, /*is_refused=*/true);
  }
}

TEST_P(LostLockTest, ChangesThatBeganDuringThePauseAreRefused) {
  const std::vector<std::string> names = StartHolders();
  TakeOverLock("command");
  for (const std::string& name : names) {
    ContinueScript(name);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  ResumeNode();
  for (const std::string& name : names) {
    ExpectResult(name, /*is_refused=*/true);
  }
}

TEST_P(LostLockTest, ProcessesWithoutALostLockKeepWorking) {
  StartScript("holder", R"(flock lock sh -c "$WAIT; mv stale catalog")");
  StartScript("waiter", R"(exec 9>../holder/lock; ! flock -n 9 && touch "$CONTROL/ready" &&
                           flock 9 && mv stale catalog)");
  StartScript("newcomer", R"(eval "$WAIT"; flock ../holder/lock mv stale catalog)");
  StartScript("closer", R"(exec 9>lock; flock 9; eval "$WAIT"; exec 9>&-
                           exec 9>lock; flock 9 && mv stale catalog)");
  StartScript("other_mount", fmt::format(R"(exec 9<"{}"; eval "$WAIT"; mv stale catalog)",
                                         GetPath(1, "holder/lock")));
  TakeOverLock("holder");
  ResumeNode();
  for (const std::string name : {"waiter", "newcomer", "closer", "other_mount", "holder"}) {
    ContinueScript(name);
    ExpectResult(name, /*is_refused=*/name == "holder");
  }
}

TEST_P(LostLockTest, StoresToAMappingAreRefusedOnlyIfAHolderMayShareIt) {
  if (!HasSharedMappings()) {
    GTEST_SKIP() << "the kernel refuses MAP_SHARED with direct I/O";
  }
  const std::string store = R"(wait_for_takeover(); mapping[:5] = b"stale"; )";
  const std::string sync = R"(mapping.flush(); os.truncate("catalog", 5))";
  StartScript(
      "inherited",
      MakePythonScript("mapping = map_catalog(); continue_in_child(); file = open_lock(); " +
                       store + sync));
  StartScript("exited_opener",
              MakePythonScript("mapping = run_in_thread(map_catalog); file = open_lock(); " +
                               store + sync));
  // `del` closes the file and ignores the error.
  StartScript("closed_first", MakePythonScript("mapping = map_catalog(); file = open_lock(); " +
                                               store + "del file; " + sync));
  StartScript("unrelated", MakePythonScript("mapping = map_catalog(); " + store + sync));
  TakeOverLock("inherited");
  ResumeNode();
  WriteFile(GetPath(0, "rejoined"), "contents");
  for (const std::string name : {"unrelated", "inherited", "exited_opener", "closed_first"}) {
    ContinueScript(name);
    ExpectResult(name, /*is_refused=*/name != "unrelated");
  }
}

TEST_P(LostLockTest, ChangeInFlightIsNotRepeatedUnderTheNextIncarnation) {
  PrepareDirectory("data");
  File lock(GetPath(0, "data/lock"), O_RDWR | O_CREAT);
  ASSERT_EQ(GetErrno(flock(lock.Get(), LOCK_EX)), 0);
  const File catalog(GetPath(0, "data/catalog"), O_RDWR);
  TakeOverLock("data");
  // fchmod needs no lookup, so it starts before the node has noticed its takeover.
  std::jthread changer([&] { EXPECT_EQ(GetErrno(fchmod(catalog.Get(), 0600)), EIO); });
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  ResumeNode();
  changer.join();
  EXPECT_EQ(GetStat(GetPath(1, "data/catalog")).st_mode, S_IFREG | 0644);
  EXPECT_EQ(lock.Close(), EIO);
  EXPECT_EQ(GetErrno(fchmod(catalog.Get(), 0600)), 0);
}

INSTANTIATE_TEST_SUITE_P(Reservations, LostLockTest, testing::Bool());

}  // namespace
}  // namespace diskbound
