#include "tools/backup/backup_archives.h"

#include "tools/admin/text.h"

namespace diskbound {
namespace {

// Adds the path of `part` to the errors of `read`, apart from those that it gets from `visit`.
template <typename Visitor>
Status ReadPartWithVisitor(const PartReader& part, const Visitor& visit, const auto& read) {
  Status visit_status;
  const Status status = read([&](auto&&... arguments) {
    return visit_status = visit(std::forward<decltype(arguments)>(arguments)...);
  });
  return visit_status ? AddPathToError(part.GetPath(), status) : visit_status;
}

// Returns a visitor that omits the directories with which a part continues the previous one.
PartReader::MemberVisitor SkipRepeatedDirectories(PartReader::MemberVisitor visit) {
  return [visit = std::move(visit), last_path = std::optional<std::string>(),
          last_directory = std::string()](Member member, PaxReader& reader) mutable -> Status {
    const bool is_directory = member.GetType() == S_IFDIR;
    if (last_path && is_directory && IsWithinDirectory(last_directory, member.path)) {
      return {};
    }
    if (last_path && (ConvertPathToKey(member.path) <= ConvertPathToKey(*last_path) ||
                      !IsWithinDirectory(last_directory, GetParentPath(member.path)))) {
      return MakeError(EBADMSG, "its member {} is out of order", QuoteText("." + member.path));
    }
    last_path = member.path;
    last_directory = is_directory ? member.path : GetParentPath(member.path);
    return visit(std::move(member), reader);
  };
}

}  // namespace

Status BackupArchives::AddPart(std::unique_ptr<PartReader> part) {
  const Trailer& trailer = part->GetTrailer();
  if (!parts_.empty() && trailer.backup != GetIdentity()) {
    return MakeError(
        EBADMSG, "it belongs to another backup; expected part {} of the backup of the snapshot {}",
        parts_.size() + 1, QuoteText(GetIdentity().snapshot.name));
  }
  if (trailer.part_number != parts_.size() + 1) {
    return MakeError(EBADMSG, "it is part {} of the backup of the snapshot {}; expected part {}",
                     trailer.part_number, QuoteText(trailer.backup.snapshot.name),
                     parts_.size() + 1);
  }
  if (!parts_.empty() && trailer.previous_checksum != parts_.back()->GetTrailer().checksum) {
    return MakeError(EBADMSG, "it does not continue {}: one is damaged, or from another send",
                     QuoteText(parts_.back()->GetPath()));
  }
  parts_.push_back(std::move(part));
  return {};
}

Status BackupArchives::CheckComplete() const {
  if (!parts_.back()->GetTrailer().is_last_part) {
    return MakeError(EBADMSG, "the backup of the snapshot {} is incomplete: part {} must follow {}",
                     QuoteText(GetIdentity().snapshot.name), parts_.size() + 1,
                     QuoteText(parts_.back()->GetPath()));
  }
  return {};
}

Result<std::vector<BackupArchives>> BackupArchives::OpenChain(
    const std::vector<std::string>& paths) {
  std::vector<BackupArchives> chain;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(std::unique_ptr<PartReader> part,
                     AddPathToError(path, PartReader::Open(path)));
    if (chain.empty() || chain.back().CheckComplete()) {
      const BackupIdentity& identity = part->GetTrailer().backup;
      if (!chain.empty() && identity.base.id != chain.back().GetIdentity().snapshot.id) {
        return MakeError(
            EBADMSG,
            "{}: it is from {} of the snapshot {}; expected one whose base is the preceding "
            "backup's {}",
            QuoteText(path), identity.base.id == 0 ? "a full backup" : "an incremental backup",
            QuoteText(identity.snapshot.name), QuoteText(chain.back().GetIdentity().snapshot.name));
      }
      chain.emplace_back();
    }
    RETURN_IF_ERROR(AddPathToError(path, chain.back().AddPart(std::move(part))));
  }
  CHECK(!chain.empty());
  RETURN_IF_ERROR(chain.back().CheckComplete());
  return chain;
}

uint64_t BackupArchives::GetSize() const {
  uint64_t size = 0;
  for (const auto& part : parts_) {
    size += part->GetSize();
  }
  return size;
}

Status BackupArchives::Verify(const std::function<void(uint64_t)>& count_bytes,
                              const std::function<Status(const Member&)>& visit_member,
                              const OperationVisitor& visit_operation) {
  bool has_root = false;
  PlanHasher hasher;
  const auto read_member = SkipRepeatedDirectories([&](Member member, PaxReader& reader) -> Status {
    hasher.AddMember(member.path, member.hard_link_source);
    RETURN_IF_ERROR(visit_member ? visit_member(member) : Status());
    if (!std::exchange(has_root, true)) {
      root_ = std::move(member);
    }
    return reader.ReadData([](uint64_t /*offset*/, std::string_view /*data*/) { return Status(); });
  });
  OperationDecoder decoder([&](const TreeOperation& operation) {
    hasher.AddOperation(operation);
    return visit_operation ? visit_operation(operation) : Status();
  });
  for (const auto& part : parts_) {
    const Status contents = part->VisitMembers(read_member, count_bytes).and_then([&] {
      return part->VisitOperationBytes(std::bind_front(&OperationDecoder::AddBytes, &decoder));
    });
    // Damage is the likeliest cause of invalid contents.
    RETURN_IF_ERROR(AddPathToError(part->GetPath(), part->VerifyChecksum()));
    RETURN_IF_ERROR(AddPathToError(part->GetPath(), contents));
    if (!has_root) {
      return MakeError(EBADMSG, "{}: it has no member", QuoteText(part->GetPath()));
    }
  }
  RETURN_IF_ERROR(AddPathToError(parts_.back()->GetPath(), decoder.CheckComplete()));
  if (const uint64_t expected = GetIdentity().plan_hash;
      expected != 0 && hasher.GetHash() != expected) {
    return MakeError(EBADMSG, "{}: the backup's names differ from those that send has listed",
                     QuoteText(parts_.front()->GetPath()));
  }
  return {};
}

Status BackupArchives::VisitMembers(const PartReader::MemberVisitor& visit,
                                    const std::function<void(uint64_t)>& count_bytes) {
  const PartReader::MemberVisitor visit_once = SkipRepeatedDirectories(visit);
  for (const auto& part : parts_) {
    RETURN_IF_ERROR(ReadPartWithVisitor(*part, visit_once, [&](const auto& visit_member) {
      return part->VisitMembers(visit_member, count_bytes);
    }));
  }
  return {};
}

Status BackupArchives::VisitOperations(const OperationVisitor& visit) {
  OperationDecoder decoder(visit);
  const auto add_bytes = std::bind_front(&OperationDecoder::AddBytes, &decoder);
  for (const auto& part : parts_) {
    RETURN_IF_ERROR(ReadPartWithVisitor(*part, add_bytes, [&](const auto& visit_bytes) {
      return part->VisitOperationBytes(visit_bytes);
    }));
  }
  return {};
}

}  // namespace diskbound
