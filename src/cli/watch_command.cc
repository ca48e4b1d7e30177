// diskbound watch: prints the entries that any node adds to a directory or removes from it.
#include <fcntl.h>

#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/command.h"
#include "cli/tree_output.h"
#include "tools/admin/text.h"
#include "tools/restore/descriptors.h"

namespace diskbound {
namespace {

struct WatchArguments {
  std::string path;
  Duration interval = std::chrono::milliseconds(500);
  bool includes_existing = false;
  bool prints_json = false;
  bool ends_with_null = false;
};

struct WatchedEntry {
  auto operator<=>(const WatchedEntry&) const = default;

  std::string name;
  uint64_t inode_number = 0;
  bool is_directory = false;
};

// Returns the entries of one instant, sorted.
Result<std::vector<WatchedEntry>> ListWatchedEntries(int directory) {
  ASSIGN_OR_RETURN(NameReader reader, NameReader::Open(directory, "list it"));
  std::vector<WatchedEntry> entries;
  for (;;) {
    ASSIGN_OR_RETURN(const dirent* entry, reader.ReadEntry());
    if (entry == nullptr) {
      std::ranges::sort(entries);
      return entries;
    }
    entries.push_back({entry->d_name, entry->d_ino, entry->d_type == DT_DIR});
  }
}

void PrintChange(const WatchArguments& arguments, const char* event, const WatchedEntry& entry) {
  const std::string directory = arguments.path + (arguments.path.ends_with('/') ? "" : "/");
  const char* suffix = entry.is_directory ? ",ISDIR" : "";
  if (arguments.prints_json) {
    nlohmann::ordered_json object = {{"event", event}};
    SetJsonPath(object, "path", directory + entry.name);
    object["is_directory"] = entry.is_directory;
    PrintJsonLine(object);
  } else if (arguments.ends_with_null) {
    fmt::print(std::cout, "{} {}{} {}{}", directory, event, suffix, entry.name, '\0');
  } else {
    fmt::print(std::cout, "{} {}{} {}\n", EscapePath(directory), event, suffix,
               EscapePath(entry.name));
  }
}

// A listing has no allocation ids, so a reused inode number can make a new file look renamed.
// Renames therefore show as a removal and an addition.
void PrintDifference(const WatchArguments& arguments, const char* event,
                     const std::vector<WatchedEntry>& entries,
                     const std::vector<WatchedEntry>& other_entries) {
  std::vector<WatchedEntry> difference;
  std::ranges::set_difference(entries, other_entries, std::back_inserter(difference));
  for (const WatchedEntry& entry : difference) {
    PrintChange(arguments, event, entry);
  }
}

Status PollDirectory(const WatchArguments& arguments) {
  ASSIGN_OR_RETURN(const OwnedDescriptor directory,
                   OpenDescriptor(AT_FDCWD, arguments.path, O_RDONLY | O_DIRECTORY, "open it"));
  std::vector<WatchedEntry> entries;
  std::optional<std::pair<time_t, int64_t>> listed_time;
  for (; std::cout.flush(); std::this_thread::sleep_for(arguments.interval)) {
    ASSIGN_OR_RETURN(const struct stat status, directory.ReadStatus());
    if (status.st_nlink == 0) {
      return MakeError(ENOENT, "it has been removed");
    }
    // Every change after that stat gives the directory another ctime.
    const std::pair<time_t, int64_t> time = {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    if (time == listed_time) {
      continue;
    }
    ASSIGN_OR_RETURN(std::vector<WatchedEntry> new_entries, ListWatchedEntries(directory.Get()));
    if (!listed_time) {
      std::cerr << "Watch established.\n";
    }
    if (listed_time || arguments.includes_existing) {
      PrintDifference(arguments, "DELETE", entries, new_entries);
      PrintDifference(arguments, "CREATE", new_entries, entries);
    }
    entries = std::move(new_entries);
    listed_time = time;
  }
  return {};
}

void DefineWatch(CLI::App& application) {
  const auto arguments = std::make_shared<WatchArguments>();
  CLI::App& command = *application.add_subcommand(
      "watch", "Print the entries that any node adds to a directory or removes from it");
  command.add_option("DIRECTORY", arguments->path, "A directory in a mount")->required();
  AddDurationOption(command, "--interval", arguments->interval,
                    "The time between polls (default: 500ms)");
  command.add_flag("--existing", arguments->includes_existing,
                   "First print the existing entries as created");
  CLI::Option* json =
      command.add_flag("--json", arguments->prints_json, "Print JSON, one line per change");
  command
      .add_flag("--print0", arguments->ends_with_null,
                "End each change with a null byte, and escape nothing")
      ->excludes(json);
  SetAction(command, [arguments] {
    return PollDirectory(*arguments).map_error([&](const Error& error) {
      return MakeError(error.code, "{}: {}", QuoteText(arguments->path), error.ToString()).value();
    });
  });
}

const CommandRegistration kWatchRegistration(DefineWatch);

}  // namespace
}  // namespace diskbound
