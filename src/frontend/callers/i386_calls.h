// Translates the system calls of 32-bit x86 programs, which have numbers of their own.
#pragma once

#include "frontend/callers/system_call.h"

namespace diskbound {

// Whether `thread_id`, which sleeps in a call with these registers, has made an i386 call. May
// block.
bool IsI386Call(pid_t thread_id, uint64_t stack_pointer, uint64_t program_counter);

// Returns the native call with the effect of `call`. Its number is -1 if `call` is not decoded.
SystemCall TranslateI386Call(SystemCall call);

}  // namespace diskbound
