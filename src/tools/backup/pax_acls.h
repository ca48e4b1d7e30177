// The ACL records that `tar --acls` and bsdtar restore. `receive` uses the extended attributes.
#pragma once

#include "tools/backup/member.h"
#include "tools/backup/pax_records.h"

namespace diskbound {

std::vector<PaxRecord> MakeAclRecords(const Member& member);

// libarchive replaces the group bits of a mode, which are the ACL's mask, by the record's entry for
// the owning group. This says whether the two differ.
bool ChangesModeInLibarchive(const Member& member);
// Undoes that.
void RestoreAclMask(Member& member);

}  // namespace diskbound
