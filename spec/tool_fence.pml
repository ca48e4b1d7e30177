/* A tool of one volume against `mkfs --force`. Either may pause between any two steps.
 * RESERVATIONS lets mkfs preempt. Each other macro removes one rule. */
byte volume = 1;      /* The UUID in the superblock, or 0 while there is none. */
bool is_tool_listed, is_mkfs_listed, is_tool_preempted;

active proctype Tool() {
  bool has_seen_mkfs;
#ifdef CHECK_BEFORE_LISTING
  if :: volume == 2 -> goto done :: else fi;
#endif
  atomic { is_tool_listed = true; has_seen_mkfs = is_mkfs_listed };
#ifndef IGNORE_MKFS_ENTRY
  if :: has_seen_mkfs -> goto done :: else fi;
#endif
#ifndef CHECK_BEFORE_LISTING
  if :: volume == 2 -> goto done :: else fi;
#endif
  /* The write executes. */
  assert(is_tool_preempted || volume == 1);
done:
  is_tool_listed = false
}

active proctype Mkfs() {
  bool has_seen_tool;
  atomic { is_mkfs_listed = true; has_seen_tool = is_tool_listed };
#if defined(RESERVATIONS)
  is_tool_preempted = has_seen_tool;
#elif !defined(IGNORE_TOOL_ENTRY)
  if :: has_seen_tool -> goto done :: else fi;
#endif
  volume = 0;
  volume = 2;
done:
  is_mkfs_listed = false
}
