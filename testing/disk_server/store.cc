#include "testing/disk_server/store.h"

#include <sodium.h>

namespace diskbound::disk_server {

uint64_t GenerateNonce() {
  uint64_t nonce = 0;
  randombytes_buf(&nonce, sizeof(nonce));
  return nonce;
}

}  // namespace diskbound::disk_server
