#include "bench/lab_load/virtual_mount.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "bench/lab_load/block_store.h"

namespace diskbound::lab_load {
namespace {

// The kernel's time for a FUSE request, as measured on mounts.
constexpr Duration kRequestTime = std::chrono::microseconds(30);
constexpr int kCreateFlags = O_WRONLY | O_CREAT | O_EXCL;

Duration GetTransferTime(const Options& options, size_t size) {
  return kRequestTime +
         Duration(static_cast<uint64_t>(options.copy_microseconds * 1e3) * size / kMaxTransferSize);
}

// Returns kMaxTransferSize bytes that are zero apart from the first word of each block.
std::shared_ptr<uint8_t> AcquireWriteBuffer() {
  static std::vector<uint8_t*> idle_buffers;
  if (idle_buffers.empty()) {
    idle_buffers.push_back(new uint8_t[kMaxTransferSize]());
  }
  uint8_t* const buffer = idle_buffers.back();
  idle_buffers.pop_back();
  return {buffer, [](uint8_t* released) { idle_buffers.push_back(released); }};
}

}  // namespace

void ExitWithFailure(const std::string& message) {
  std::fflush(stdout);
  fmt::print(stderr, "lab_load: {}\n", message);
  std::_Exit(1);
}

EntryName FileRecord::GetEntry() const { return {directory->id, fmt::format("{}.tif", number)}; }

uint64_t FileRecord::GetWord(uint64_t offset) const {
  return is_filler ? kFillerWord
                   : MakeDataWord(((number << 28) + offset / kBlockSize) * 0x9e3779b97f4a7c15);
}

VirtualMount::VirtualMount(Runtime& runtime, BlockDevice& device, const Options& options,
                           size_t index)
    : runtime_(runtime),
      options_(options),
      host_id_(index + 1),
      caller_{.uid = options.uid, .gid = options.uid},
      link_(runtime, device),
      filesystem_(runtime, link_, *this, fmt::format("node-{}", index),
                  /*io_timeout=*/std::nullopt, {.uses_read_leases = options.read_leases == "on"}) {
  if (index % options.jitter_node_interval == 0) {
    link_.SetJitter(ConvertSeconds(options.jitter_ms / 1e3),
                    ConvertSeconds(options.read_jitter_ms / 1e3));
  }
}

Task<> VirtualMount::Mount() { RequireSuccess(co_await filesystem_.Mount()); }

PathHint VirtualMount::MakeHint(const WalkedPath& path) const {
  PathHint hint = {.directory = filesystem_.GetSuperblock().GetRootInode(),
                   .open_flags = path.open_flags,
                   .changes_entry = path.changes_entry};
  std::ranges::transform(path.directory.path, std::back_inserter(hint.names), &EntryName::name);
  hint.names.push_back(path.name);
  return hint;
}

PathWalkPointer VirtualMount::BeginWalk(std::initializer_list<WalkedPath> paths) {
  std::vector<PathHint> hints;
  for (const WalkedPath& path : paths) {
    hints.push_back(MakeHint(path));
  }
  return options_.has_cached_paths ? nullptr : filesystem_.BeginWalk(caller_, hints);
}

Task<Result<Attributes>> VirtualMount::LookUpEntry(EntryName entry, PathWalkPointer walk) {
  co_await runtime_.Sleep(kRequestTime);
  co_return co_await filesystem_.Lookup(caller_, entry, std::move(walk));
}

Task<> VirtualMount::CheckPermissions(InodeId directory, PathWalkPointer walk) {
  co_await runtime_.Sleep(kRequestTime);
  RequireSuccess(co_await filesystem_.GetPermissions(directory, std::move(walk)));
}

Task<> VirtualMount::WalkPath(const Directory& directory, PathWalkPointer walk) {
  if (options_.has_cached_paths) {
    co_return;
  }
  CallContext& context = co_await GetCallContext();
  const char* const label = std::exchange(context.label, "walk");
  for (const EntryName& entry : directory.path) {
    co_await CheckPermissions(entry.directory, walk);
    RequireSuccess(co_await LookUpEntry(entry, walk));
  }
  co_await CheckPermissions(directory.id, walk);
  context.label = label;
}

Task<std::optional<Directory>> VirtualMount::WalkNames(const Directory& directory,
                                                       PathWalkPointer walk) {
  Directory found = {filesystem_.GetSuperblock().GetRootInode()};
  for (const EntryName& component : directory.path) {
    co_await CheckPermissions(found.id, walk);
    found.path.push_back({found.id, component.name});
    const Result<Attributes> attributes = co_await LookUpEntry(found.path.back(), walk);
    if (HasErrorCode(attributes, ENOENT)) {
      co_return std::nullopt;
    }
    found.id = RequireSuccess(attributes).id;
  }
  co_await CheckPermissions(found.id, walk);
  co_return found;
}

Task<Directory> VirtualMount::CreateDirectoryRecursively(Directory directory) {
  const std::string name = directory.path.back().name;
  directory.path.pop_back();
  for (;; co_await CreateDirectoryRecursively(directory)) {
    const PathWalkPointer walk = BeginWalk({{directory, name, /*changes_entry=*/true}});
    if (std::optional<Directory> parent = co_await WalkNames(directory, walk)) {
      const Semaphore::Permit lock = co_await LockDirectory(parent->id);
      std::ignore = co_await LookUpEntry({parent->id, name}, walk);
      co_return co_await CreateDirectory(std::move(*parent), name);
    }
  }
}

Task<Directory> VirtualMount::CreateMissingDirectories(Directory directory) {
  (co_await GetCallContext()).label = "mkdir";
  std::optional<Directory> found = co_await WalkNames(directory, BeginWalk({{directory, "."}}));
  co_return found ? std::move(*found) : co_await CreateDirectoryRecursively(std::move(directory));
}

Task<Semaphore::Permit> VirtualMount::LockDirectory(InodeId id) {
  return directory_locks_.try_emplace(id, runtime_, 1).first->second.Acquire();
}

Task<Directory> VirtualMount::CreateDirectory(Directory parent, std::string name) {
  (co_await GetCallContext()).label = "mkdir";
  const EntryName entry = {parent.id, std::move(name)};
  Result<Attributes> attributes = co_await filesystem_.MakeNode({}, entry, S_IFDIR | 0777);
  if (HasErrorCode(attributes, EEXIST)) {
    attributes = co_await LookUpEntry(entry);
  }
  parent.path.push_back(entry);
  co_return Directory{RequireSuccess(attributes).id, std::move(parent.path)};
}

Task<> VirtualMount::WriteFile(const FileRecord& file, FileHandle handle, uint64_t& written_size) {
  for (uint64_t offset = 0; offset < file.size; offset += kMaxTransferSize) {
    const size_t size = std::min<uint64_t>(kMaxTransferSize, file.size - offset);
    co_await runtime_.Sleep(GetTransferTime(options_, size));
    const std::shared_ptr<uint8_t> buffer = AcquireWriteBuffer();
    for (size_t position = 0; position < size; position += kBlockSize) {
      const uint64_t word = file.GetWord(offset + position);
      std::memcpy(buffer.get() + position, &word, sizeof(word));
    }
    RequireSuccess(co_await filesystem_.Write(caller_, handle, offset, {buffer.get(), size},
                                              {.owner = buffer}));
    written_size += size;
  }
}

Task<StepDurations> VirtualMount::PublishFile(FileRecord file, const Directory& temporary_directory,
                                              std::string temporary_name, uint64_t& written_size) {
  const EntryName source = {temporary_directory.id, std::move(temporary_name)};
  const EntryName target = file.GetEntry();
  StepDurations steps{};
  auto end_step = [&, index = 0, start_time = runtime_.Now()]() mutable {
    steps.at(index++) = runtime_.Now() - std::exchange(start_time, runtime_.Now());
  };
  CallContext& context = co_await GetCallContext();
  context.label = "create";
  const WalkedPath created_path = {temporary_directory, source.name, /*changes_entry=*/true,
                                   kCreateFlags};
  CreatePermit permit =
      co_await filesystem_.AdmitCreate(MakeHint(created_path), /*has_call_ended=*/nullptr);
  end_step();
  PathWalkPointer walk = BeginWalk({created_path});
  co_await WalkPath(temporary_directory, walk);
  end_step();
  Semaphore::Permit source_lock = co_await LockDirectory(source.directory);
  end_step();
  CHECK(HasErrorCode(co_await LookUpEntry(source, walk), ENOENT));
  end_step();
  co_await runtime_.Sleep(kRequestTime);
  const FileHandle handle =
      RequireSuccess(co_await filesystem_.Create(caller_, source, 0644, O_WRONLY | O_EXCL)).handle;
  source_lock.reset();
  permit.reset();
  end_step();

  context.label = "fsync";
  co_await WriteFile(file, handle, written_size);
  end_step();
  if (!options_.omits_fsync) {
    co_await runtime_.Sleep(kRequestTime);
    RequireSuccess(co_await filesystem_.Sync(handle));
  }
  co_await runtime_.Sleep(kRequestTime);
  RequireSuccess(co_await filesystem_.Flush(handle));
  filesystem_.Release(handle);
  end_step();
  if (source.name == target.name) {
    co_return steps;
  }

  context.label = "rename";
  walk = BeginWalk(
      {{temporary_directory, source.name}, {*file.directory, target.name, /*changes_entry=*/true}});
  co_await WalkPath(temporary_directory, walk);
  co_await WalkPath(*file.directory, walk);
  end_step();
  Semaphore::Permit rename_lock;
  Semaphore::Permit target_lock;
  if (source.directory != target.directory) {
    rename_lock = co_await rename_lock_.Acquire();
    target_lock = co_await LockDirectory(target.directory);
  }
  source_lock = co_await LockDirectory(source.directory);
  end_step();
  RequireSuccess(co_await LookUpEntry(source, walk));
  std::ignore = co_await LookUpEntry(target, walk);
  end_step();
  co_await runtime_.Sleep(kRequestTime);
  RequireSuccess(co_await filesystem_.Rename(caller_, source, target, RenameMode::kReplace));
  end_step();
  co_return steps;
}

Task<> VirtualMount::VerifyFile(FileRecord file, uint64_t offset, uint64_t& read_size) {
  (co_await GetCallContext()).label = "read";
  const PathWalkPointer walk = BeginWalk({{*file.directory, file.GetEntry().name}});
  co_await WalkPath(*file.directory, walk);
  const InodeId id = RequireSuccess(co_await LookUpEntry(file.GetEntry(), walk)).id;
  const FileHandle handle = RequireSuccess(co_await filesystem_.Open(caller_, id, O_RDONLY));
  for (; offset < file.size; offset += kMaxTransferSize) {
    const size_t size = std::min<uint64_t>(kMaxTransferSize, file.size - offset);
    const ReadResult result = RequireSuccess(co_await filesystem_.ReadShared(handle, offset, size));
    CHECK(result.size == size);
    for (const SharedRange& range : result.shared) {
      for (size_t position = 0; position < range.destination.size(); position += kBlockSize) {
        std::memcpy(&range.destination[position], range.source.get() + position, sizeof(uint64_t));
      }
    }
    for (size_t position = 0; position < size; position += kBlockSize) {
      const uint64_t expected = file.GetWord(offset + position);
      if (std::memcmp(&result.buffer[position], &expected, sizeof(expected)) != 0) {
        ExitWithFailure(
            fmt::format("file {} has wrong data at offset {}", file.number, offset + position));
      }
    }
    read_size += size;
    co_await runtime_.Sleep(GetTransferTime(options_, size));
  }
  filesystem_.Release(handle);
}

Task<> VirtualMount::UnlinkFile(FileRecord file) {
  (co_await GetCallContext()).label = "unlink";
  const PathWalkPointer walk =
      BeginWalk({{*file.directory, file.GetEntry().name, /*changes_entry=*/true}});
  co_await WalkPath(*file.directory, walk);
  const Semaphore::Permit lock = co_await LockDirectory(file.directory->id);
  RequireSuccess(co_await LookUpEntry(file.GetEntry(), walk));
  co_await runtime_.Sleep(kRequestTime);
  RequireSuccess(co_await filesystem_.Unlink(caller_, file.GetEntry()));
}

Task<> VirtualMount::RemoveDirectory(const Directory& directory) {
  (co_await GetCallContext()).label = "rmdir";
  RequireSuccess(co_await LookUpEntry(directory.path.back()));
  RequireSuccess(co_await filesystem_.RemoveDirectory({}, directory.path.back()));
}

Task<> VirtualMount::ListDirectory(const Directory& directory) {
  co_await WalkPath(directory, BeginWalk({{directory, "."}}));
  RequireSuccess(co_await filesystem_.ListDirectory(caller_, directory.id));
}

Task<> VirtualMount::LookUpAbsentName(const Directory& directory) {
  CHECK(HasErrorCode(co_await LookUpEntry({directory.id, "absent"}), ENOENT));
}

}  // namespace diskbound::lab_load
