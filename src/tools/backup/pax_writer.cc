#include <archive.h>
#include <archive_entry.h>
#include <sys/mman.h>

#include <clocale>

#include "base/utf8.h"
#include "tools/backup/pax.h"
#include "tools/backup/pax_acls.h"

namespace diskbound {
namespace {

// libarchive takes the bytes of a hole, but does not read them.
constexpr size_t kHoleBufferSize = 1 << 30;

const void* GetHoleBuffer() {
  static const void* const kBuffer =
      mmap(nullptr, kHoleBufferSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(kBuffer != MAP_FAILED);
  return kBuffer;
}

// A reader's iconv(3) drops the tag characters, from U+E0000 on, of a name that is marked as UTF-8.
bool IsPreservedAsUtf8(const std::string& name) {
  return IsUtf8(name) && name.find("\xf3\xa0") == std::string::npos;
}

void FillArchiveEntry(const Member& member, archive_entry* entry) {
  const struct stat& status = member.attributes.status;
  archive_entry_copy_pathname(entry, ("." + member.path).c_str());
  archive_entry_set_mode(entry, status.st_mode);
  archive_entry_set_uid(entry, status.st_uid);
  archive_entry_set_gid(entry, status.st_gid);
  archive_entry_set_rdev(entry, status.st_rdev);
  archive_entry_set_size(entry, member.GetSize());
  archive_entry_set_atime(entry, status.st_atim.tv_sec, status.st_atim.tv_nsec);
  archive_entry_set_mtime(entry, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  if (member.IsHardLink()) {
    archive_entry_copy_hardlink(entry, ("." + member.hard_link_source).c_str());
    return;
  }
  if (member.GetType() == S_IFLNK) {
    archive_entry_copy_symlink(entry, member.attributes.link_target.c_str());
  }
  for (const auto& [name, value] : member.attributes.extended_attributes) {
    archive_entry_xattr_add_entry(entry, name.c_str(), value.data(), value.size());
  }
  if (member.data_ranges) {
    for (const DataRange& range : *member.data_ranges) {
      archive_entry_sparse_add_entry(entry, range.offset, range.size);
    }
    if (member.data_ranges->empty()) {
      archive_entry_sparse_add_entry(entry, member.GetSize(), 0);
    }
  }
}

// With hdrcharset=BINARY, libarchive writes the path as shortened for the ustar header.
void CorrectSparseName(const Member& member, std::vector<PaxRecord>& records) {
  const auto name = std::ranges::find(records, kSparseNameKey, &PaxRecord::key);
  if (name != records.end()) {
    name->value = "." + member.path;
  }
}

Status CheckHeaderDescribes(std::string header, const Member& member) {
  const Result<Member> decoded = PaxReader::DecodeHeader(std::move(header));
  if (!decoded) {
    return MakeError(EINVAL, "cannot archive it, because receive would refuse the archive: {}",
                     decoded.error().ToString());
  }
  const bool is_equal =
      decoded->path == member.path && decoded->hard_link_source == member.hard_link_source &&
      decoded->has_lost_writes == member.has_lost_writes &&
      (member.IsHardLink() ||
       (ComputeAttributeHash(*decoded) == ComputeAttributeHash(member) &&
        AreTimesEqual(decoded->attributes.status.st_atim, member.attributes.status.st_atim)));
  return is_equal
             ? Status()
             : MakeError(EINVAL, "cannot archive it: libarchive changes its name or attributes");
}

}  // namespace

PaxWriter::PaxWriter(std::function<void(std::string_view)> append)
    : append_(std::move(append)),
      utf8_handle_(OpenHandle("xattrheader=SCHILY")),
      binary_handle_(OpenHandle("xattrheader=SCHILY,hdrcharset=BINARY")) {}

// Closing a handle writes an end marker.
PaxWriter::~PaxWriter() {
  append_ = [](std::string_view /*bytes*/) {};
}

ArchiveHandle PaxWriter::OpenHandle(const char* options) {
  const auto write = [](archive* /*handle*/, void* writer, const void* data, size_t size) {
    static_cast<PaxWriter*>(writer)->append_({static_cast<const char*>(data), size});
    return static_cast<la_ssize_t>(size);
  };
  ArchiveHandle handle(archive_write_new(), &archive_write_free);
  CHECK(archive_write_set_format_pax(handle.get()) == ARCHIVE_OK &&
        archive_write_set_options(handle.get(), options) == ARCHIVE_OK &&
        archive_write_set_bytes_per_block(handle.get(), 0) == ARCHIVE_OK &&
        archive_write_open(handle.get(), this, nullptr, write, nullptr) == ARCHIVE_OK);
  return handle;
}

uint64_t PaxWriter::EstimateSize(const Member& member) {
  // Two headers, the fixed extended records, and the padding of three sections.
  constexpr uint64_t kFixedSize = 6 * 512;
  // A record's length and keyword, or two decimal numbers.
  constexpr uint64_t kRecordSize = 48;
  uint64_t size = kFixedSize + 2 * member.path.size() + member.hard_link_source.size() +
                  member.attributes.link_target.size();
  for (const auto& [name, value] : member.attributes.extended_attributes) {
    size += kRecordSize + 3 * name.size() + value.size();
  }
  for (const PaxRecord& record : MakeAclRecords(member)) {
    size += kRecordSize + record.value.size();
  }
  for (const DataRange& range : member.ListDataRanges()) {
    size += kRecordSize + range.size;
  }
  return size;
}

Status PaxWriter::CheckResult(int64_t result) const {
  if (result >= 0) {
    return {};
  }
  const char* const reason = archive_error_string(handle_);
  return MakeError(EINVAL, "cannot archive it: {}", reason != nullptr ? reason : "unknown error");
}

Result<std::string> PaxWriter::EncodeHeader(const Member& member) {
  // libarchive converts names from the thread's locale.
  static auto* const kUtf8Locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  CHECK(kUtf8Locale != nullptr);
  const std::unique_ptr<archive_entry, void (*)(archive_entry*)> entry(archive_entry_new(),
                                                                       &archive_entry_free);
  FillArchiveEntry(member, entry.get());
  const bool is_utf8 = IsPreservedAsUtf8(member.path) &&
                       IsPreservedAsUtf8(member.hard_link_source) &&
                       IsPreservedAsUtf8(member.attributes.link_target);
  handle_ = (is_utf8 ? utf8_handle_ : binary_handle_).get();
  std::string header;
  auto append = std::exchange(append_, [&](std::string_view bytes) { header += bytes; });
  auto* const previous_locale = uselocale(kUtf8Locale);
  const int result = archive_write_header(handle_, entry.get());
  uselocale(previous_locale);
  append_ = std::move(append);
  RETURN_IF_ERROR(CheckResult(result));
  std::vector<PaxRecord> records = DecodePaxRecords(header);
  CorrectSparseName(member, records);
  std::ranges::move(MakeAclRecords(member), std::back_inserter(records));
  if (member.has_lost_writes) {
    records.push_back(MakeLostWritesRecord());
  }
  return ReplacePaxRecords(header, records);
}

Status PaxWriter::BeginMember(const Member& member) {
  ASSIGN_OR_RETURN(const std::string header, EncodeHeader(member));
  RETURN_IF_ERROR(CheckHeaderDescribes(header, member));
  position_ = 0;
  size_ = member.GetSize();
  append_(header);
  return {};
}

Status PaxWriter::SkipHole(uint64_t end) {
  while (position_ < end) {
    const size_t size = std::min(end - position_, kHoleBufferSize);
    RETURN_IF_ERROR(CheckResult(archive_write_data(handle_, GetHoleBuffer(), size)));
    position_ += size;
  }
  return {};
}

Status PaxWriter::WriteData(uint64_t offset, std::string_view data) {
  CHECK(offset >= position_ && offset + data.size() <= size_);
  RETURN_IF_ERROR(SkipHole(offset));
  position_ += data.size();
  return CheckResult(archive_write_data(handle_, data.data(), data.size()));
}

Status PaxWriter::EndMember() {
  RETURN_IF_ERROR(SkipHole(size_));
  return CheckResult(archive_write_finish_entry(handle_));
}

}  // namespace diskbound
