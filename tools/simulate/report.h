// What a seed's run tells the program that started it.
#pragma once

#include <array>
#include <cstdint>
#include <format>
#include <string_view>

namespace shellcube::simulate {

// It is in shared memory.
struct Report {
  std::uint64_t hash = 0;
  std::uint64_t seconds = 0;
  std::uint64_t faults = 0;
  std::uint64_t versions = 0;
  std::uint64_t commands = 0;
  std::uint64_t answers = 0;
  std::array<char, 1000> failure{};
};

inline Report* report = nullptr;

// Ends the run as a failure.
[[noreturn]] void Stop(std::string_view failure);

template <class... Values>
void Require(bool holds, std::format_string<Values...> otherwise, Values&&... values) {
  if (!holds) Stop(std::format(otherwise, std::forward<Values>(values)...));
}

}  // namespace shellcube::simulate
