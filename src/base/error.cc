#include "base/error.h"

#include <cstdio>
#include <cstdlib>
#include <print>

namespace shellcube {

void Panic(std::string_view what, std::source_location where) {
  std::println(stderr, "{}:{}: {}", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace shellcube
