#include "filesystem/entry_change.h"

#include <unistd.h>

#include "directory/writer_pause.h"
#include "filesystem/node.h"
#include "filesystem/permissions.h"

namespace diskbound {

Task<Status> PrepareEntryChange(Session& session, const EntryName& name) {
  CO_RETURN_IF_ERROR(CheckName(name.name));
  co_return co_await WaitWhilePaused(session.GetRunner(), name.directory);
}

Task<Result<LocatedEntry>> LocateEntry(EntryEditor& editor, const Credentials& caller,
                                       const EntryName& name) {
  auto [parent, position] =
      co_await WhenBoth(editor.GetTransaction().Read<Inode>(name.directory.GetAddress()),
                        editor.Find(name.directory, name.name));
  CO_RETURN_IF_ERROR(CheckDirectory(caller, parent, X_OK));
  if (!position) {
    co_return tl::unexpected(position.error());
  }
  co_return LocatedEntry{std::move(*parent), std::move(*position)};
}

}  // namespace diskbound
