#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <archive.h>
#include <archive_entry.h>

#include <climits>

#include "tools/admin/text.h"
#include "tools/backup/pax.h"
#include "tools/backup/pax_acls.h"

namespace diskbound {
namespace {

// The largest file of a volume.
constexpr int64_t kMaxMemberSize = int64_t{1} << 56;

// libarchive writes the name of an extended attribute with %XX escapes, and does not decode them.
std::string DecodeAttributeName(std::string_view text) {
  std::string name;
  while (!text.empty()) {
    const bool is_escape = text.size() >= 3 && text[0] == '%' && absl::ascii_isxdigit(text[1]) &&
                           absl::ascii_isxdigit(text[2]);
    name += is_escape ? absl::HexStringToBytes({&text[1], 2}) : std::string(1, text[0]);
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return name;
}

Result<std::string> DecodeMemberPath(const char* name, bool is_directory) {
  std::string text = name != nullptr ? name : "";
  if (is_directory && text.ends_with('/')) {
    text.pop_back();
  }
  if (is_directory && text == ".") {
    return "";
  }
  if (!text.starts_with("./")) {
    return MakeError(EBADMSG, "it has the invalid path {}", QuoteText(text));
  }
  return CheckEntryPath(text.substr(1)).map([&] { return text.substr(1); });
}

// Release 0.4.0 has shortened the GNU.sparse.name of a path that is not UTF-8. libarchive prefers
// that record to the whole path.
const char* FindMemberName(archive_entry* entry, const std::vector<PaxRecord>& records) {
  const auto path = std::ranges::find(records, "path", &PaxRecord::key);
  const bool prefers_path = path != records.end() &&
                            std::ranges::count(records, kSparseNameKey, &PaxRecord::key) > 0 &&
                            std::ranges::count(records, PaxRecord{"hdrcharset", "BINARY"}) > 0;
  return prefers_path ? path->value.c_str() : archive_entry_pathname(entry);
}

Result<Member> DecodeArchiveEntry(archive_entry* entry, const std::vector<PaxRecord>& records) {
  Member member;
  struct stat& status = member.attributes.status;
  status = *archive_entry_stat(entry);
  if (const char* const source = archive_entry_hardlink(entry)) {
    ASSIGN_OR_RETURN(member.hard_link_source, DecodeMemberPath(source, /*is_directory=*/false));
    status.st_mode = S_IFREG;
  }
  const mode_t type = member.GetType();
  ASSIGN_OR_RETURN(member.path, DecodeMemberPath(FindMemberName(entry, records), type == S_IFDIR));
  if (const char* const target = archive_entry_symlink(entry); target != nullptr) {
    member.attributes.link_target = target;
  }
  const size_t target_size = member.attributes.link_target.size();
  const auto is_valid_id = [](int64_t id) { return id >= 0 && id < UINT32_MAX; };
  const auto is_valid_time = [](const timespec& time) { return ConvertToNanoseconds(time); };
  if (std::ranges::count(std::array{S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFCHR, S_IFBLK},
                         static_cast<int>(type)) == 0 ||
      (type == S_IFLNK && (target_size == 0 || target_size >= PATH_MAX)) || status.st_size < 0 ||
      status.st_size > kMaxMemberSize || !is_valid_id(archive_entry_uid(entry)) ||
      !is_valid_id(archive_entry_gid(entry)) || !is_valid_time(status.st_atim) ||
      !is_valid_time(status.st_mtim) ||
      (member.IsHardLink() && member.hard_link_source == member.path)) {
    return MakeError(EBADMSG, "its member {} has invalid attributes", QuoteText("." + member.path));
  }
  member.has_lost_writes = std::ranges::count(records, MakeLostWritesRecord()) > 0;
  const char* name = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  for (archive_entry_xattr_reset(entry);
       archive_entry_xattr_next(entry, &name, &value, &size) == ARCHIVE_OK;) {
    member.attributes.extended_attributes[DecodeAttributeName(name)].assign(
        static_cast<const char*>(value), size);
  }
  RestoreAclMask(member);
  return member;
}

}  // namespace

PaxReader::PaxReader(std::function<Result<std::string_view>()> read)
    : read_(std::move(read)), handle_(archive_read_new(), &archive_read_free) {
  archive_read_support_format_tar(handle_.get());
}

tl::unexpected<Error> PaxReader::MakeReadError() const {
  if (!read_status_) {
    return tl::unexpected(read_status_.error());
  }
  const char* const reason = archive_error_string(handle_.get());
  return MakeError(EBADMSG, "it is no valid pax archive: {}",
                   QuoteText(reason != nullptr ? reason : ""));
}

Status PaxReader::CheckOrder(const Member& member) {
  std::string key = ConvertPathToKey(member.path);
  if (previous_key_
          ? key <= *previous_key_ || !IsWithinDirectory(directory_, GetParentPath(member.path))
          : !key.empty()) {
    return MakeError(EBADMSG, "its member {} is out of order, or not in one of its directories",
                     QuoteText("." + member.path));
  }
  previous_key_ = std::move(key);
  directory_ = member.GetType() == S_IFDIR ? member.path : GetParentPath(member.path);
  return {};
}

void PaxReader::CollectHeader(uint64_t end) {
  if (header_offset_ && end > bytes_offset_) {
    const std::string_view bytes = bytes_.substr(0, end - bytes_offset_);
    header_ += bytes.substr(
        std::min(bytes.size(), std::max(*header_offset_, bytes_offset_) - bytes_offset_));
  }
}

ssize_t PaxReader::ReadNextBytes(const void** data) {
  CollectHeader(bytes_offset_ + bytes_.size());
  bytes_offset_ += std::exchange(bytes_, {}).size();
  const Result<std::string_view> bytes = read_();
  if (!bytes) {
    read_status_ = tl::unexpected(bytes.error());
    return ARCHIVE_FATAL;
  }
  bytes_ = *bytes;
  *data = bytes_.data();
  return std::ssize(bytes_);
}

Result<std::optional<Member>> PaxReader::ReadHeader() {
  const auto read = [](archive* /*handle*/, void* reader, const void** data) -> la_ssize_t {
    return static_cast<PaxReader*>(reader)->ReadNextBytes(data);
  };
  if ((std::exchange(is_open_, true)
           ? archive_read_data_skip(handle_.get())
           : archive_read_open(handle_.get(), this, nullptr, read, nullptr)) != ARCHIVE_OK) {
    return MakeReadError();
  }
  header_.clear();
  header_offset_ = archive_filter_bytes(handle_.get(), 0);
  archive_entry* entry = nullptr;
  const int result = archive_read_next_header(handle_.get(), &entry);
  CollectHeader(archive_filter_bytes(handle_.get(), 0));
  header_offset_.reset();
  if (result == ARCHIVE_EOF && read_status_) {
    return std::nullopt;
  }
  // In the C locale, libarchive warns about a name that is not ASCII, and returns its bytes. In a
  // UTF-8 locale it would normalize them.
  if (result != ARCHIVE_OK && (result != ARCHIVE_WARN || archive_errno(handle_.get()) != EILSEQ)) {
    return MakeReadError();
  }
  return DecodeArchiveEntry(entry, DecodePaxRecords(header_));
}

Result<Member> PaxReader::DecodeHeader(std::string header) {
  std::string empty_map = "0\n";
  empty_map.resize(kTarBlockSize, '\0');
  header += empty_map;
  PaxReader reader([bytes = std::string_view(header)]() mutable -> Result<std::string_view> {
    return std::exchange(bytes, {});
  });
  ASSIGN_OR_RETURN(std::optional<Member> member, reader.ReadHeader());
  return member ? Result<Member>(std::move(*member)) : reader.MakeReadError();
}

Result<std::optional<Member>> PaxReader::ReadMember() {
  ASSIGN_OR_RETURN(std::optional<Member> member, ReadHeader());
  if (member) {
    RETURN_IF_ERROR(CheckOrder(*member));
    size_ = member->GetSize();
  }
  return member;
}

Status PaxReader::ReadData(const std::function<Status(uint64_t, std::string_view)>& write) {
  for (uint64_t end = 0;;) {
    const void* data = nullptr;
    size_t size = 0;
    la_int64_t offset = 0;
    const int result = archive_read_data_block(handle_.get(), &data, &size, &offset);
    if (result != ARCHIVE_OK) {
      return result == ARCHIVE_EOF ? Status() : MakeReadError();
    }
    if (std::cmp_less(offset, end) || offset + size > size_) {
      return MakeError(EBADMSG, "a member has data outside its size of {} bytes", size_);
    }
    end = offset + size;
    if (size > 0) {
      RETURN_IF_ERROR(write(offset, {static_cast<const char*>(data), size}));
    }
  }
}

}  // namespace diskbound
