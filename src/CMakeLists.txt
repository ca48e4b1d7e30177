# The product's modules, from the bottom up. docs/internals/architecture.md describes each.

add_module(base LIBRARIES
  absl::cleanup absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::strings absl::time
  fmt::fmt spdlog::spdlog Threads::Threads PkgConfig::xxhash)
add_module(heap OBJECT USES base)
add_module(device USES base LIBRARIES PkgConfig::sodium)
add_module(format USES base device)
add_module(protocol USES base device format)
set(shared base device format protocol)

add_module(node/api USES ${shared})
add_module(node/inode USES base format node/api)
add_module(node/volume USES ${shared})
add_module(node/membership USES ${shared} node/api node/volume)
add_module(node/transaction USES ${shared} node/volume)
add_module(node/space USES ${shared} node/volume node/membership node/transaction)
add_module(node/catalog USES ${shared} node/volume node/transaction node/space)
add_module(node/versions USES ${shared} node/volume node/transaction node/space node/catalog)
add_module(node/reclamation
  USES ${shared} node/volume node/membership node/transaction node/space node/catalog node/versions)
add_module(node/session
  USES ${shared} node/api node/volume node/membership node/transaction node/space node/catalog
       node/versions node/reclamation)
set(session_layers ${shared} node/api node/inode node/volume node/transaction node/space node/catalog
  node/versions node/session)
add_module(node/directory USES ${session_layers})
add_module(node/preservation USES ${session_layers} node/directory)
add_module(node/projects USES ${session_layers} node/membership)
add_module(node/quota USES ${session_layers} node/membership node/projects)
add_module(node/keys USES ${session_layers} node/membership)
add_module(node/paths USES ${session_layers} node/keys)
add_module(node/file USES ${session_layers} node/keys)
add_module(node/lock USES ${session_layers} node/keys node/file)
add_module(node/contents USES ${session_layers} node/membership node/keys node/file node/lock)
add_module(node/removal USES ${session_layers} node/directory node/keys node/paths node/file)
add_module(node/diagnosis USES ${session_layers} node/lock)
# Implements node/api/filesystem.h, so the users of that header link it.
add_module(node/operations
  USES ${session_layers} node/membership node/directory node/keys node/paths node/file node/lock
       node/contents node/preservation node/projects node/quota node/removal node/diagnosis)

add_module(frontend USES ${shared} node/api LIBRARIES diskbound_node_operations PkgConfig::fuse3)

add_module(tools/admin USES ${shared})
# The check uses no module of the node whose work it checks.
add_module(tools/fsck USES ${shared} tools/admin)
add_module(tools/restore USES base tools/admin)
add_module(tools/projects USES ${shared} tools/admin)
add_module(tools/tree USES base tools/admin tools/restore)
add_module(tools/backup USES ${shared} tools/admin tools/restore tools/projects tools/tree
  LIBRARIES PkgConfig::archive PkgConfig::sqlite)
add_module(tools/grow USES ${shared} node/volume node/transaction tools/admin)
add_module(tools/eviction USES ${shared} node/volume node/membership node/session tools/admin)

add_module(cli OBJECT
  USES ${shared} node/api node/volume frontend tools/admin tools/fsck tools/grow tools/eviction
       tools/restore tools/tree tools/projects tools/backup)
target_compile_definitions(diskbound_cli PRIVATE DISKBOUND_VERSION="${PROJECT_VERSION}")
