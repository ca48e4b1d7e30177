// Loads inodes, small files and their keys ahead of a walk through a cached directory.
#pragma once

#include <deque>

#include "node/contents/contents_keys.h"
#include "node/file/data_reader.h"
#include "node/lock/file_keys.h"

namespace diskbound {

class ContentsPrefetcher {
 public:
  ContentsPrefetcher(ContentsKeys& contents_keys, KeyHolder& holder, const FileKeys& file_keys,
                     const OpenFiles& files, DataReader& data)
      : contents_keys_(contents_keys),
        holder_(holder),
        file_keys_(file_keys),
        files_(files),
        data_(data) {}

  // Unless the inode of `entry` is cached, loads it with others, and waits briefly for them.
  Task<> RecordLookup(Session& session, ContentsPointer contents, DirectoryEntry entry);
  // Loads the inodes of the open files in `contents`, which may get no further lookup.
  Task<> LoadOpenFiles(Session& session, ContentsPointer contents);
  // Precedes a read-only open of `id`. If that file is cached, keeps its keys after the close, and
  // stores the keys and loads the data of the small files that are likely to follow.
  void RecordOpen(Session& session, InodeId id);
  void ReleaseFileKeys(InodeId directory);

 private:
  struct RetainedFile {
    InodeId directory;
    InodeId id;
    KeyReference open_key;
    KeyReference page_key;
  };

  // Adds the keys of an open of `id`. Returns the page key, or null if they were already retained.
  KeyReference RetainKeys(InodeId directory, InodeId id);
  void PrefetchFiles(Session& session, const std::vector<InodeId>& ids);

  ContentsKeys& contents_keys_;
  KeyHolder& holder_;
  const FileKeys& file_keys_;
  const OpenFiles& files_;
  DataReader& data_;
  // The oldest is first.
  std::deque<RetainedFile> retained_files_;
};

}  // namespace diskbound
