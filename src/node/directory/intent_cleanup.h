// Replaces a committed intent by a plain image, which peers can use without reading the journal. It
// affects speed only.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

// If `transaction` commits, cleans the record at `address` up in the background.
void ScheduleIntentCleanup(TransactionRunner& runner, Transaction& transaction,
                           RecordAddress address);

}  // namespace diskbound
