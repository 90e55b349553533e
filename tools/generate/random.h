// Randomness that is the same on every machine and compiler, and can be drawn in any order.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace shellcube::generate {

// The draw numbered `index` in the stream named `stream`.
constexpr std::uint64_t Draw(std::uint64_t stream, std::uint64_t index) {
  return Mix(stream + (index + 1) * 0x9e3779b97f4a7c15);
}

constexpr std::uint64_t StreamNamed(std::string_view name) {
  std::uint64_t stream = 0;
  for (const char letter : name) stream = Draw(stream, static_cast<unsigned char>(letter));
  return stream;
}

// Maps a draw to [0, 1).
constexpr double Fraction(std::uint64_t draw) { return static_cast<double>(draw >> 11) * 0x1p-53; }

class Random {
 public:
  explicit Random(std::uint64_t stream) : stream_(Mix(stream)) {}

  std::uint64_t Next() { return Draw(stream_, drawn_++); }
  double Uniform() { return Fraction(Next()); }
  bool Chance(double probability) { return Uniform() < probability; }
  std::size_t Below(std::size_t limit) { return Next() % limit; }
  std::size_t Between(std::size_t low, std::size_t high) { return low + Below(high - low + 1); }

  template <class T>
  const T& Pick(const std::vector<T>& items) {
    return items[Below(items.size())];
  }

  template <class T>
  void Shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[Below(left)]);
    }
  }

 private:
  std::uint64_t stream_;
  std::uint64_t drawn_ = 0;
};

// 1, 1/2^exponent, 1/3^exponent and so on.
std::vector<double> ZipfWeights(std::size_t count, double exponent);

// Picks an index in proportion to its weight, in constant time (Walker's alias method).
class WeightedChoice {
 public:
  WeightedChoice() = default;
  // Requires: some weight is positive.
  explicit WeightedChoice(std::span<const double> weights);

  [[nodiscard]] std::uint32_t Pick(std::uint64_t draw) const {
    const auto index = static_cast<std::uint32_t>(((draw >> 32) * slots_.size()) >> 32);
    const Slot slot = slots_[index];
    return static_cast<std::uint32_t>(draw) < slot.keep_below ? index : slot.alias;
  }

 private:
  struct Slot {
    std::uint32_t keep_below;
    std::uint32_t alias;
  };
  std::vector<Slot> slots_;
};

}  // namespace shellcube::generate
