#include "cluster/runtime/daemon.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/cpu_shares.h"
#include "base/file.h"
#include "base/memory_account.h"
#include "base/pace.h"
#include "base/parallel.h"
#include "base/version.h"
#include "cluster/runtime/health_endpoint.h"
#include "cluster/runtime/metrics.h"
#include "cluster/runtime/process.h"
#include "net/certificates.h"

namespace shellcube::cluster {
namespace {

class JsonMessage final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    const nlohmann::json text = std::string_view(message.payload.data(), message.payload.size());
    line.append(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessage>();
  }
};

void LogAsJson(const std::string& member, const std::string& level) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessage>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","member":"%n","message":%*})");
  spdlog::set_default_logger(spdlog::stderr_logger_mt(member));
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::from_str(level));
}

sigset_t StopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

// How many members of `self`'s role share its machine, itself included.
std::size_t Sharers(const Config& config, const Member& self) {
  return std::ranges::count_if(config.members, [&](const Member& other) {
    return other.role == self.role && other.host == self.host;
  });
}

Status Run(const std::string& folder, const std::string& name, net::Role role,
           const std::function<Status(Daemon&)>& serve) {
  const Config config = SC_TRY(Config::Load(folder));
  const Member self = SC_TRY(config.Find(name));
  if (self.role != role) {
    return Fail(code::kInvalid, std::format("{} is not a {}", name, NameOfRole(role)),
                "Use 'shellcube run', which picks the program.");
  }
  umask(022);
  const Descriptor lock = SC_TRY(LockMember(config, self));
  SC_TRY(MakeFolder(self.folder));
  if (chdir(self.folder.c_str()) != 0) return FailFromErrno("enter", self.folder);
  // A gateway shares files with PostgreSQL's account, and guards its folder instead.
  if (role != net::Role::kGateway) umask(077);
  Daemon daemon(config, self);
  memory::SetLimit(daemon.memory_bytes());
  CpuShares::OfProcess().SetCores(daemon.threads());
  SetBudgetCores(daemon.threads());
  spdlog::info("starting version {} as process {}, with {} threads and {} MiB", Version(), getpid(),
               daemon.threads(), daemon.memory_bytes() >> 20);
  return serve(daemon);
}

}  // namespace

Daemon::Daemon(Config config, Member self) : config_(std::move(config)), self_(std::move(self)) {}

int Daemon::threads() const {
  if (self_.threads > 0) return self_.threads;
  const std::size_t sharers = Sharers(config_, self_);
  return static_cast<int>((CoreCount() + sharers - 1) / sharers);
}

std::uint64_t Daemon::memory_bytes() const {
  if (self_.memory_bytes > 0) return self_.memory_bytes;
  // The rest is left to the page cache, from which files are read, and to loaders.
  // journal/cheaper-scans.md has what a node's cache gains from its share.
  const bool is_beside_gateway =
      std::ranges::contains(config_.WithRole(net::Role::kGateway), self_.host, &Member::host);
  const int twelfths = self_.role != net::Role::kNode ? 3 : (is_beside_gateway ? 6 : 8);
  return UsableMemoryBytes() * twelfths / 12 / Sharers(config_, self_);
}

Status Daemon::WaitForStop(const std::function<Status()>& health) const {
  const sigset_t signals = StopSignals();
  const Descriptor stop(signalfd(-1, &signals, SFD_CLOEXEC));
  metrics::BeforeScrape([files = credentials()] {
    const auto days = net::DaysLeft(files.certificate);
    const bool is_usable = days && access(files.key.c_str(), R_OK) == 0;
    metrics::Gauge("certificate_days_left", "Until this host's certificate for the role expires")
        .Set(is_usable ? static_cast<double>(days->count()) : 0);
  });
  metrics::BeforeScrape([] {
    metrics::Gauge("memory_held_bytes", "What the member has drawn on its memory_mib")
        .Set(static_cast<double>(memory::Held()));
  });
  metrics::Gauge("anchors_checksum", "Of the addresses that tell this cluster from a copy")
      .Set(config_.AnchorsChecksum());
  SC_TRY(ServeHealth(self_.listen_host, self_.metrics_port, credentials(), health, stop));
  spdlog::info("stopping");
  return {};
}

void Daemon::RequestStop() { kill(getpid(), SIGINT); }

// WaitForStop leaves its signal pending.
bool Daemon::MayLinger() {
  sigset_t pending;
  return sigpending(&pending) == 0 && sigismember(&pending, SIGINT) == 0;
}

int RunDaemon(int argc, char** argv, net::Role role, const std::function<Status(Daemon&)>& serve) {
  std::string folder;
  std::string name;
  std::string level = "info";
  CLI::App app(std::format("Runs one {} of a Shellcube cluster.", NameOfRole(role)));
  app.set_version_flag("--version", Version());
  app.add_option("--cluster", folder, "The cluster folder")->required();
  app.add_option("--name", name, "The member to run")->required();
  app.add_option("--log-level", level, "The least severe lines to log")
      ->envname("SHELLCUBE_LOG_LEVEL")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  CLI11_PARSE(app, argc, argv);

  LogAsJson(name, level);
  // A crash leaves its signal and stack in the log.
  absl::InitializeSymbolizer(argv[0]);
  absl::InstallFailureSignalHandler({});
  PrepareProcess();
  const sigset_t signals = StopSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const Status outcome = Run(folder, name, role, serve);
  if (!outcome) spdlog::error("{}", outcome.error().Text());
  return outcome ? 0 : 1;
}

}  // namespace shellcube::cluster
