// The hard mix, and the day mix that adds studies to it: an endless series of sessions, in fixed
// memory.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "workload/classes.h"

namespace shellcube::workload {

// Every stretch of the series has each class in its share. A session is drawn again if it holds a
// statement that was given before.
//
// Thread-safety: one owner at a time.
class HardMix {
 public:
  // Requires: `mix` is "hard" or "day".
  static std::vector<std::string> ClassesIn(std::string_view mix);
  static std::vector<std::string> ClassesBeside();
  // What each connection must run before statements of the class.
  static Statements SetupOf(std::string_view query_class);

  // The series of only these classes. `sample` must outlive it.
  static Result<HardMix> Of(const generate::Rows& sample, std::uint64_t seed,
                            const std::vector<std::string>& classes);

  struct Drawn {
    std::string_view query_class;  // Lives for ever.
    Statements statements;
  };
  Drawn Next();

 private:
  struct Source {
    std::string_view name;
    double share;
    std::function<Statements(Analyst&)> make;
    Analyst analyst;
    std::size_t given = 0;
  };

  HardMix() = default;

  std::vector<Source> sources_;
  std::vector<bool> seen_;  // By a statement's hash.
};

}  // namespace shellcube::workload
