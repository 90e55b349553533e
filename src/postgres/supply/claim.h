// A backend's hold on supplied rows at its gateway.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Make it with Own. The gateway lets the rows go at this backend's first request after it has gone,
// so a loop or a long transaction doesn't pile them up.
class Claim {
 public:
  // Requires: the version is pinned.
  explicit Claim(std::uint64_t version);
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim();

  // Completes the request, sends it, and raises any failure. Requires: it is in an arena.
  const pb::SupplyReply& Ask(pb::BackendRequest& request) const;

 private:
  const std::uint64_t version_;
  const std::uint64_t number_;
};

}  // namespace shellcube::postgres
