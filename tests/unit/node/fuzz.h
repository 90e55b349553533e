// Feeds a parser mutations of a valid input. SHELLCUBE_FUZZ_ROUNDS and SHELLCUBE_FUZZ_SEED make a
// longer or another run. It finds most under the sanitizers.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <memory>
#include <random>
#include <string>

#include "base/bytes.h"

namespace shellcube::fuzz {

inline std::uint64_t Setting(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? otherwise : std::stoull(text);
}

inline std::uint64_t Seed() { return Setting("SHELLCUBE_FUZZ_SEED", 1); }

class Mutator {
 public:
  explicit Mutator(std::uint64_t seed) : random_(seed) {}

  std::string Mutate(std::string bytes) {
    for (std::size_t edits = 1 + Below(3); edits > 0 && !bytes.empty(); --edits) Edit(bytes);
    return bytes;
  }

 private:
  std::size_t Below(std::size_t limit) { return random_() % limit; }

  // Headers and directories are at the ends.
  std::size_t Place(std::size_t size) {
    const std::size_t near = Below(std::min(size, std::size_t{8} << Below(9)));
    return std::array{near, size - 1 - near, Below(size)}[Below(3)];
  }

  void Edit(std::string& bytes) {
    const std::size_t at = Place(bytes.size());
    const std::size_t length = std::min(1 + Below(10), bytes.size() - at);
    const char extreme = std::array<char, 4>{0, 1, 127, -1}[Below(4)];
    switch (Below(16)) {
      case 0:
        bytes.resize(at);
        break;
      case 1:
        bytes.erase(at, length);
        break;
      case 2:
        bytes.insert(at, length, extreme);
        break;
      case 3:
      case 4:
        bytes.replace(at, length, length, extreme);
        break;
      case 5:
        bytes.replace(at, length, bytes.substr(Below(bytes.size() - length + 1), length));
        break;
      case 6:
      case 7:
      case 8:
        bytes[at] = static_cast<char>(bytes[at] + Below(5) - 2);
        break;
      default:
        bytes[at] = static_cast<char>(bytes[at] ^ (1 << Below(8)));
    }
  }

  std::mt19937_64 random_;
};

// An aligned copy with nothing after it, so that a sanitizer sees any read past the end.
inline Bytes Exact(std::string_view bytes) {
  const std::shared_ptr<char[]> copy(new char[bytes.size()]);  // NOLINT
  std::memcpy(copy.get(), bytes.data(), bytes.size());
  return {.view = {copy.get(), bytes.size()}, .owner = copy};
}

// `accepts` must return, whatever it is given. It must accept `valid`, and refuse some mutation.
inline void Fuzz(const std::string& valid, const std::function<bool(const Bytes&)>& accepts) {
  ASSERT_TRUE(accepts(Exact(valid)));
  Mutator mutator(Seed() + valid.size());
  std::size_t refused = 0;
  for (std::uint64_t round = Setting("SHELLCUBE_FUZZ_ROUNDS", 1000); round > 0; --round) {
    refused += accepts(Exact(mutator.Mutate(valid))) ? 0 : 1;
  }
  EXPECT_GT(refused, 0);
}

}  // namespace shellcube::fuzz
