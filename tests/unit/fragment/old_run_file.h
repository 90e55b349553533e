// A SCRUN001 of 4,200 random facts, with each of that format's ways to store a column. The
// build puts it beside the tests' programs.
#pragma once

#include <filesystem>
#include <string>

#include "base/file.h"

namespace shellcube::testing {

inline std::string OldRun() {
  const auto program = std::filesystem::read_symlink("/proc/self/exe");
  return ReadFile(program.parent_path() / "scrun001.run").value();
}

}  // namespace shellcube::testing
