#include "format/format2_inode.h"

namespace diskbound {

void ConvertFromFormat2Inode(Bytes& body) {
  std::optional<Format2Inode> stored = DecodeBody<Format2Inode>(body);
  if (!stored) {
    return;
  }
  Inode& inode = stored->inode;
  inode.predates_format3 = true;
  // A file had a parent only as its contents mark.
  inode.has_contents_mark = !S_ISDIR(inode.mode) && inode.parent != InodeId();
  // Only a damaged inode has enough extents to exceed the capacity.
  if (Bytes converted = EncodeBody(inode); converted.size() <= kRecordCapacity) {
    body = std::move(converted);
  }
}

void ConvertToFormat2Inode(Bytes& body) {
  if (std::optional<Inode> inode = DecodeBody<Inode>(body)) {
    if (!S_ISDIR(inode->mode) && !inode->has_contents_mark) {
      inode->parent = {};
    }
    body = EncodeBody(Format2Inode{std::move(*inode)});
  }
}

}  // namespace diskbound
