// Invalidates the pages of a mount whose node, helper and watchdog were all killed.
#pragma once

#include <set>
#include <string>

namespace diskbound {

// A disconnected mount accepts no notification, but mmap(2) invalidates a file's pages without a
// request. So this maps every file on `devices` of which a traceable process has a descriptor.
// Each device is "MAJOR:MINOR". Returns after at most 5 s, and then continues in the background.
void InvalidateOrphanedPages(std::set<std::string> devices);

}  // namespace diskbound
