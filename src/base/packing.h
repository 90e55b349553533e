// A compact sequential encoding for numbers, strings and arrays of integers.
//
// A number is a varint, zigzagged if signed. An array is cut into blocks of 128 integers, each
// stored as its minimum (signed), a width in bits (one byte), and every integer's excess over the
// minimum at that width, lowest bit first. Arrays don't carry their length.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/column.h"
#include "base/work_vector.h"

namespace shellcube {

inline constexpr std::size_t kPackedBlock = 128;

class Packer {
 public:
  void Number(std::uint64_t number);
  void Signed(std::int64_t number);
  void Text(std::string_view text);
  void Ints(std::span<const std::int64_t> values);
  // The low halves, then whether any needs more than 64 bits, and if so the high halves.
  void WideInts(std::span<const Int128> values);
  // Whether any is set, and if so a bit for each. Requires: each is 0 or 1.
  void Flags(std::span<const std::uint8_t> flags);
  void Values(const Column& column);  // Ints, then Flags.

  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  std::string Finish() && { return std::move(bytes_); }

 private:
  void Block(std::span<const std::int64_t> values);
  void MakeRoomFor(std::size_t more);  // A checkpoint, if it grows.

  std::string bytes_;
};

// Reads what a Packer wrote, from bytes that may be damaged. After a failure, numbers are 0 and
// arrays are empty, so check ok() before indexing one. No array is longer than 64 times the input.
class Unpacker {
 public:
  explicit Unpacker(std::string_view bytes) : rest_(bytes), max_count_(bytes.size() * 64) {}

  std::uint64_t Number();
  std::int64_t Signed();
  std::string_view Text();
  WorkVector<std::int64_t> Ints(std::size_t count);
  WorkVector<Int128> WideInts(std::size_t count);
  WorkVector<std::uint8_t> Flags(std::size_t count);
  Column Values(std::size_t count);

  // From now on, each array gives only its elements at these positions, and skips the others.
  // Requires: they ascend, are below every later `count`, and outlive this.
  void Select(std::span<const std::uint32_t> positions) { selected_ = positions; }
  // Passes over Ints, and gives a least and a greatest value that each block could hold.
  WorkVector<std::pair<std::int64_t, std::int64_t>> Bounds(std::size_t count);

  // Fails unless `condition` holds, and returns ok().
  bool Require(bool condition);
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool finished() const { return ok_ && rest_.empty(); }

 private:
  std::string_view Take(std::size_t bytes);
  struct Block;
  Block NextBlock(std::size_t count);

  std::optional<std::span<const std::uint32_t>> selected_;
  std::string_view rest_;
  std::size_t max_count_;
  bool ok_ = true;
};

}  // namespace shellcube
