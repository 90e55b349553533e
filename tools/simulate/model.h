// The simulated table, as plain rows. Answers are checked against these.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace shellcube::simulate {

inline constexpr const char* kTable = "visits";
inline constexpr const char* kOtherTable = "other";  // It has no facts.
inline constexpr int kCodes = 3;

struct Fact {
  int person = 0;
  int night = 0;  // Each batch has one of its own.
  int site = 0;   // It is loaded as text.
  int code = 0;
  std::int64_t cost = 0;
};

struct Model {
  std::vector<Fact> facts;
  std::set<int> nights;  // All that were ever loaded.
  std::set<int> withdrawn;
  std::map<std::string, std::vector<Fact>> releases;
  std::set<std::string> objects;  // Those that come and go under one name: see ObjectsIn.
};

// What a command's commit does.
using Edit = std::function<void(Model&)>;

}  // namespace shellcube::simulate
