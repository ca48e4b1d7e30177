// A reclaimer that skips a node's grace period never frees a file that the node has open.
// One file, its creator, which closes and opens it again, and a peer that unlinks and reclaims it.
// Each MUTATE_ macro removes one rule.

bool has_link, is_freed;  // the inode
byte inode_version, creation_stamp;
bool has_key;  // the node's row of the key table
byte slot_report_number;  // the node's slot
bool slot_lists_file;
byte next_report_number = 1;  // the node's memory
bool has_handle, is_open;

active proctype Program() {
  byte version;
#ifdef MUTATE_STAMP_BEFORE_HANDLE
  creation_stamp = next_report_number;
  has_handle = true;
#else
  atomic { creation_stamp = next_report_number; has_handle = true }
#endif
  atomic { has_link = true; is_open = true }
  atomic { is_open = false; has_handle = false }

  has_handle = true;
#ifndef MUTATE_KEY_AFTER_READ
  has_key = true;
#endif
  if
  :: is_freed
  :: has_link -> has_key = true; is_open = true
  :: atomic { !is_freed && !has_link -> version = inode_version }
#ifdef MUTATE_NO_REWRITE
    is_open = true
#else
    if
    :: atomic { inode_version == version -> inode_version++; is_open = true }
    :: inode_version != version
    fi
#endif
  fi
}

active proctype Heartbeats() {
  byte number;
  bool lists_file;
  do
  :: atomic { next_report_number < 5 -> number = next_report_number; next_report_number++; lists_file = has_handle }
    atomic { slot_report_number = number; slot_lists_file = lists_file }
  :: break
  od
}

active proctype Reclaimer() {
  byte version, report_number;
  bool may_be_open;
  atomic { has_link -> has_link = false; inode_version++ }
  do
  :: atomic { report_number = slot_report_number; may_be_open = slot_lists_file }
#ifdef MUTATE_KEYS_BEFORE_INODE
    may_be_open = may_be_open || has_key;
    version = inode_version;
#else
    version = inode_version;
    may_be_open = may_be_open || has_key;
#endif
#ifndef MUTATE_NO_STAMP
    may_be_open = may_be_open || creation_stamp > report_number;
#endif
    if
    :: atomic { !may_be_open && inode_version == version -> is_freed = true; inode_version++ } break
    :: else
    fi
  od
}

active proctype Invariant() {
end:
  atomic { is_open && is_freed -> assert(false) }
}
