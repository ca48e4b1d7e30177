/* Images, and the state that the models of deferred intents share. */

#define BIT(index) (1 << (index))
#define MAX(first, second) ((first) > (second) -> (first) : (second))

/* Stamps. 1 to 4 are the owner's sequence numbers, and those from 8 are nonces of plain images. */
#define FSYNC 1
#define RENAME 2
#define CREATE 3
#define LATER 4
#define FIRST_PEER_STAMP 5
#define LAST_PEER_STAMP 6
#define FIRST_NONCE 8
#define IS_OWNER_STAMP(stamp) ((stamp) <= LATER)

#define RECORD_IMAGE(stamp, body, previous) ((stamp) << 12 | (body) << 6 | (previous))
#define STAMP(image) ((image) >> 12)
#define BODY(image) ((image) >> 6 & 63)
#define PREVIOUS(image) ((image) & 63)
#define IS_INTENT(image) (STAMP(image) >= 1 && STAMP(image) <= LAST_PEER_STAMP)

#define OWNER_JOURNAL RECORD_COUNT
#define JOURNAL_IMAGE(uncommitted, pruned, horizon, last) \
  ((uncommitted) << 10 | (pruned) << 7 | (horizon) << 4 | (last) << 1)
#define IS_CLOSED(journal) ((journal) & 1)
#define LAST(journal) ((journal) >> 1 & 7)
#define HORIZON(journal) ((journal) >> 4 & 7)
#define MAX_PRUNED(journal) ((journal) >> 7 & 7)
#define WITH_HORIZON(journal, horizon) ((journal) & ~(7 << 4) | (horizon) << 4)
#define IS_COMMITTED(journal, sequence) \
  ((sequence) <= LAST(journal) && ((journal) >> 10 & BIT(sequence)) == 0)
#define IS_ABORTED(journal, sequence) \
  (!IS_COMMITTED(journal, sequence) && (IS_CLOSED(journal) || (sequence) <= HORIZON(journal)))
#define IS_PENDING(journal, sequence) \
  (!IS_COMMITTED(journal, sequence) && !IS_ABORTED(journal, sequence))
#define MAY_BE_PRUNED(sequence) \
  (IS_COMMITTED(journal, sequence) && !is_journal_older && (sequence) <= MAX_PRUNED(journal))

/* Each transaction of the peer has an outcome sector of its own. */
#define PEER_JOURNAL(stamp) (RECORD_COUNT + 1 + (stamp) - FIRST_PEER_STAMP)
#define PENDING 0
#define COMMITTED 1
#define ABORTED 2

#define IS_COMMITTED_NOW(stamp) \
  (IS_OWNER_STAMP(stamp) -> IS_COMMITTED(disk[OWNER_JOURNAL], stamp) \
                          : disk[PEER_JOURNAL(stamp)] == COMMITTED)
#define CURRENT_VALUE(sector) \
  (IS_INTENT(disk[sector]) && !IS_COMMITTED_NOW(STAMP(disk[sector])) -> PREVIOUS(disk[sector]) \
                                                                      : BODY(disk[sector]))

#define NODE_VARIABLES int image; int journal; byte value; bool is_journal_older; bool is_success

int disk[RECORD_COUNT + 3];

/* Ghost state, with one bit per stamp. A reply has shown that a forbidden commit never lands. */
byte requested_mask = BIT(FIRST_PEER_STAMP) | BIT(LAST_PEER_STAMP);
byte committed_mask;
byte forbidden_mask;
bool is_taken_over;
/* The LUN refuses the owner's commands, the delayed ones included. */
bool is_fenced;
