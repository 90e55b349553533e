#include "store/watchdog.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <format>
#include <string>
#include <utility>

#include "base/file.h"

namespace shellcube::store {
namespace {

constinit thread_local Watchdog::Task* current = nullptr;

struct ThreadState {
  bool is_runnable = false;
  std::uint64_t faults = 0;
  std::uint64_t sleeps = 0;
};

// See proc_pid_stat(5) and proc_pid_status(5).
ThreadState StateOf(pid_t thread) {
  constexpr std::size_t kState = 1;  // Counted from the end of the name, which may have spaces.
  constexpr std::size_t kMinorFaults = 8;
  constexpr std::size_t kMajorFaults = 10;
  const std::filesystem::path folder = std::format("/proc/self/task/{}", thread);
  const std::string stat = ReadFile(folder / "stat").value_or("");
  const std::vector<std::string_view> fields =
      absl::StrSplit(std::string_view(stat).substr(stat.rfind(')') + 1), ' ');
  std::uint64_t minor = 0;
  std::uint64_t major = 0;
  if (fields.size() <= kMajorFaults || !absl::SimpleAtoi(fields[kMinorFaults], &minor) ||
      !absl::SimpleAtoi(fields[kMajorFaults], &major)) {
    return {};
  }
  return {.is_runnable = fields[kState] == "R",
          .faults = minor + major,
          .sleeps = ReadFigure(folder / "status", "voluntary_ctxt_switches:").value_or(0)};
}

}  // namespace

Watchdog::Task::Task(Watchdog* watchdog)
    : watchdog_(watchdog), outer_(std::exchange(current, this)), thread_(gettid()) {
  if (outer_ != nullptr) outer_->has_inner_ = true;
  if (watchdog_ == nullptr) return;
  const std::scoped_lock lock(watchdog_->mutex_);
  watchdog_->tasks_.push_back(this);
}

Watchdog::Task::~Task() {
  if (watchdog_ != nullptr) {
    const std::scoped_lock lock(watchdog_->mutex_);
    std::erase(watchdog_->tasks_, this);
  }
  current = outer_;
  NoteProgress();
  if (outer_ != nullptr) outer_->has_inner_ = false;
}

// CPU time would be no sign of progress, since a file system's client may retry for ever.
bool Watchdog::Task::Look() {
  const std::uint64_t steps = steps_;
  if (std::exchange(seen_steps_, steps) != steps || has_inner_) {
    stalled_looks_ = 0;
    faults_ = sleeps_ = std::nullopt;
    return false;
  }
  const ThreadState now = StateOf(thread_);
  const bool has_slept = std::exchange(sleeps_, now.sleeps) != now.sleeps || !now.is_runnable;
  if (std::exchange(faults_, now.faults).value_or(now.faults) != now.faults) stalled_looks_ = 0;
  return has_slept && ++stalled_looks_ == kLooksUntilHung;
}

void Watchdog::NoteProgress() {
  if (current != nullptr) ++current->steps_;
}

bool Watchdog::Look() {
  const std::scoped_lock lock(mutex_);
  bool has_hung = false;
  for (Task* task : tasks_) has_hung |= task->Look();
  return has_hung;
}

bool Watchdog::HasHungTask() const { return LongestStall() >= kLooksUntilHung * kBetweenLooks; }

std::chrono::seconds Watchdog::LongestStall() const {
  const std::scoped_lock lock(mutex_);
  int looks = 0;
  for (const Task* task : tasks_) looks = std::max(looks, task->stalled_looks_);
  return looks * kBetweenLooks;
}

}  // namespace shellcube::store
