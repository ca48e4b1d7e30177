// Lookup and ListDirectory.
#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include "directory/listing.h"
#include "filesystem/filesystem.h"
#include "filesystem/node.h"
#include "filesystem/permissions.h"

namespace diskbound {
namespace {

Task<Status> CheckSearchPermission(Node& node, const Credentials& caller, InodeId directory) {
  if (IsRoot(caller)) {
    co_return Status();
  }
  co_return CheckDirectory(caller, co_await node.reader.ReadValue<Inode>(directory.GetAddress()),
                           X_OK);
}

Task<Result<DirectoryEntry>> FindEntry(Node& node, const Credentials& caller,
                                       const EntryName& name) {
  const auto [permission, leaf] =
      co_await WhenBoth(CheckSearchPermission(node, caller, name.directory),
                        node.trie.FindLeaf(name.directory, name.name, false));
  if (!permission || !leaf) {
    co_return tl::unexpected(permission ? leaf.error() : permission.error());
  }
  const DirectoryEntry* const entry = leaf->Find(name.name);
  if (entry == nullptr) {
    co_return MakeError(ENOENT);
  }
  co_return *entry;
}

// Nobody sees a directory's attributes from a lookup, so a cached inode saves the read.
Task<Result<Inode>> ReadTarget(Node& node, std::optional<DirectoryEntry> entry) {
  if (!entry) {
    co_return MakeError(ENOENT);
  }
  if (entry->type == DT_DIR) {
    if (const SnapshotPointer guess = node.reader.Guess(entry->inode.GetAddress());
        guess && guess->Is<Inode>()) {
      co_return guess->Decode<Inode>();
    }
  }
  const std::shared_ptr<const WriteBuffer> buffer = node.FindWriteBuffer(entry->inode);
  Result<Inode> inode = co_await node.reader.ReadValue<Inode>(entry->inode.GetAddress());
  if (inode && buffer) {
    buffer->ApplyTo(*inode);
  }
  co_return inode;
}

}  // namespace

Task<Result<Attributes>> Filesystem::Lookup(const Credentials& caller, const EntryName& entry) {
  CO_RETURN_IF_ERROR(CheckName(entry.name));
  Node& node = *node_;
  // The inode that the cached entry names is read beside the bucket, in the same round trip.
  std::optional<DirectoryEntry> expected = node.trie.GuessEntry(entry.directory, entry.name);
  for (std::optional<InodeId> missing;;) {
    const uint64_t epoch = node.files.GetEpoch();
    auto [found, inode] =
        co_await WhenBoth(FindEntry(node, caller, entry), ReadTarget(node, expected));
    if (!found) {
      co_return tl::unexpected(found.error());
    }
    if (*found != expected || !inode) {
      inode = co_await ReadTarget(node, *found);
    }
    if (inode) {
      if (S_ISREG(inode->mode)) {
        node.files.RecordLookup(found->inode, epoch);
      }
      co_return MakeAttributes(found->inode, *inode);
    }
    if (inode.error().code != ESTALE) {
      co_return tl::unexpected(inode.error());
    }
    if (std::exchange(missing, found->inode) == found->inode) {
      co_return ReportDamage(found->inode.GetAddress().sector,
                             "a directory entry points to no inode");
    }
    expected.reset();
  }
}

Task<Result<std::shared_ptr<const Listing>>> Filesystem::ListDirectory(const Credentials& caller,
                                                                       InodeId id) {
  return node_->Run([this, &caller,
                     id](Session& session) -> Task<Result<std::shared_ptr<const Listing>>> {
    auto [inode, entries] = co_await WhenBoth(node_->reader.ReadValue<Inode>(id.GetAddress()),
                                              ReadEntries(session.GetRunner(), node_->trie, id));
    CO_RETURN_IF_ERROR(CheckDirectory(caller, inode, R_OK));
    if (!entries) {
      co_return tl::unexpected(entries.error());
    }
    co_return std::make_shared<const Listing>(Listing{inode->parent, std::move(*entries)});
  });
}

}  // namespace diskbound
