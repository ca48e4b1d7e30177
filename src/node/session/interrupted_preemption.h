// Finishes a preemption whose sender has died or has had no answer.
#pragma once

#include "node/transaction/transaction_runner.h"
#include "protocol/fencing.h"

namespace diskbound {

// A target removes a key before it has ended the key's commands. If that may hold for `victim`,
// waits for another recoverer to close the journal, and after a command timeout resets the LUN.
// Succeeds without proof if the resets keep failing, so the caller must quarantine the slot.
Task<Status> EndAcceptedCommands(TransactionRunner& runner, const FencingAccess& access,
                                 Slot victim);

}  // namespace diskbound
