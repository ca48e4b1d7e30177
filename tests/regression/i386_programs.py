"""Builds 32-bit programs that need no C library."""

import platform

from framework import CaseSkipped
from harness import write_file

PROLOGUE = """
static long InvokeSystemCall(long number, long first, long second, long third) {
  long result;
  __asm__ volatile("int $0x80"
                   : "=a"(result)
                   : "a"(number), "b"(first), "c"(second), "d"(third)
                   : "memory");
  return result;
}
enum { kExit = 1, kOpen = 5, kFcntl64 = 221 };
static long RunProgram(void);
void _start(void) { InvokeSystemCall(kExit, RunProgram(), 0, 0); }
"""


def build_i386_program(cluster, body):
    """Returns the path of a program whose exit code is the result of the C statements `body`."""
    if platform.machine() != "x86_64":
        raise CaseSkipped("the machine is not x86-64")
    program = f"{cluster.directory}/i386_program"
    write_file(f"{program}.c", f"{PROLOGUE}static long RunProgram(void) {{ {body} }}".encode())
    options = ("-m32", "-static", "-nostdlib", "-fno-pie", "-fno-stack-protector")
    cluster.run_command("gcc", *options, "-o", program, f"{program}.c").check_returncode()
    return program
