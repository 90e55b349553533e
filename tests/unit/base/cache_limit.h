// Gives the process a cache while it lives.
#pragma once

#include "base/cache.h"

namespace shellcube::testing {

struct CacheLimit {
  explicit CacheLimit(std::size_t bytes = SIZE_MAX) { cache::SetLimit(bytes); }
  CacheLimit(const CacheLimit&) = delete;
  CacheLimit& operator=(const CacheLimit&) = delete;
  ~CacheLimit() { cache::SetLimit(0); }
};

}  // namespace shellcube::testing
