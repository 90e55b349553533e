// Bugs that a run can be given, to show that the referee would catch them.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace shellcube::simulate {

enum class Bug : std::uint8_t {
  kNone,
  kCommitsAgain,
  kOvertakes,
  kIgnoresPins,
};

std::map<std::string, Bug> BugsByName();

inline Bug planted = Bug::kNone;

}  // namespace shellcube::simulate
