/* One advisory lock, on three nodes with one process each. A change of the list is one transaction,
 * and so one step. A node that has been taken over has lost its locks and, by read_lease.pml, its
 * read lease. Each MUTATE_ macro removes one rule. */
#define NODE_COUNT 3
#define UNLOCKED 0
#define SHARED 1
#define EXCLUSIVE 2
#define CONFLICTS(first, second) (first != UNLOCKED && second != UNLOCKED && first + second > 2)
#define NEXT ((_pid + 1) % NODE_COUNT)
#define LAST ((_pid + 2) % NODE_COUNT)
#define BLOCKS(peer, mode) (!is_closed[peer] && CONFLICTS(listed[peer], mode))
#define IS_FREE(mode) (!BLOCKS(NEXT, mode) && !BLOCKS(LAST, mode))
#define HOLDS_AGAINST(peer, mode) (!is_closed[peer] && CONFLICTS(held[peer], mode))

byte held[NODE_COUNT], listed[NODE_COUNT], delegation[NODE_COUNT];
bool is_delegation_listed[NODE_COUNT], is_closed[NODE_COUNT];

inline Grant(mode) {
  assert(!HOLDS_AGAINST(NEXT, mode) && !HOLDS_AGAINST(LAST, mode));
  held[_pid] = mode
}

inline RequestLock(mode) {
  skip;
  if
#ifdef MUTATE_SHARED_COVERS_EXCLUSIVE
  :: delegation[_pid] != UNLOCKED ->
#else
  :: delegation[_pid] != UNLOCKED && delegation[_pid] >= mode ->
#endif
#ifdef MUTATE_NO_LEASE
     Grant(mode)
#else
     if :: !is_closed[_pid] -> Grant(mode) :: else fi
#endif
  :: else ->
     delegation[_pid] = UNLOCKED;
     if
     :: !is_closed[_pid] && IS_FREE(mode) ->
        listed[_pid] = mode; is_delegation_listed[_pid] = false; Grant(mode)
     /* EAGAIN needs a lock that a process holds. Otherwise the request recalls and repeats. */
#ifdef MUTATE_NO_RECALL
     :: BLOCKS(NEXT, mode) -> assert(HOLDS_AGAINST(NEXT, mode))
#else
     :: BLOCKS(NEXT, mode) && !is_delegation_listed[NEXT] -> assert(HOLDS_AGAINST(NEXT, mode))
#endif
     :: else
     fi
  fi
}

inline AcquireDelegation(mode) {
#ifdef MUTATE_IGNORE_PEER_LOCKS
  !is_closed[_pid] && held[_pid] <= mode;
#elif defined(MUTATE_IGNORE_OWN_LOCKS)
  !is_closed[_pid] && IS_FREE(mode);
#else
  !is_closed[_pid] && held[_pid] <= mode && IS_FREE(mode);
#endif
  listed[_pid] = mode; delegation[_pid] = mode; is_delegation_listed[_pid] = true
}

active [NODE_COUNT] proctype Node() {
  do
  :: atomic { RequestLock(UNLOCKED) }
  :: atomic { RequestLock(SHARED) }
  :: atomic { RequestLock(EXCLUSIVE) }
  :: atomic { AcquireDelegation(SHARED) }
  :: atomic { AcquireDelegation(EXCLUSIVE) }
  /* A recall ends the use of the delegation. Its transaction can fail, and is repeated. */
  :: atomic { delegation[_pid] != UNLOCKED -> delegation[_pid] = UNLOCKED }
  :: atomic { delegation[_pid] == UNLOCKED && is_delegation_listed[_pid] && !is_closed[_pid] ->
#ifdef MUTATE_RECALL_OMITS_LOCKS
       listed[_pid] = UNLOCKED;
#else
       listed[_pid] = held[_pid];
#endif
       is_delegation_listed[_pid] = false }
  :: atomic { !is_closed[_pid] -> is_closed[_pid] = true }
  od
}
