#include "testing/disk_server/control_messages.h"

namespace diskbound::disk_server {

Counters& Counters::operator+=(const Counters& other) {
  for (const auto field : {&Counters::reads, &Counters::writes, &Counters::caws,
                           &Counters::miscompares, &Counters::read_bytes, &Counters::written_bytes,
                           &Counters::reservation_conflicts, &Counters::aborts, &Counters::failures,
                           &Counters::transfer_busy_ns, &Counters::caw_busy_ns}) {
    this->*field += other.*field;
  }
  return *this;
}

}  // namespace diskbound::disk_server
