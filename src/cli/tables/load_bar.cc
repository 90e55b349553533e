#include "cli/tables/load_bar.h"

#include <unistd.h>

#include <condition_variable>
#include <indicators/progress_bar.hpp>
#include <iostream>

#include "cli/tables/table_session.h"

namespace shellcube::cli {
namespace {

using Stage = load::LoadProgress::Stage;

std::string_view NameOf(Stage stage) {
  constexpr std::string_view kNames[] = {"starting", "reading", "waiting for the other parts",
                                         "building", "committing"};
  return kNames[std::to_underlying(stage)];
}

void Paint(const std::stop_token& stop, const load::LoadProgress& progress) {
  namespace option = indicators::option;
  indicators::ProgressBar bar(option::BarWidth(24), option::ShowElapsedTime(true),
                              option::Stream(std::cerr));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  do {
    // Reading is most of the work. The bar ends its line at 100, so it never gets there.
    const std::uint64_t read =
        90 * progress.bytes / std::max<std::uint64_t>(progress.total_bytes, 1);
    bar.set_option(option::PostfixText(
        std::format("{}, {}", Counted(progress.rows, "row"), NameOf(progress.stage))));
    bar.set_progress(progress.stage == Stage::kCommitting ? 98 : std::min<std::uint64_t>(read, 90));
    never.wait_for(lock, stop, std::chrono::milliseconds(100), [] { return false; });
  } while (!stop.stop_requested());
  std::cerr << "\r\x1b[K";
}

}  // namespace

LoadBar::LoadBar(const load::LoadProgress& progress) {
  if (isatty(STDERR_FILENO) != 0) painter_ = std::jthread(Paint, std::cref(progress));
}

}  // namespace shellcube::cli
