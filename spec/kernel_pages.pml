/* kKernelPagesKey: a holder that fills its kernel's cache, against `evict`. The holder may be cut
 * off at any step. No journal may be closed while its owner's kernel has pages. */

bool is_slot_live = true;
bool has_key;
bool has_pages;
bool has_expired;  /* No heartbeat has been accepted for Timing::renewal_overdue_time. */
bool is_closed;

active proctype Holder() {
end:
  do
  :: has_key = true;
#ifndef MUTATE_NO_SLOT_READ
     if :: is_slot_live :: else -> break fi;
#endif
     atomic { has_pages = !has_expired; assert(!has_pages || !is_closed) };
     if :: !is_slot_live -> break :: has_pages = false fi;
     has_key = false
  od;
  /* The rejoin. */
#ifndef MUTATE_REJOIN_BEFORE_DROP
  has_pages = false;
#endif
  atomic { is_closed = true; assert(!has_pages) }
}

active proctype Evictor() {
  is_slot_live = false;
#ifndef MUTATE_NO_WAIT
  /* The slot accepts no more heartbeats, so the pages expire during the wait. */
  if :: has_key -> atomic { has_expired = true; has_pages = false } :: else fi;
#endif
  atomic { is_closed = true; assert(!has_pages) }
}
