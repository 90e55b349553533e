#include "cli/progress_bar.h"

#include <unistd.h>

#include <condition_variable>
#include <indicators/progress_bar.hpp>
#include <iostream>

namespace shellcube::cli {
namespace {

void Paint(const std::stop_token& stop, const std::function<ProgressBar::State()>& look) {
  namespace option = indicators::option;
  indicators::ProgressBar bar(option::BarWidth(24), option::ShowElapsedTime(true),
                              option::Stream(std::cerr));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  do {
    const ProgressBar::State state = look();
    bar.set_option(option::PostfixText(state.text));
    bar.set_progress(std::min<std::uint64_t>(state.percent, 98));  // At 100 it would end its line.
    never.wait_for(lock, stop, std::chrono::milliseconds(100), [] { return false; });
  } while (!stop.stop_requested());
  std::cerr << "\r\x1b[K";
}

}  // namespace

ProgressBar::ProgressBar(std::function<State()> look) {
  if (isatty(STDERR_FILENO) != 0) painter_ = std::jthread(Paint, std::move(look));
}

}  // namespace shellcube::cli
