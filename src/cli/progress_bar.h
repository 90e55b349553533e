#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <thread>

namespace shellcube::cli {

// While it lives, draws a command's progress on standard error, if that is a terminal.
class ProgressBar {
 public:
  struct State {
    std::uint64_t percent = 0;
    std::string text;
  };

  // `look` is called on another thread.
  explicit ProgressBar(std::function<State()> look);

 private:
  std::jthread painter_;
};

}  // namespace shellcube::cli
