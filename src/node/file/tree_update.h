// A copy-on-write change to an extent tree.
#pragma once

#include "node/file/block_writer.h"

namespace diskbound {

// File blocks [begin, end).
struct BlockRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Writes the new tree nodes at once; the transaction that AddTo is given commits them.
class TreeUpdate {
 public:
  // Nodes are taken from `reservation` first. If `staging` is set, it owns the added extents and
  // the new nodes until the commit.
  TreeUpdate(Session& session, DataReader& reader, InodeId id, Reservation& reservation,
             StagingInode* staging = nullptr)
      : session_(session), reader_(reader), id_(id), reservation_(reservation), staging_(staging) {}

  // Computes the tree that results from `inode`'s when `removed` becomes a hole and `added`, which
  // is sorted and outside that range, replaces what it overlaps.
  Task<Status> Build(const Inode& inode, ExtentList added, BlockRange removed);
  // Like Build, where `extended` is an extent of `inode` with one new block at its end. Also
  // removes the tree's top node if its entries then fit in the inode.
  Task<Status> BuildExtension(const Inode& inode, Extent extended);

  // Sets the tree of `inode`, consumes the new blocks, and frees or orphans the replaced ones. May
  // be called once per attempt.
  Task<Status> AddTo(Transaction& transaction, Inode& inode);

  // Whether Build has taken more blocks than it releases. The removal of a subtree is no growth.
  [[nodiscard]] bool IsGrowth() const { return is_growth_; }
  // Whether the commit writes group records.
  [[nodiscard]] bool FreesDirectly() const { return !freed_.empty(); }
  // Makes the commit give the replaced blocks to a garbage inode instead.
  Task<Status> DeferFrees();

  // Puts the new tree nodes back, if no transaction has committed them.
  void Abandon();

 private:
  // Returns the entries, of any number, that replace `entries`, which cover `span`.
  Task<Result<ExtentList>> Rewrite(const ExtentList& entries, BlockRange span);
  Task<Result<ExtentList>> RewriteChild(const Extent& pointer, BlockRange span);
  Task<Result<ExtentList>> RewriteLeaf(const ExtentList& entries, BlockRange span);
  // Appends to `kept` the parts of `extent` that stay.
  Task<Status> TrimExtent(const Extent& extent, ExtentList& kept);
  Task<Result<uint64_t>> CountDataBlocks(const Extent& pointer);
  // Writes `entries` into nodes and returns the pointers to them.
  Task<Result<ExtentList>> Pack(const ExtentList& entries, bool is_rightmost);
  // Adds levels until the entries fit in an inode.
  Task<Result<ExtentList>> PackForInode(ExtentList entries);
  // Sets `birth_epoch_` for the new blocks of `inode`.
  void ChooseBirthEpoch(const Inode& inode);
  // Moves what a snapshot of `inode` contains from `garbage_` to `covered_garbage_`.
  Task<Status> SeparateCoveredGarbage(const Inode& inode);
  // Either adds `garbage_` to `freed_`, or turns it into the root of a garbage inode.
  Task<Status> PlanGarbage();
  // Makes `transaction` give `extents` of `inode` to a garbage inode that snapshots retain, if one
  // contains any of them. Returns whether it does.
  Task<Result<bool>> RetainCoveredExtents(Transaction& transaction, const Inode& inode,
                                          const ExtentList& extents);

  // The `ranges_` that overlap `span`, and the `added_` extents that start in it.
  [[nodiscard]] std::span<const BlockRange> GetRanges(BlockRange span) const;
  [[nodiscard]] std::span<const Extent> GetAdded(BlockRange span) const;

  Session& session_;
  DataReader& reader_;
  const InodeId id_;
  Reservation& reservation_;
  StagingInode* const staging_;
  ExtentList added_;
  // Sorted and disjoint: the blocks that are removed or that `added_` replaces.
  std::vector<BlockRange> ranges_;
  ExtentList root_;
  uint64_t block_count_ = 0;
  ExtentList new_nodes_;
  // What the file no longer owns: blocks that the commit frees, or the root of a garbage inode.
  ExtentList garbage_;
  GroupMasks freed_;
  // Like `garbage_`, for what a snapshot contained when Build ran.
  ExtentList covered_garbage_;
  // The data blocks in both.
  uint64_t replaced_block_count_ = 0;
  // Extent::birth_epoch of the new blocks. The commit can be in a later epoch.
  uint32_t birth_epoch_ = 0;
  bool is_growth_ = false;
};

}  // namespace diskbound
