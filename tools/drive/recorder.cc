#include "drive/recorder.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <format>
#include <print>
#include <ranges>

#include "generate/random.h"

namespace shellcube::drive {
namespace {

using namespace std::chrono_literals;

// Dozens of the largest answers, and some seconds of ordinary ones.
constexpr std::size_t kMostQueuedBytes = std::size_t{512} << 20;
// 32 MiB. With 10,000 different answers, a few dozen share a place.
constexpr std::size_t kRememberedAnswers = std::size_t{1} << 22;
// The worker wakes by the clock, so that adding costs no system call.
constexpr auto kWritingGap = 20ms;

constexpr std::array kLatencies = {"p50_ms", "p99_ms", "p999_ms", "max_ms"};

std::int64_t Micros(double seconds) { return std::llround(seconds * 1e6); }

std::string Latency(const nlohmann::json& figures, const char* name) {
  if (!figures.contains(name)) return "";
  return figures[name].is_null() ? "miss" : std::format("{:.2f}", figures[name].get<double>());
}

void PrintRow(std::string_view name, const nlohmann::json& figures) {
  std::print("{:<16}{:>9}{:>7}{:>10.1f}", name, figures.value("count", 0),
             figures.value("failed", 0), figures.value("per_second", 0.0));
  for (const char* latency : kLatencies) std::print("{:>10}", Latency(figures, latency));
  std::println("");
}

void PrintHeadings(std::string_view title) {
  std::println("{:<16}{:>9}{:>7}{:>10}{:>10}{:>10}{:>10}{:>10}", title, "count", "failed",
               "a second", "p50 ms", "p99", "p99.9", "max");
}

}  // namespace

void PrintTable(std::string_view title, const nlohmann::json& classes) {
  PrintHeadings(title);
  for (const auto& [name, figures] : classes.items()) PrintRow(name, figures);
}

Recorder::Recorder(Reporting reporting, std::int64_t start_us, std::int64_t end_us,
                   std::size_t sources)
    : reporting_(std::move(reporting)),
      start_us_(start_us),
      end_us_(end_us),
      interval_us_(Micros(reporting_.interval_s)),
      settled_us_(sources),
      timed_(start_us, end_us) {
  for (const auto& [from_s, to_s] : reporting_.windows) {
    windows_.emplace_back(start_us + Micros(from_s), start_us + Micros(to_s));
  }
  if (!reporting_.out.empty()) {
    written_.resize(kRememberedAnswers);
    answers_.open(reporting_.out / "answers.jsonl");
    log_.open(reporting_.out / "log.csv");
    log_ << "class,statement,client,due_us,sent_us,done_us,epoch,digest,error\n";
    intervals_file_.open(reporting_.out / "intervals.csv");
    intervals_file_ << "from_s,class,count,failed,per_second,p50_ms,p99_ms,p999_ms,max_ms\n";
  }
  PrintHeadings("from");
  worker_ = std::jthread(std::bind_front(&Recorder::Work, this));
}

void Recorder::Add(Execution execution, Rows rows) {
  if (reporting_.out.empty() ||
      (reporting_.answers_below && execution.statement >= *reporting_.answers_below)) {
    rows.reset();
  }
  std::unique_lock lock(mutex_);
  room_.wait(lock, [&] { return queued_bytes_ < kMostQueuedBytes; });
  queued_bytes_ += sizeof(Entry) + execution.error.size();
  if (rows) queued_bytes_ += PQresultMemorySize(rows.get());
  queue_.emplace_back(std::move(execution), std::move(rows));
}

void Recorder::Settle(std::size_t source, std::int64_t time_us) {
  const std::scoped_lock lock(mutex_);
  settled_us_[source] = time_us;
}

void Recorder::Work(const std::stop_token& stop) {
  for (bool last = false; !last;) {
    std::this_thread::sleep_for(kWritingGap);
    last = stop.stop_requested();
    std::unique_lock lock(mutex_);
    const std::deque<Entry> entries = std::exchange(queue_, {});
    const std::int64_t settled_us = std::ranges::min(settled_us_);
    queued_bytes_ = 0;
    lock.unlock();
    room_.notify_all();

    for (const Entry& entry : entries) Write(entry);
    answers_.flush();
    log_.flush();
    ReportIntervalsBefore(settled_us);
  }
}

void Recorder::Write(const Entry& entry) {
  const Execution& run = entry.execution;
  timed_.Add(run);
  whole_run_.Add(run);
  for (Period& window : windows_) window.Add(run);
  const auto number_at = [&](std::int64_t time_us) {
    return start_us_ <= time_us && time_us < end_us_ ? (time_us - start_us_) / interval_us_ : -1;
  };
  const std::int64_t due = number_at(run.due_us);
  const std::int64_t done = number_at(run.done_us);
  if (due >= 0) Interval(due).Add(run);
  if (done > due) Interval(done).Add(run);

  if (!run.error.empty() && !std::exchange(has_failed_, true)) {
    std::println(stderr, "first failure, in statement {}: {}", run.statement, run.error);
  }
  if (reporting_.out.empty()) return;
  if (entry.rows) WriteAnswer(entry);
  log_ << std::format("{},{},{},{},{},{},{},{:016x},\"{}\"\n", run.query_class, run.statement,
                      run.client, run.due_us, run.sent_us, run.done_us,
                      run.epoch < 0 ? "" : std::to_string(run.epoch), run.digest,
                      absl::StrReplaceAll(run.error, {{"\"", "\"\""}, {"\n", " "}}));
}

void Recorder::WriteAnswer(const Entry& entry) {
  const Execution& run = entry.execution;
  const std::uint64_t hash = generate::Draw(run.digest, run.statement);
  if (std::exchange(written_[hash % written_.size()], hash) == hash) return;
  nlohmann::json answer = ToJson(entry.rows.get());
  answer.update({{"statement", run.statement}, {"digest", std::format("{:016x}", run.digest)}});
  answers_ << answer.dump() << '\n';
}

Period& Recorder::Interval(std::int64_t number) {
  const std::int64_t from_us = start_us_ + number * interval_us_;
  return intervals_.try_emplace(number, from_us, std::min(end_us_, from_us + interval_us_))
      .first->second;
}

// One in which nothing happened is reported too, since that is how a stall looks.
void Recorder::ReportIntervalsBefore(std::int64_t time_us) {
  while (start_us_ + reported_ * interval_us_ < end_us_ && Interval(reported_).to_us() <= time_us) {
    const nlohmann::json classes = Interval(reported_).Summary();
    const double from_s = static_cast<double>(reported_ * interval_us_) / 1e6;
    intervals_.erase(reported_++);
    PrintRow(std::format("{} s", from_s), classes["all"]);
    std::ignore = std::fflush(stdout);
    for (const auto& [name, figures] : classes.items()) {
      intervals_file_ << std::format("{},{},{},{},{:.1f}", from_s, name, figures.value("count", 0),
                                     figures.value("failed", 0), figures.value("per_second", 0.0));
      for (const char* latency : kLatencies) intervals_file_ << ',' << Latency(figures, latency);
      intervals_file_ << '\n';
    }
    intervals_file_.flush();
  }
}

Result<nlohmann::json> Recorder::Finish(std::int64_t now_us) {
  worker_ = {};
  ReportIntervalsBefore(now_us);
  nlohmann::json summary = {{"start_us", start_us_},
                            {"end_us", std::min(end_us_, now_us)},
                            {"classes", timed_.Summary()},
                            {"whole_run", whole_run_.Summary()}};
  for (const auto& [bounds, window] : std::views::zip(reporting_.windows, windows_)) {
    summary["windows"][std::format("{}-{} s", bounds.first, bounds.second)] = window.Summary();
  }
  if (reporting_.out.empty()) return summary;
  std::ofstream file(reporting_.out / "summary.json");
  file << summary.dump(1);
  if (!file.flush() || !log_.flush() || !answers_.flush() || !intervals_file_.flush()) {
    return Fail(code::kIo, std::format("cannot write in {}", reporting_.out.string()),
                "Check its permissions and free space.");
  }
  return summary;
}

}  // namespace shellcube::drive
