#include "gateway/postgres/postgres_process.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <format>

#include "base/file.h"
#include "base/memory_account.h"
#include "cluster/runtime/process.h"
#include "net/certificates.h"

namespace shellcube::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::array kJudgedFiles = {"postgresql.conf", "pg_hba.conf", "pg_ident.conf"};

constexpr std::string_view kFixedSettings = R"(max_connections = 1000
unix_socket_directories = '.'
unix_socket_permissions = 0700
ssl = on
ssl_cert_file = 'server.crt'
ssl_key_file = 'server.key'
password_encryption = scram-sha-256
client_connection_check_interval = 1s
tcp_keepalives_idle = 60

# Far above any interactive query, yet a forgotten one ends.
statement_timeout = 10min
# An open transaction can pin an epoch, and so keep withdrawn facts on the disks.
idle_in_transaction_session_timeout = 30min

shared_preload_libraries = shellcube
jit = off
max_parallel_workers_per_gather = 0
work_mem = 64MB
temp_file_limit = 16GB

# PostgreSQL stores little but its own catalogs.
shared_buffers = 64MB
dynamic_shared_memory_type = mmap
io_method = sync
wal_level = minimal
max_wal_senders = 0
max_logical_replication_workers = 0
min_wal_size = 4MB
max_wal_size = 256MB

timezone = UTC
log_timezone = UTC
datestyle = 'iso, ymd'

logging_collector = on
log_destination = jsonlog
log_filename = 'postgres-%a.log'
log_truncate_on_rotation = on
log_rotation_size = 0
log_checkpoints = off
log_min_duration_statement = 3s
)";

std::string Setting(std::string_view name, const std::string& value) {
  return std::format("{} = '{}'\n", name,
                     absl::StrReplaceAll(value, {{"'", "''"}, {"\\", "\\\\"}}));
}

// PostgreSQL inherits only the gateway's SHELLCUBE_POSTGRES_NAME=VALUE, as NAME=VALUE. The first
// of two settings counts.
std::vector<std::string> EnvironmentFor(const fs::path& data) {
  std::vector<std::string> environment;
  for (const std::string& own : cluster::OwnEnvironment()) {
    if (std::string_view rest = own; absl::ConsumePrefix(&rest, "SHELLCUBE_POSTGRES_")) {
      environment.emplace_back(rest);
    }
  }
  environment.insert(environment.end(), {"TZ=UTC", "LC_ALL=C", "KRB5_CONFIG=/etc/krb5.conf",
                                         "LDAPCONF=" + (data / "ldap.conf").string()});
  return environment;
}

std::string AccessRules(const std::string& of_site) {
  // Only the gateway can reach the Unix socket, which lies in the data folder. No kind of
  // connection may take the administrator's name on to the site's rules.
  return std::format(
             "local all {0} trust\nhostssl all {0} all scram-sha-256\n"
             "host all {0} 127.0.0.1/32 scram-sha-256\n"
             "host all {0} ::1/128 scram-sha-256\nhost all {0} all reject\n",
             cluster::kAdministrator) +
         of_site +
         "\nhostssl all all all scram-sha-256\n"
         "host all all 127.0.0.1/32 scram-sha-256\n"
         "host all all ::1/128 scram-sha-256\n";
}

}  // namespace

fs::path LogFolder(const cluster::Config& config, const cluster::Member& self) {
  return config.LogOf(self).replace_extension();
}

PostgresProcess::PostgresProcess(cluster::Config config, cluster::Member self,
                                 PostgresAccount account)
    : config_(std::move(config)), self_(std::move(self)), account_(account) {}

Result<PostgresAccount> PostgresProcess::PrepareFolders(const cluster::Config& config,
                                                        const cluster::Member& self) {
  const fs::path logs = LogFolder(config, self);
  SC_TRY(MakeFolder(logs));
  const PostgresAccount account = SC_TRY(PostgresAccount::Choose(
      {fs::canonical(self.folder).parent_path(), self.folder.parent_path(), logs.parent_path(),
       cluster::OwnPrefix() / "lib", cluster::RuntimeFile("bin/postgres")}));
  SC_TRY(account.Admit(self.folder));
  SC_TRY(account.Give(logs));

  // An installed PostgreSQL looks for time zones beside its data folder: see packaging/bundle.py.
  std::error_code ignored;
  fs::remove(self.folder / "zoneinfo", ignored);
  fs::create_directory_symlink(cluster::RuntimeFile("share/zoneinfo"), self.folder / "zoneinfo",
                               ignored);
  return account;
}

Result<pid_t> PostgresProcess::Run(const std::string& program, std::vector<std::string> arguments,
                                   const fs::path& folder, const fs::path& log) const {
  arguments.insert(arguments.begin(), cluster::RuntimeFile("bin/" + program));
  const pid_t parent = getpid();
  return cluster::Spawn({.arguments = std::move(arguments),
                         .environment = EnvironmentFor(data_),
                         .log = log,
                         .prepare = [&] {
                           // Changing accounts clears the signal, so it is asked for afterwards.
                           return chdir(folder.c_str()) == 0 && account_.Become() &&
                                  prctl(PR_SET_PDEATHSIG, SIGQUIT) == 0 && getppid() == parent;
                         }});
}

Status PostgresProcess::Initialize() {
  const fs::path fresh = self_.folder / "postgres.new";
  const fs::path log = self_.folder / "initdb.log";
  std::error_code ignored;
  fs::remove_all(fresh, ignored);
  fs::remove(log, ignored);
  SC_TRY(MakeFolder(fresh));
  SC_TRY(account_.Give(fresh));
  const pid_t child = SC_TRY(
      Run("initdb",
          {"--pgdata=.", std::format("--username={}", cluster::kAdministrator), "--auth=reject",
           "--encoding=UTF8", "--locale-provider=builtin", "--builtin-locale=C.UTF-8", "--locale=C",
           "--wal-segsize=1", "--set=dynamic_shared_memory_type=mmap"},
          fresh, log));
  int status = 0;
  if (waitpid(child, &status, 0) != child || status != 0) {
    return Fail(code::kIo, "initdb failed", ReadFile(log).value_or(""));
  }
  // An interrupted deletion leaves a folder with no version.
  const fs::path remains = self_.folder / "postgres.old";
  if (SC_TRY(IsPresent(data_))) {
    spdlog::warn("{} has no PG_VERSION, and is moved to {}", data_.string(), remains.string());
    fs::remove_all(remains, ignored);
    fs::rename(data_, remains, ignored);
  }
  if (rename(fresh.c_str(), data_.c_str()) != 0) return FailFromErrno("rename", fresh);
  const Descriptor parent = SC_TRY(Descriptor::Open(self_.folder, O_RDONLY | O_DIRECTORY));
  if (fsync(parent.get()) != 0) return FailFromErrno("sync", self_.folder);
  return {};
}

void PostgresProcess::Stop() {
  if (!Running()) return;
  kill(pid_, SIGINT);
  waitpid(std::exchange(pid_, 0), nullptr, 0);
}

Status PostgresProcess::Start(bool open) {
  open_ = open;
  if (!SC_TRY(IsPresent(data_ / "PG_VERSION"))) SC_TRY(Initialize());
  // The process that these name may be any other by now. We hold the member's lock, and PostgreSQL
  // still refuses to start while a process has the folder's shared memory.
  std::error_code ignored;
  fs::remove(data_ / "postmaster.pid", ignored);
  fs::remove(data_ / std::format(".s.PGSQL.{}.lock", self_.sql_port), ignored);
  SC_TRY(account_.Give(data_));
  written_.clear();
  SC_TRY(Configure());
  // A site's list adds to ours. Without the extension, shared tables would be read unaudited.
  std::string libraries = "shellcube";
  if (const auto listed = SettingAtStart("shared_preload_libraries");
      listed && !listed->empty() && *listed != libraries) {
    libraries += "," + *listed;
  }
  pid_ = SC_TRY(Run("postgres", {"-D", data_, "--shared_preload_libraries=" + libraries}, data_));
  spdlog::info("started PostgreSQL as process {}", pid_);
  return {};
}

Status PostgresProcess::NoteStart() const {
  return site_.NoteStart("postgresql.conf", started_with_);
}

void PostgresProcess::FallBack() {
  if (site_.OfLastStart("postgresql.conf", started_with_) != started_with_)
    unstartable_ = started_with_;
}

bool PostgresProcess::Running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) {
    spdlog::error("PostgreSQL has stopped; its log is in {}", LogFolder(config_, self_).string());
    pid_ = 0;
  }
  return pid_ != 0;
}

std::string PostgresProcess::Settings(const std::string& of_site) const {
  const std::string prefix = cluster::OwnPrefix();
  const std::string logs = LogFolder(config_, self_);
  return "# Written by the gateway. Put changes in the cluster folder's site/postgresql.conf.\n" +
         Setting("port", std::to_string(self_.sql_port)) + Setting("cluster_name", self_.name) +
         Setting("dynamic_library_path", prefix + "/lib:$libdir") +
         Setting("extension_control_path", prefix + "/share:$system") +
         Setting("shellcube.socket", std::format("../{}", cluster::kCoordinatorSocket)) +
         Setting("shellcube.backend_memory_mib",
                 std::to_string(std::clamp<std::uint64_t>(memory::Limit() / 2 >> 20, 1, INT_MAX))) +
         Setting("shellcube.audit_directory", logs) + Setting("log_directory", logs) +
         std::string(kFixedSettings) + of_site + "\n" +
         // A recycled file would keep deleted rows: see purge.h.
         Setting("wal_recycle", "off") + Setting("wal_keep_size", "0") +
         Setting("listen_addresses", open_ ? self_.listen_host : "");
}

Result<bool> PostgresProcess::Configure() {
  std::map<std::string, std::string> files;
  for (const char* name : {"postgresql.conf", "pg_hba.conf", "pg_ident.conf", "ldap.conf",
                           "server.crt", "server.key"}) {
    files[name] = own_[name] = SC_TRY(site_.Read(name));
    if (files[name].empty() && inherited_.contains(name)) files[name] = inherited_.at(name);
    if (pid_ == 0) files[name] = site_.ForStarting(name, files[name]);
  }
  if (std::string& settings = files["postgresql.conf"]; pid_ == 0) {
    if (settings == unstartable_) settings = site_.OfLastStart("postgresql.conf", settings);
    started_with_ = settings;
  }
  const std::map<std::string, std::string> of_site = files;
  if (files["server.key"].empty()) {
    const net::Credentials own = net::CredentialsIn(config_.credentials_folder(), net::kSqlSubject);
    files["server.crt"] = SC_TRY(ReadFile(own.certificate));
    files["server.key"] = SC_TRY(ReadFile(own.key));
  } else if (files["server.crt"].empty()) {
    return Fail(code::kNotFound, "site/server.key has no site/server.crt beside it");
  }
  files["postgresql.conf"] = Settings(files["postgresql.conf"]);
  files["pg_hba.conf"] = AccessRules(files["pg_hba.conf"]);
  if (files == written_) return false;
  // Each is made in our own folder, where PostgreSQL's account can't plant a link.
  const fs::path staged = self_.folder / "staged";
  for (const auto& [name, contents] : files) {
    if (written_.contains(name) && written_[name] == contents) continue;
    SC_TRY(ReplaceFile(staged, contents));
    SC_TRY(account_.Give(staged));
    if (rename(staged.c_str(), (data_ / name).c_str()) != 0) {
      return FailFromErrno("write", data_ / name);
    }
  }
  written_ = files;
  of_site_ = of_site;
  if (pid_ != 0) kill(pid_, SIGHUP);
  return true;
}

// A certificate names one host, and its key stays there.
SiteContents PostgresProcess::AcceptedFiles() const {
  SiteContents files = {{"ldap.conf", own_.at("ldap.conf")}};
  for (const char* name : kJudgedFiles) {
    const std::string& contents = own_.at(name);
    if (contents.empty() || (contents != unstartable_ && site_.IsAccepted(name, contents)))
      files[name] = contents;
  }
  return files;
}

// Asked for one setting, it first reads them all as it would to start.
Result<std::string> PostgresProcess::SettingAtStart(const std::string& name) const {
  const fs::path output = self_.folder / "setting";
  unlink(output.c_str());
  const pid_t child = SC_TRY(Run("postgres", {"-C", name, "-D", data_}, data_, output));
  int status = 0;
  if (waitpid(child, &status, 0) != child) return FailFromErrno("check the settings in", data_);
  if (status != 0) return Fail(code::kInvalid, "PostgreSQL refuses its settings");
  const std::string text = SC_TRY(ReadFile(output));
  const std::string_view lines = absl::StripSuffix(text, "\n");
  return std::string(lines.substr(lines.rfind('\n') + 1));  // Any notices come first.
}

Result<bool> PostgresProcess::WouldRefuseToStart() const {
  if (of_site_.at("postgresql.conf").empty()) return false;
  if (of_site_.at("postgresql.conf") == unstartable_) return true;
  const Result<std::string> port = SettingAtStart("port");
  if (!port && !port.error().Is(code::kInvalid)) return std::unexpected(port.error());
  return !port;
}

Status PostgresProcess::NoteRefusals(const Obstacles& refused) const {
  for (const std::string name : kJudgedFiles) {
    const std::string& contents = of_site_.at(name);
    // A fall-back isn't stored, since the starts may have failed for another reason.
    if (name == "postgresql.conf" && unstartable_ &&
        (contents == unstartable_ || contents == started_with_))
      continue;
    SC_TRY(site_.Judge(name, contents, refused.contains(SiteSubject(name))));
  }
  return {};
}

}  // namespace shellcube::gateway
