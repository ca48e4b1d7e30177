// Two simulated nodes, with helpers for projects and snapshots.
#pragma once

#include <absl/strings/str_split.h>

#include "node/api/projects.h"
#include "support/node_pair_fixture.h"
#include "testing/simulator/offline_tools.h"

namespace diskbound {

// Paths are relative to the volume's root. Changes go through `first_` unless a node is passed.
class ProjectFixture : public NodePairTest {
 protected:
  // The contents of a file, "directory", or the text of an error, by relative path.
  using Tree = std::map<std::string, std::string>;

  Result<Attributes> LookUpPath(Filesystem& node, const std::string& path,
                                const Credentials& caller = {}) {
    Attributes attributes = {.id = node.GetSuperblock().GetRootInode()};
    for (const absl::string_view name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
      ASSIGN_OR_RETURN(attributes, Run(node.Lookup(caller, {attributes.id, std::string(name)})));
    }
    return attributes;
  }
  InodeId GetId(const std::string& path) { return LookUpPath(first_, path).value().id; }
  EntryName GetEntry(const std::string& path) {
    const size_t index = path.rfind('/');
    return index == std::string::npos
               ? MakeName(path)
               : EntryName{GetId(path.substr(0, index)), path.substr(index + 1)};
  }

  void MakeDirectories(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      CHECK(Run(first_.MakeNode(root_, GetEntry(path), S_IFDIR | 0755)));
    }
  }
  void MakeProjects(const std::vector<std::string>& paths) {
    MakeDirectories(paths);
    for (const std::string& path : paths) {
      CHECK(Run(Projects(first_).CreateProject(root_, GetId(path))));
    }
  }
  // Creates or replaces the contents.
  Status TryWriteFile(Filesystem& node, const std::string& path, std::string_view text) {
    ASSIGN_OR_RETURN(const OpenedFile file,
                     Run(node.Create(root_, GetEntry(path), 0644, O_WRONLY | O_TRUNC)));
    Status status = text.empty() ? Status() : Run(Append(node, file.handle, text));
    status = status ? Run(node.Sync(file.handle)) : status;
    node.Release(file.handle);
    return status;
  }
  void WriteFile(const std::string& path, std::string_view text) {
    CHECK(TryWriteFile(first_, path, text));
  }
  void MovePath(const std::string& source, const std::string& target) {
    CHECK(Run(first_.Rename(root_, GetEntry(source), GetEntry(target), RenameMode::kReplace)));
  }
  void RemoveFile(const std::string& path) { CHECK(Run(first_.Unlink(root_, GetEntry(path)))); }

  void TakeSnapshot(const std::string& project, const std::string& name) {
    CHECK(Run(Projects(second_).CreateSnapshot(root_, GetId(project), {name})));
  }
  int DeleteSnapshot(const std::string& project, const std::string& name) {
    return RunForErrno(Projects(first_).DeleteSnapshot(root_, GetId(project), {name}));
  }
  std::vector<std::string> ListSnapshotNames(const std::string& project) {
    const auto list = Run(Projects(second_).ListProjects(root_, LookUpPath(second_, project)->id,
                                                         {.includes_snapshots = true}));
    std::vector<std::string> names;
    for (const project_protocol::SnapshotInfo& snapshot : list.value().projects.at(0).snapshots) {
      names.push_back(snapshot.name);
    }
    return names;
  }

  // Reads everything below `path`, which is in a snapshot, through `second_`.
  Tree ReadSnapshotTree(const std::string& path) { return ReadSnapshotTree(second_, path); }
  Tree ReadSnapshotTree(Filesystem& node, const std::string& path) {
    Tree tree;
    AddSnapshotEntries(node, LookUpPath(node, path).value().id, "", tree);
    return tree;
  }

  // Lets the reclaimers free whatever no snapshot retains.
  void WaitForReclamation() { world_.RunFor(6 * kLeasePeriod); }
  CheckReport CheckVolume() {
    CheckReport report = CheckStore(lun_.GetStore(), /*verify_data=*/true).value();
    for (const Problem& problem : report.problems) {
      ADD_FAILURE() << problem.ToString();
    }
    return report;
  }

 private:
  void AddSnapshotEntries(Filesystem& node, InodeId directory, const std::string& prefix,
                          Tree& tree) {
    const auto listing = Run(node.ListDirectory(root_, directory));
    if (!listing) {
      tree[prefix] = listing.error().ToString();
      return;
    }
    for (const DirectoryEntry& entry : (*listing)->entries) {
      const std::string path = prefix + entry.name;
      const Result<Attributes> found = Run(node.Lookup(root_, {directory, entry.name}));
      if (found && S_ISDIR(found->mode)) {
        tree[path + "/"] = "directory";
        AddSnapshotEntries(node, found->id, path + "/", tree);
        continue;
      }
      const Result<Bytes> data =
          found ? Run(node.ReadSnapshotFile(found->id, 0, 1 << 20)) : tl::unexpected(found.error());
      tree[path] = data ? std::string(data->begin(), data->end()) : data.error().ToString();
    }
  }
};

}  // namespace diskbound
