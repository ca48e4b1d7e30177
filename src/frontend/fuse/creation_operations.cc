// FUSE operations that add a name without opening a file.
#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/replies.h"

namespace diskbound {
namespace {

Task<Status> MakeNode(Request& request, fuse_ino_t parent, std::string name, mode_t mode,
                      dev_t device_number) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, request.GetEntryName(parent, std::move(name)));
  const auto make_node = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await request.GetFilesystem().MakeNode(request.GetCaller(), entry, mode, device_number));
    request.GetMount().node_ids.SetName(ReplyWithEntry(request, parent, attributes), entry.name);
    co_return Status();
  };
  // The kernel does not repeat bind(2).
  co_return co_await (S_ISSOCK(mode) ? make_node() : request.RunRepeatableChange(entry, make_node));
}

Task<Status> MakeDirectory(Request& request, fuse_ino_t parent, std::string name, mode_t mode) {
  return MakeNode(request, parent, std::move(name), mode | S_IFDIR, 0);
}

Task<Status> MakeSymlink(Request& request, std::string target, fuse_ino_t parent,
                         std::string name) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, request.GetEntryName(parent, std::move(name)));
  co_return co_await request.RunRepeatableChange(entry, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await request.GetFilesystem().MakeSymlink(
                                                         request.GetCaller(), entry, target));
    ReplyWithEntry(request, parent, attributes);
    co_return Status();
  });
}

Task<Status> Link(Request& request, fuse_ino_t node_id, fuse_ino_t parent, std::string name) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, request.GetEntryName(parent, std::move(name)));
  request.GetMount().kernel_cache.RecordInodeLock(request.GetKernelInode(node_id));
  const auto link = [&] {
    return request.GetFilesystem().Link(request.GetCaller(), request.GetInode(node_id), entry);
  };
  co_return co_await request.RunRepeatableChange(entry, [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await request.GetMount().kernel_cache.WriteBackPagesWithTimeout(
        request.GetInode(node_id)));
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await request.GetMount().kernel_cache.RunAttributeChange(
            request.GetKernelInode(node_id), request.GetThreadId(), /*is_truncation=*/false, link));
    ReplyWithEntry(request, parent, attributes);
    co_return Status();
  });
}

}  // namespace

void AddCreationOperations(fuse_lowlevel_ops& operations) {
  operations.mknod = Dispatch<MakeNode>;
  operations.mkdir = Dispatch<MakeDirectory>;
  operations.symlink = Dispatch<MakeSymlink>;
  operations.link = Dispatch<Link>;
}

}  // namespace diskbound
