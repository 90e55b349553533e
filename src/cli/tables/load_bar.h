#pragma once

#include <thread>

#include "load/load.h"

namespace shellcube::cli {

// While it lives, draws a load's progress on standard error, if that is a terminal.
class LoadBar {
 public:
  explicit LoadBar(const load::LoadProgress& progress);

 private:
  std::jthread painter_;
};

}  // namespace shellcube::cli
