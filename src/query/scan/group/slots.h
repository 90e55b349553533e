// Finds each row's slot in a pb::Screen.
#pragma once

#include <cstdint>
#include <vector>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/group/key_reader.h"
#include "query/scan/group/key_table.h"
#include "query/scan/group/mixed_radix.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads.
struct SlotPlan {
  // `screen` has passed Validate, and must outlive this.
  explicit SlotPlan(const pb::Screen& screen);

  const pb::Screen& screen;
  MixedRadix radix;
  KeyTable candidates;
  // If the screen is a filter, the wanted slots' bits. With few among very many, slots share a bit.
  WorkVector<Word> wanted;
};

class SlotReader {
 public:
  // It is shown the hashes and slots of a few rows at a time.
  using UseHashes = absl::FunctionRef<void(std::span<const std::uint64_t>, const std::uint32_t*)>;

  // `plan` must outlive this.
  explicit SlotReader(const SlotPlan& plan);

  void Bind(Source& source);
  // These give scratch memory: a slot for each chosen row, and the block's rows that are wanted.
  Result<const std::uint32_t*> Read(Selection& selection, UseHashes use = Ignore);
  Result<const Word*> Wanted(Selection& selection);

 private:
  static void Ignore(std::span<const std::uint64_t> /*hashes*/, const std::uint32_t* /*slots*/) {}

  const SlotPlan& plan_;
  std::vector<KeyReader> keys_;
  std::vector<Digits> digits_;
};

}  // namespace shellcube::query::scan
