/* File keys, the write lock and the kernels' caches for one file with one page.
 *
 * A Client runs a system call and the node's handler for it, so a handler that waits keeps the
 * kernel's locks: i_rwsem, the page lock and the suspension of writeback. Client i runs on NODE_i
 * and makes COUNT_i calls from the mask CALLS_i. Calls are finite and nothing times out, so an
 * invalid end state is a deadlock and any cycle is a livelock.
 *
 * Contents are a version number that each write or store increments. The assertions are:
 *   - loads, stores and writes find the latest version, and read(2) one that is recent enough;
 *   - no node writes between the two requests of another node's write(2);
 *   - a page enters a kernel only if that kernel's size is the size that belongs to it;
 *   - every open kernel has the exact size unless a size change awaits fsync.
 * They skip a node from its takeover until the end of its refresh after the rejoin.
 *
 * A commit is one step, and the kernel applies a reply when it is sent. A key changes in one
 * step; key_row.pml justifies that. One node's write(2) and mappings are assumed to be coherent.
 */
#define LOAD 1
#define STORE 2
#define WRITE 4     /* two WRITE requests */
#define APPEND 8
#define TRUNCATE 16
#define FSYNC 32
#define READ 64
#define OPEN 128
#define APPEND_FSYNC 256
#define CLOSE 512   /* only for the sole client of a node */

#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#ifndef WRITABLE_NODES /* mask of the nodes that have an O_RDWR handle */
#define WRITABLE_NODES 0
#endif
#ifndef CLOSED_NODES /* mask of the nodes that start without a size key */
#define CLOSED_NODES 0
#endif
#define CLIENT_COUNT 4
#define NO_NODE 7
#define IS_WRITABLE(n) ((WRITABLE_NODES >> (n)) & 1)
#define REQUEST(client, peer) request[(client) * NODE_COUNT + (peer)]
#define HAS_REQUEST(n) (REQUEST(0, n) == POSTED || REQUEST(1, n) == POSTED || \
                        REQUEST(2, n) == POSTED || REQUEST(3, n) == POSTED)
#define HAS_PAGE(n) (page[n] == CLEAN || page[n] == DIRTY)
#define CURRENT_SIZE(n) (has_buffer[n] -> buffer_size[n] : disk_size)

mtype = { ABSENT, READING, CLEAN, DIRTY, POSTED, SERVING, BLOCKED, PASSED, CLOSED };

/* The LUN. */
byte lock_holder = NO_NODE, disk_version, disk_size = 2;
bool has_page_key[NODE_COUNT], has_size_key[NODE_COUNT], is_ended[NODE_COUNT];
mtype request[CLIENT_COUNT * NODE_COUNT];
byte waiter_mask; /* clients that keep repeating a flush request */
byte epoch_mask;  /* clients for which lock_epoch is unchanged */

/* Kernels. */
mtype page[NODE_COUNT] = ABSENT;
byte page_version[NODE_COUNT], kernel_size[NODE_COUNT] = 2;
bool is_rwsem_held[NODE_COUNT], is_writeback_suspended[NODE_COUNT];

/* Nodes. */
byte buffer_version[NODE_COUNT], buffer_size[NODE_COUNT];
byte drop_mask[NODE_COUNT]; /* drops whose range includes the page: 1 refresh, 2 release */
byte hold_mask[NODE_COUNT]; /* clients inside the minimum hold time */
mtype barrier[NODE_COUNT];
bool has_buffer[NODE_COUNT], is_mutex_held[NODE_COUNT], is_size_mutex_held[NODE_COUNT];
bool has_writable_pages[NODE_COUNT], may_have_partial_write[NODE_COUNT];
bool is_read_running[NODE_COUNT], must_restart_read[NODE_COUNT];

bool is_first_commit_pending; /* node 1 has created the file locked */

/* The specification. */
byte expected_version, expected_size = 2, partial_writer = NO_NODE;
byte change_count[3], pushed_count[3], running_count[NODE_COUNT];
bool is_open[NODE_COUNT], is_exempt[NODE_COUNT];
hidden byte loop_index;

inline record_change(is_based_on_page) {
  if
  :: !is_ended[n] ->
     assert((is_based_on_page -> page_version[n] : buffer_version[n]) == expected_version);
     assert(partial_writer == NO_NODE || partial_writer == n);
     expected_version++
  :: else
  fi
}

inline write_back_page() {
  if
  :: page[n] == DIRTY ->
     assert(has_buffer[n]);
     buffer_version[n] = page_version[n];
     page[n] = CLEAN
  :: else
  fi
}

inline commit_buffer(releases_lock) {
  if
  :: has_buffer[n] && !is_ended[n] ->
     disk_version = buffer_version[n];
     disk_size = buffer_size[n];
     is_first_commit_pending = false;
#ifdef MUTATE_EPOCH_WITH_WRITABLE_PAGES
     epoch_mask = 0;
#else
     epoch_mask = (has_writable_pages[n] -> epoch_mask : 0);
#endif
     if
     :: releases_lock ->
        lock_holder = NO_NODE; has_buffer[n] = false; buffer_version[n] = 0; buffer_size[n] = 0;
        hold_mask[n] = 0
     :: else
     fi
  :: else
  fi
}

#define HAS_KEY(n, is_page_key) (is_page_key -> has_page_key[n] : has_size_key[n])
#ifdef MUTATE_WAIT_AFTER_KEY_REMOVAL
#define IS_ANSWERED(n, is_page_key) (REQUEST(client, n) == 0 || is_ended[n])
#else
#define IS_ANSWERED(n, is_page_key) \
  (REQUEST(client, n) == 0 || is_ended[n] || !HAS_KEY(n, is_page_key))
#endif

/* RecallKey. */
inline refresh_peers(is_page_key) {
  d_step {
    for (loop_index : 0 .. NODE_COUNT - 1) {
      peer_mask = peer_mask |
          ((loop_index != n && HAS_KEY(loop_index, is_page_key)) << loop_index)
    }
  }
  d_step {
    for (loop_index : 0 .. NODE_COUNT - 1) {
      REQUEST(client, loop_index) = ((peer_mask >> loop_index) & 1 -> POSTED : 0)
    }
    peer_mask = 0
  }
  d_step {
    IS_ANSWERED(0, is_page_key) && IS_ANSWERED(1, is_page_key) &&
    IS_ANSWERED(NODE_COUNT - 1, is_page_key);
    for (loop_index : 0 .. NODE_COUNT - 1) { REQUEST(client, loop_index) = 0 }
    peer_mask = 0
  }
}

/* Requires the file's mutex. Leaves has_buffer[n] false if the incarnation has ended. */
inline acquire_write_lock() {
  if
  :: has_buffer[n]
  :: d_step { !has_buffer[n]; waiter_mask = waiter_mask | (1 << client) }
     if
     :: d_step { is_ended[n]; waiter_mask = waiter_mask & ~(1 << client) }
#ifdef MUTATE_RECALL_BEFORE_LOCK
     :: refresh_peers(true);
#else
     ::
#endif
        d_step {
          lock_holder == NO_NODE && !is_ended[n];
          lock_holder = n; epoch_mask = 0; waiter_mask = waiter_mask & ~(1 << client);
          buffer_version[n] = disk_version; buffer_size[n] = disk_size
        }
#ifndef MUTATE_RECALL_BEFORE_LOCK
        refresh_peers(true);
#endif
        d_step {
          has_buffer[n] = true;
#ifndef MUTATE_NO_MINIMUM_HOLD
          hold_mask[n] = hold_mask[n] | ((call <= STORE) << client)
#endif
        }
     fi
  fi
}

/* INVAL_INODE waits for a locked page, and for the writeback of a dirty one. */
inline drop_pages(drop_bit) {
  d_step {
#ifndef MUTATE_NO_READ_RESTART
    must_restart_read[n] = is_read_running[n];
#endif
#ifdef MUTATE_DROP_INCLUDES_RUNNING_READ
    drop_mask[n] = drop_mask[n] | drop_bit
#else
    drop_mask[n] = drop_mask[n] | (is_read_running[n] -> 0 : drop_bit)
#endif
  }
  if
  :: !(drop_mask[n] & drop_bit)
  :: d_step {
       (drop_mask[n] & drop_bit) && page[n] != READING &&
       !(page[n] == DIRTY && is_writeback_suspended[n]);
       write_back_page();
       page[n] = ABSENT; page_version[n] = 0; drop_mask[n] = drop_mask[n] & ~drop_bit
     }
  fi
}

/* CacheHooks::SetSize. */
inline refresh_kernel_size() {
  d_step { !is_size_mutex_held[n]; is_size_mutex_held[n] = true; size = CURRENT_SIZE(n) }
  d_step { kernel_size[n] = size; size = 0; is_size_mutex_held[n] = false }
#ifdef MUTATE_WAIT_FOR_SIZE_NOTIFICATION
  page[n] != READING
#endif
}

/* The kernel has locked the page. */
inline read_page() {
  d_step {
    is_read_running[n] = true;
#ifndef MUTATE_DROP_IGNORES_NEW_READ
    drop_mask[n] = 0
#endif
  }
#ifndef MUTATE_PAGE_KEY_AFTER_READ
  has_page_key[n] = true;
#endif
  do
  :: must_restart_read[n] = false;
     if
#ifdef MUTATE_WRITABLE_PAGES_WITHOUT_LOCK
     :: false ->
#else
     :: IS_WRITABLE(n) ->
#endif
        d_step { !is_mutex_held[n] && barrier[n] != CLOSED; is_mutex_held[n] = true }
        acquire_write_lock();
        d_step {
          has_writable_pages[n] = has_buffer[n]; is_mutex_held[n] = false;
          page_version[n] = buffer_version[n]; size = buffer_size[n];
          must_restart_read[n] = must_restart_read[n] || barrier[n] == CLOSED
        }
     :: else ->
        waiter_mask = waiter_mask | (1 << client);
        d_step {
#ifndef MUTATE_READ_PAGE_WHILE_LOCKED
          lock_holder == NO_NODE || has_buffer[n] || is_ended[n];
#endif
          waiter_mask = waiter_mask & ~(1 << client);
          page_version[n] = (has_buffer[n] -> buffer_version[n] : disk_version);
          size = CURRENT_SIZE(n)
        }
     fi;
#ifdef MUTATE_PAGE_KEY_AFTER_READ
     has_page_key[n] = true;
#endif
#ifndef MUTATE_NO_SIZE_BEFORE_PAGE
     d_step {
       !is_size_mutex_held[n];
       kernel_size[n] = (must_restart_read[n] -> kernel_size[n] : size)
     }
#endif
     if
     :: d_step { must_restart_read[n] && !is_ended[n]; size = 0 }
     :: d_step {
          !must_restart_read[n] || is_ended[n];
          assert(is_exempt[n] || kernel_size[n] == size);
          /* The READ of an ended incarnation fails instead of restarting. */
          page[n] = (must_restart_read[n] ||
                     (is_ended[n] && IS_WRITABLE(n) && !has_writable_pages[n]) -> ABSENT : CLEAN);
          is_read_running[n] = false; must_restart_read[n] = false; size = 0
        }
        break
     fi
  od
}

inline access_mapping() {
  do
  :: d_step { page[n] == ABSENT && !is_ended[n]; page[n] = READING; hold_mask[n] = hold_mask[n] & ~(1 << client) }
     read_page()
  :: d_step {
       HAS_PAGE(n) || is_ended[n];
       if
       :: call == STORE && HAS_PAGE(n) ->
          record_change(true); page_version[n]++; page[n] = DIRTY
       :: else -> assert(is_exempt[n] || page_version[n] == expected_version)
       fi;
       hold_mask[n] = hold_mask[n] & ~(1 << client)
     }
     break
  od
}

inline change_size(new_size) {
  buffer_size[n] = new_size;
#ifndef MUTATE_NO_RESTART_AFTER_OWN_SIZE_CHANGE
  must_restart_read[n] = is_read_running[n];
#endif
  if
  :: !is_ended[n] -> expected_size = buffer_size[n]; change_count[n]++
  :: else
  fi
}

/* One WRITE request. It is admitted during a release only while the barrier is blocked. */
inline send_write(is_last_part) {
  d_step {
#ifdef MUTATE_WRITE_AFTER_BARRIER
    barrier[n] != CLOSED;
#else
    barrier[n] == 0 || barrier[n] == BLOCKED;
#endif
    may_have_partial_write[n] = true
  }
  d_step { !is_mutex_held[n]; is_mutex_held[n] = true }
  acquire_write_lock();
  d_step {
#ifndef MUTATE_APPEND_BEYOND_SIZE
    /* An append at an offset beyond the size is left out, which size 0 stands for. */
    size = (call != WRITE && size > buffer_size[n] -> 0 : size);
#endif
    if
    :: has_buffer[n] && size != 0 ->
       record_change(page[n] == DIRTY);
       buffer_version[n]++;
       page_version[n] = (page[n] == ABSENT -> 0 : page_version[n] + 1);
       partial_writer = (is_ended[n] -> partial_writer : (is_last_part -> NO_NODE : n));
       if
       :: call != WRITE -> change_size(buffer_size[n] + 1)
       :: else
       fi
    :: else
    fi;
    is_mutex_held[n] = false
  }
}

/* PushSize. */
inline push_size() {
#ifndef MUTATE_NO_SIZE_PUSH
  refresh_peers(false)
#else
  skip
#endif
}

#ifdef MUTATE_FSYNC_RELEASES_WRITABLE_PAGES
#define MAY_RELEASE(n) true
#else
#define MAY_RELEASE(n) (!has_writable_pages[n])
#endif

inline sync_file() {
  d_step { !is_rwsem_held[n]; is_rwsem_held[n] = true; write_back_page() }
#ifdef MUTATE_PUSH_BEFORE_COMMIT
  push_size();
#endif
  d_step {
    !is_mutex_held[n];
    may_have_partial_write[n] = false;
    skips_push = is_first_commit_pending;
    commit_buffer(MAY_RELEASE(n))
  }
#ifndef MUTATE_PUSH_BEFORE_COMMIT
  if
  :: d_step { skips_push; skips_push = false }
  :: !skips_push -> push_size()
  fi;
#endif
#ifndef MUTATE_NO_PUSH_TO_OWN_KERNEL
  refresh_kernel_size();
#endif
  d_step { pushed_count[n] = change_count[n]; is_rwsem_held[n] = false }
}

proctype Client(byte client, n; short calls; byte remaining_count) {
  byte size, peer_mask;
  short call;
  bool skips_push;
  do
  :: remaining_count == 0 -> break
  :: atomic {
       remaining_count > 0;
       remaining_count--; running_count[n]++;
       if
       :: (calls & LOAD) && is_open[n] -> call = LOAD
       :: calls & STORE -> call = STORE
       :: calls & WRITE -> call = WRITE
       :: calls & APPEND -> call = APPEND
       :: calls & APPEND_FSYNC -> call = APPEND_FSYNC
       :: calls & TRUNCATE -> call = TRUNCATE
       :: calls & FSYNC -> call = FSYNC
       :: calls & READ -> call = READ
       :: calls & OPEN -> call = OPEN
       :: calls & CLOSE -> call = CLOSE
       fi
     }
     if
     :: call == LOAD || call == STORE -> access_mapping()
     :: d_step {
          (call == WRITE || call == APPEND || call == APPEND_FSYNC) && !is_rwsem_held[n];
          is_rwsem_held[n] = true; size = kernel_size[n]
        }
        /* A direct write invalidates its range before and after its requests. */
        d_step { page[n] != READING; write_back_page() }
        if
        :: call == WRITE -> send_write(false); send_write(true)
        :: else ->
           send_write(true);
           kernel_size[n] = (size >= kernel_size[n] -> size + 1 : kernel_size[n])
        fi;
        d_step { page[n] != READING; is_rwsem_held[n] = false; size = 0 }
        if
        :: call == APPEND_FSYNC -> sync_file()
        :: else
        fi
     :: call == FSYNC -> sync_file()
     :: d_step {
          call == TRUNCATE && !is_rwsem_held[n];
          is_rwsem_held[n] = true; is_writeback_suspended[n] = true
        }
#ifdef MUTATE_DEFER_TRUNCATION
        d_step { !is_mutex_held[n] && barrier[n] != CLOSED; is_mutex_held[n] = true }
#else
        d_step { !is_mutex_held[n]; is_mutex_held[n] = true }
#endif
        acquire_write_lock();
        d_step { change_size(1); commit_buffer(false); is_mutex_held[n] = false }
        push_size();
#ifdef MUTATE_TRUNCATION_REPLIES_WITH_OWN_SIZE
        kernel_size[n] = 1;
#else
        refresh_kernel_size();
#endif
        d_step {
          pushed_count[n] = change_count[n];
          is_rwsem_held[n] = false; is_writeback_suspended[n] = false
        }
     :: d_step { call == READ; write_back_page(); size = expected_version }
        d_step { epoch_mask = epoch_mask | (1 << client); waiter_mask = waiter_mask | (1 << client) }
        d_step {
          lock_holder == NO_NODE || lock_holder == n || !(epoch_mask & (1 << client));
          assert((has_buffer[n] -> buffer_version[n] : disk_version) >= size);
          epoch_mask = epoch_mask & ~(1 << client); waiter_mask = waiter_mask & ~(1 << client);
          size = 0
        }
     :: call == OPEN ->
#ifdef MUTATE_SIZE_KEY_AFTER_READ
        refresh_kernel_size();
        has_size_key[n] = true;
#else
        has_size_key[n] = true;
#ifndef MUTATE_OPEN_WITHOUT_FLUSH
        d_step { epoch_mask = epoch_mask | (1 << client); waiter_mask = waiter_mask | (1 << client) }
        d_step {
          lock_holder == NO_NODE || lock_holder == n || !(epoch_mask & (1 << client));
          epoch_mask = epoch_mask & ~(1 << client); waiter_mask = waiter_mask & ~(1 << client)
        }
#endif
        refresh_kernel_size();
#endif
        is_open[n] = true
     :: d_step { call == CLOSE; is_open[n] = false; page[n] = ABSENT; page_version[n] = 0 }
        d_step { has_size_key[n] = false; has_page_key[n] = false }
     fi;
     skip;
     d_step { running_count[n]--; call = 0 }
  od
}

/* Serves the refresh requests in node n's record. */
proctype RefreshServer(byte n) {
  byte size;
end_idle:
  do
  :: d_step {
       HAS_REQUEST(n) && !is_ended[n] && (has_size_key[n] || has_page_key[n]);
       running_count[n]++;
       for (loop_index : 0 .. CLIENT_COUNT - 1) {
         REQUEST(loop_index, n) = (REQUEST(loop_index, n) == POSTED -> SERVING : 0)
       }
     }
#ifdef MUTATE_SERVER_TAKES_FILE_MUTEX
     !is_mutex_held[n];
#endif
     if
     :: has_buffer[n]
     :: else -> drop_pages(1)
     fi;
     refresh_kernel_size();
     d_step {
       running_count[n]--;
       for (loop_index : 0 .. CLIENT_COUNT - 1) {
#ifdef MUTATE_NO_NONCE
         REQUEST(loop_index, n) = 0
#else
         REQUEST(loop_index, n) = (REQUEST(loop_index, n) == SERVING -> 0 : REQUEST(loop_index, n))
#endif
       }
     }
  od
}

/* Releases node n's write lock on request. */
proctype Writeback(byte n) {
end_idle:
  do
  :: d_step {
       has_buffer[n] && !is_ended[n] && waiter_mask != 0 && hold_mask[n] == 0;
       running_count[n]++;
#ifdef MUTATE_NO_BARRIER
       barrier[n] = CLOSED
#else
       barrier[n] = (may_have_partial_write[n] -> BLOCKED : CLOSED)
#endif
     }
     if
     :: barrier[n] == CLOSED
     :: d_step { barrier[n] == BLOCKED && !is_rwsem_held[n]; barrier[n] = PASSED }
        barrier[n] = CLOSED
     fi;
#ifndef MUTATE_RELEASE_WITHOUT_DROP
     if
     :: has_writable_pages[n] -> drop_pages(2)
     :: else
     fi;
#endif
     d_step {
       !is_mutex_held[n];
       has_writable_pages[n] = false; may_have_partial_write[n] = false;
       commit_buffer(true);
       barrier[n] = 0; running_count[n]--
     }
  od
}

/* Node n is taken over at any step, keeps running, and rejoins once its calls have ended. */
proctype Takeover(byte n) {
  byte size;
  d_step {
    is_ended[n] = true; is_exempt[n] = true;
    if
    :: lock_holder == n ->
       lock_holder = NO_NODE; partial_writer = NO_NODE;
       expected_version = disk_version; expected_size = disk_size
    :: else
    fi;
    /* No fsync acknowledges a size change that the node had not pushed. */
    change_count[2] = change_count[2] + (change_count[n] != pushed_count[n])
  }
  d_step {
    running_count[n] == 0;
#ifndef MUTATE_KEEP_NODE_ID
    page[n] = (has_writable_pages[n] -> ABSENT : page[n]);
#endif
    has_buffer[n] = false; has_writable_pages[n] = false; may_have_partial_write[n] = false;
    has_page_key[n] = false; has_size_key[n] = false; is_ended[n] = false
  }
  d_step { has_page_key[n] = true; has_size_key[n] = true }
#ifndef MUTATE_NO_REFRESH_AFTER_REJOIN
  drop_pages(4);
  refresh_kernel_size();
#endif
  is_exempt[n] = false
}

init {
  atomic {
    for (loop_index : 0 .. NODE_COUNT - 1) {
      is_open[loop_index] = !((CLOSED_NODES >> loop_index) & 1);
      has_size_key[loop_index] = is_open[loop_index];
      run RefreshServer(loop_index);
      run Writeback(loop_index)
    }
#ifdef CREATED_LOCKED
    is_first_commit_pending = true; lock_holder = 1; has_buffer[1] = true; buffer_size[1] = 2;
#endif
    run Client(0, 0, CALLS_0, COUNT_0);
    run Client(1, 1, CALLS_1, COUNT_1);
#ifdef CALLS_2
    run Client(2, NODE_2, CALLS_2, COUNT_2);
#endif
#ifdef CALLS_3
    run Client(3, NODE_3, CALLS_3, COUNT_3);
#endif
#ifdef TAKEOVER
    run Takeover(0)
#endif
  }
#define IS_SIZE_WRONG(n) (is_open[n] && !is_exempt[n] && kernel_size[n] != expected_size)
end_monitor:
  d_step {
    change_count[0] == pushed_count[0] && change_count[1] == pushed_count[1] &&
    change_count[2] == pushed_count[2] &&
    (IS_SIZE_WRONG(0) || IS_SIZE_WRONG(1) || IS_SIZE_WRONG(NODE_COUNT - 1));
    assert(kernel_size[0] == expected_size && kernel_size[1] == expected_size &&
           kernel_size[NODE_COUNT - 1] == expected_size)
  }
}
