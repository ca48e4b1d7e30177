/* One slot's sector in one row of the key table.
 *
 * Two incarnations own the slot in turn. Each acquires and releases keys, and writes the sector by
 * compare-and-write. A copy of its last command can execute again at any time. The first
 * incarnation is taken over at any step, and is never fenced. The sector can be damaged once.
 *
 * The invariant: while the owner relies on a key, the sector is damaged, or names the owner and
 * contains the key. file_keys.pml assumes this.
 */
#define MAX_WRITE_COUNT 2
#define DAMAGED 255
/* `number` stands for the nonce. */
#define IMAGE(incarnation, number, keys) ((incarnation) * 16 + (number) * 4 + (keys))
#define HOLDER(image) ((image) / 16)
#define KEYS_OF(image, incarnation) (HOLDER(image) == (incarnation) -> (image) % 4 : 0)

byte sector;
byte stray_expected[3], stray_desired[3];
byte referenced_keys[3], stored_keys[3], used_keys[3];
byte owner = 1;
bool was_damaged;

proctype Opener(byte incarnation, key) {
end_idle:
  do
  :: referenced_keys[incarnation] = referenced_keys[incarnation] | key;
end_wait:
     d_step {
       stored_keys[incarnation] & key;
       used_keys[incarnation] = used_keys[incarnation] | key
     }
     d_step {
       used_keys[incarnation] = used_keys[incarnation] & ~key;
       referenced_keys[incarnation] = referenced_keys[incarnation] & ~key
     }
  od
}

proctype RowWriter(byte incarnation) {
  byte image, desired, write_count;
  bool is_swapped;
  do
  :: write_count == MAX_WRITE_COUNT -> break
  :: else ->
     if
     :: is_swapped
     :: else ->
        image = sector;
#ifndef MUTATE_NO_OWNERSHIP_CHECK
        if
        :: HOLDER(image) > incarnation && owner != incarnation -> break
        :: else
        fi
#endif
     fi;
     d_step {
       write_count++;
       desired = IMAGE(incarnation, write_count, referenced_keys[incarnation]);
       stray_expected[incarnation] = image; stray_desired[incarnation] = desired;
#if defined(MUTATE_STORED_WHEN_SENT)
       stored_keys[incarnation] = referenced_keys[incarnation]
#elif !defined(MUTATE_USE_KEY_DURING_REMOVAL)
       stored_keys[incarnation] = stored_keys[incarnation] & referenced_keys[incarnation]
#endif
     }
     d_step { is_swapped = sector == image; sector = (is_swapped -> desired : sector) }
     d_step {
       image = (is_swapped -> desired : 0); desired = 0;
       stored_keys[incarnation] = KEYS_OF(image, incarnation)
     }
  od
}

proctype Lun() {
end_idle:
  do
  :: d_step { stray_desired[1] != 0 && sector == stray_expected[1]; sector = stray_desired[1] }
  :: d_step { stray_desired[2] != 0 && sector == stray_expected[2]; sector = stray_desired[2] }
#ifdef MUTATE_PLAIN_WRITES
  :: d_step { stray_desired[1] != 0; sector = stray_desired[1] }
#endif
  :: d_step { !was_damaged; was_damaged = true; sector = DAMAGED }
  :: d_step {
       used_keys[owner] != 0 && sector != DAMAGED;
       assert((KEYS_OF(sector, owner) & used_keys[owner]) == used_keys[owner])
     }
  od
}

init {
  atomic { run Lun(); run Opener(1, 1); run Opener(1, 2); run RowWriter(1) }
  atomic { owner = 2; run Opener(2, 1); run RowWriter(2) }
}
