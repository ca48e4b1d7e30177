// Writes "A" to its standard output with RWF_APPEND, through AIO if USES_AIO is 1, and exits with 0
// after a success. It needs no C library, so that gcc builds it without multilib.
typedef unsigned long long uint64;

enum { kExit = 1, kIoSetup = 245, kIoGetEvents = 247, kIoSubmit = 248, kPwritev2 = 379 };
enum { kAioPwritev = 8, kAppendFlag = 0x10 };

struct ControlBlock {
  uint64 data;
  unsigned key, flags;
  unsigned short opcode, priority;
  unsigned descriptor;
  uint64 buffer, count, offset, unused[2];
};

static long InvokeSystemCall(long number, const long arguments[6]) {
  long result = (long)&arguments[5];
  static long stored_number;
  stored_number = number;
  __asm__ volatile("push %%ebp; mov (%%eax), %%ebp; mov %1, %%eax; int $0x80; pop %%ebp"
                   : "+a"(result)
                   : "m"(stored_number), "b"(arguments[0]), "c"(arguments[1]), "d"(arguments[2]),
                     "S"(arguments[3]), "D"(arguments[4])
                   : "memory");
  return result;
}

static long WriteData(void) {
  const long vector[2] = {(long)"A", 1};
  if (!USES_AIO) {
    return InvokeSystemCall(kPwritev2, (long[6]){1, (long)vector, 1, 0, 0, kAppendFlag});
  }
  static long context;
  static struct ControlBlock block = {
      .flags = kAppendFlag, .opcode = kAioPwritev, .descriptor = 1, .count = 1};
  static struct ControlBlock* blocks[] = {&block};
  static uint64 event[4];
  block.buffer = (unsigned long)vector;
  InvokeSystemCall(kIoSetup, (long[6]){1, (long)&context});
  if (InvokeSystemCall(kIoSubmit, (long[6]){context, 1, (long)blocks}) == 1) {
    InvokeSystemCall(kIoGetEvents, (long[6]){context, 1, 1, (long)event});
  }
  return event[2];
}

void _start(void) { InvokeSystemCall(kExit, (long[6]){WriteData() != 1}); }
