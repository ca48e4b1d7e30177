#include "device/tcp/wire_protocol.h"

#include <sodium.h>

#include <cstdlib>

namespace diskbound::wire {

std::string GetTokenFromEnvironment() {
  const char* token = std::getenv(kTokenVariable);
  return token == nullptr ? "" : token;
}

Proof ComputeProof(std::string_view token, const Challenge& challenge,
                   std::string_view initiator_name) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, TextToBytes(token).data(), token.size());
  crypto_auth_hmacsha256_update(&state, challenge.data(), challenge.size());
  crypto_auth_hmacsha256_update(&state, TextToBytes(initiator_name).data(), initiator_name.size());
  Proof proof;
  crypto_auth_hmacsha256_final(&state, proof.data());
  return proof;
}

}  // namespace diskbound::wire
