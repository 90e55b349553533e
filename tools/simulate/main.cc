// shellcube-simulate: runs whole clusters of the real code from seeds. See journal/simulator.md.
#include <spdlog/sinks/callback_sink.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <filesystem>
#include <map>
#include <print>
#include <thread>

#include "base/error.h"
#include "simulate/machine/scheduler.h"
#include "simulate/planted.h"
#include "simulate/report.h"
#include "simulate/scenario.h"

namespace shellcube::simulate {

void Stop(std::string_view failure) {
  spdlog::error("FAILED: {}", failure);
  failure.copy(report->failure.data(), report->failure.size() - 1);
  std::fflush(stdout);
  _exit(1);
}

namespace {

// Of real time, since a thread that never waits stops the clock. A thousand nodes take minutes.
constexpr unsigned kLongestRunS = 850;

struct Options {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::size_t jobs = 1;
  int nodes = 0;
  int verbosity = 0;
  bool twice = false;
  std::string until;
};

// Hash tables are salted with addresses, so those must be the same in every run.
void FixAddresses(char** arguments) {
  constexpr const char* kMark = "SHELLCUBE_SIMULATING";
  if (std::getenv(kMark) != nullptr) return;
  if (personality(ADDR_NO_RANDOMIZE) < 0) Panic("this system won't turn off random addresses");
  setenv(kMark, "1", 1);
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", 1);
  // These save each run the look-up of symbols, and most of its page faults.
  setenv("LD_BIND_NOW", "1", 1);
  setenv("GLIBC_TUNABLES",
         "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=33554432:glibc.malloc.mmap_threshold="
         "33554432:glibc.malloc.tcache_count=1000",
         1);
  execv("/proc/self/exe", arguments);
  Panic("the program can't start itself again");
}

void SetUpLog(int verbosity) {
  spdlog::set_default_logger(spdlog::callback_logger_st("simulator", [](const auto& line) {
    std::println("{:10.6f} {:12} {}", (Now() - kStart) / 1.0s, Process::Current().host().name,
                 std::string_view(line.payload.data(), line.payload.size()));
  }));
  spdlog::set_level(verbosity == 0   ? spdlog::level::off
                    : verbosity == 1 ? spdlog::level::info
                                     : spdlog::level::debug);
}

// A new process has new static variables, and a new thread has a heap that nothing has used.
[[noreturn]] void RunSeed(std::uint64_t seed, int nodes) {
  alarm(kLongestRunS);
  const std::jthread thread([=] {
    report->hash = Simulate(seed, [=] { RunScenario(nodes); });
    std::fflush(stdout);
    _exit(0);
  });
  while (true) pause();
}

// Runs each seed in a process of its own.
class Runner {
 public:
  explicit Runner(const Options& options) : options_(options) {}

  bool RunAll() {
    std::uint64_t seed = options_.first;
    for (; seed < options_.first + options_.count && !has_found_; ++seed) {
      for (int runs = options_.twice ? 2 : 1; runs > 0; --runs) {
        if (running_.size() == options_.jobs) Collect();
        Start(seed);
      }
    }
    while (!running_.empty()) Collect();
    std::println(
        "{} seeds, {} failures: {} simulated seconds, {} faults, {} commands, {} versions, {} "
        "answers, hash {:016x}",
        seed - options_.first, failures_, total_.seconds, total_.faults, total_.commands,
        total_.versions, total_.answers, total_.hash);
    return options_.until.empty() ? failures_ == 0 : has_found_;
  }

 private:
  struct Run {
    std::uint64_t seed;
    std::string folder;
    Report* report;
  };

  void Start(std::uint64_t seed) {
    std::string folder = "/dev/shm/shellcube-simulate-XXXXXX";
    void* shared =
        mmap(nullptr, sizeof(Report), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    SC_CHECK(mkdtemp(folder.data()) != nullptr && shared != MAP_FAILED);
    report = new (shared) Report;
    std::fflush(stdout);
    const pid_t child = fork();
    SC_CHECK(child >= 0);
    if (child == 0) {
      std::filesystem::current_path(folder);
      RunSeed(seed, options_.nodes);
    }
    running_[child] = {seed, folder, report};
  }

  void Collect() {
    int status = 0;
    const auto [seed, folder, result] = running_.extract(wait(&status)).mapped();
    std::filesystem::remove_all(folder);
    std::string failure = result->failure.data();
    if (failure.empty() && status != 0)
      failure = WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "it exited";
    if (options_.twice && hashes_.try_emplace(seed, result->hash).first->second != result->hash) {
      failure = "its two runs differ";
    }
    if (!failure.empty()) {
      std::println("seed {}: {}", seed, failure);
      ++failures_;
      has_found_ |= !options_.until.empty() && failure.contains(options_.until);
    }
    for (const auto figure : {&Report::hash, &Report::seconds, &Report::faults, &Report::commands,
                              &Report::versions, &Report::answers}) {
      total_.*figure += result->*figure;
    }
    munmap(result, sizeof(Report));
  }

  const Options options_;
  std::map<pid_t, Run> running_;
  std::map<std::uint64_t, std::uint64_t> hashes_;
  Report total_;
  int failures_ = 0;
  bool has_found_ = false;
};

int Main(int count, char** arguments) {
  FixAddresses(arguments);
  Options options;
  CLI::App app("Runs whole clusters under faults, in virtual time, and checks their promises.");
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--seeds", options.count, "How many seeds to run");
  app.add_option("-j,--jobs", options.jobs, "How many to run at once")->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.nodes, "By default each seed chooses 3 to 8")
      ->check(CLI::Range(3, 1000));
  app.add_flag("-v", options.verbosity,
               "Print the members' logs. Twice, also each request and file");
  app.add_flag("--twice", options.twice, "Run each seed twice, and fail if the runs differ");
  app.add_option("--plant", planted, "Give the product this bug")
      ->transform(CLI::CheckedTransformer(BugsByName()));
  app.add_option("--until", options.until,
                 "Stop at a failure with these words, and succeed only then");
  CLI11_PARSE(app, count, arguments);
  SetUpLog(options.verbosity);
  return Runner(options).RunAll() ? 0 : 1;
}

}  // namespace
}  // namespace shellcube::simulate

int main(int argc, char** argv) { return shellcube::simulate::Main(argc, argv); }
