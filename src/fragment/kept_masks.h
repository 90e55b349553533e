// The bitmaps of a run's rows that pass the conditions that are asked for most. One is an eighth of
// the narrowest column, and is read without opening any.
// Thread-safety: any thread.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/cache.h"
#include "base/work_vector.h"
#include "fragment/bits.h"

namespace shellcube::fragment {

struct KeptMask {
  // Only one in which some rows pass and some fail has words.
  struct InFragment {
    std::uint32_t rows = 0;  // That pass.
    std::uint32_t first_word = 0;
  };

  std::string condition;
  double bytes_a_row = 0;  // That it spares reading.
  absl::InlinedVector<InFragment, 8> fragments;
  WorkVector<Word> words;
};

// The place of all the conditions whose hashes meet in it. It follows the last one that came, until
// that has cost enough to earn its mask.
class MaskSlot {
 public:
  // Null unless it has this condition's.
  [[nodiscard]] std::shared_ptr<const KeptMask> Find(std::string_view condition,
                                                     std::uint64_t hash);
  // Notes that the condition was applied to so many words, with its mask or without.
  void Note(std::uint64_t hash, std::size_t words, double bytes_a_row);
  // Gives null unless the condition has already cost more than applying it to `words` would, and
  // the cache has room for them.
  std::shared_ptr<const KeptMask> MakeIfDue(std::uint64_t hash, std::size_t words,
                                            absl::FunctionRef<KeptMask()> make);

 private:
  // Threads may lose one another's counts. Only the mask's own condition says whose it is.
  std::atomic<std::uint64_t> hash_ = 0;
  std::atomic<std::uint64_t> words_ = 0;
  cache::Slot<KeptMask> slot_;
};

class KeptMasks {
 public:
  // A smaller run's columns are read in about the time that finding a mask takes.
  static constexpr std::size_t kLeastRows = 1 << 14;

  MaskSlot& For(std::uint64_t hash) { return slots_.at(hash % slots_.size()); }

 private:
  // If all were full they would take 64 bytes a fact, which is about a node's whole cache.
  std::array<MaskSlot, 512> slots_;
};

}  // namespace shellcube::fragment
