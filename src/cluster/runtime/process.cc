#include "cluster/runtime/process.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <format>

#include "base/resource_limits.h"

namespace shellcube::cluster {
namespace {

namespace fs = std::filesystem;

struct flock WholeFile() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

std::vector<char*> Pointers(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

void ResetSignals() {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  std::signal(SIGPIPE, SIG_DFL);
}

// Other threads open sockets without O_CLOEXEC, and a child that kept one would hold its port.
void CloseOnExecFrom(int first) {
  constexpr int kCloseRange = 436;  // close_range(2), which older C libraries lack.
  constexpr unsigned kOnExec = 4;
  if (syscall(kCloseRange, first, ~0U, kOnExec) == 0) return;
  for (int number = first, end = getdtablesize(); number < end; ++number) {
    fcntl(number, F_SETFD, FD_CLOEXEC);
  }
}

}  // namespace

void PrepareProcess() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  std::signal(SIGPIPE, SIG_IGN);
}

std::uint64_t UsableMemoryBytes() { return OwnMemoryLimit().bytes; }

Result<Descriptor> LockMember(const Config& config, const Member& member) {
  const fs::path path = config.LockOf(member);
  SC_TRY(MakeFolder(path.parent_path(), 0755));
  Descriptor file = SC_TRY(Descriptor::Open(path, O_RDWR | O_CREAT, 0644));
  struct flock lock = WholeFile();
  if (fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) return FailFromErrno("lock", path);
  return Fail(code::kDuplicate, std::format("{} is already running", member.name),
              "Stop it first with 'shellcube down'.");
}

std::optional<pid_t> PidOf(const Config& config, const Member& member) {
  const auto file = Descriptor::Open(config.LockOf(member), O_RDONLY);
  struct flock lock = WholeFile();
  if (!file || fcntl(file->get(), F_GETLK, &lock) != 0) return std::nullopt;
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

fs::path OwnPrefix() { return fs::read_symlink("/proc/self/exe").parent_path().parent_path(); }

fs::path RuntimeFile(const fs::path& relative) {
  const fs::path own = OwnPrefix() / relative;
  return fs::exists(own) ? own : SHELLCUBE_BUILD_ENVIRONMENT / relative;
}

Result<pid_t> Spawn(const Launch& launch) {
  const std::vector<char*> arguments = Pointers(launch.arguments);
  const std::vector<char*> environment = Pointers(launch.environment);
  const Descriptor input = SC_TRY(Descriptor::Open("/dev/null", O_RDONLY));
  Descriptor log;
  if (!launch.log.empty())
    log = SC_TRY(Descriptor::Open(launch.log, O_WRONLY | O_CREAT | O_APPEND));
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return FailFromErrno("start", arguments[0]);
  const Descriptor failure_in(ends[0]);
  Descriptor failure_out(ends[1]);

  const pid_t child = fork();
  if (child < 0) return FailFromErrno("start", arguments[0]);
  if (child == 0) {
    dup2(input.get(), STDIN_FILENO);
    if (log.get() >= 0) {
      dup2(log.get(), STDOUT_FILENO);
      dup2(log.get(), STDERR_FILENO);
    }
    CloseOnExecFrom(STDERR_FILENO + 1);
    ResetSignals();
    if (!launch.prepare || launch.prepare()) {
      execve(arguments[0], arguments.data(), environment.data());
    }
    const int failure = errno;
    _exit(write(failure_out.get(), &failure, sizeof failure) > 0 ? 127 : 126);
  }
  close(failure_out.Release());
  int failure = 0;
  if (read(failure_in.get(), &failure, sizeof failure) <= 0) return child;
  waitpid(child, nullptr, 0);
  errno = failure;
  return FailFromErrno("start", arguments[0]);
}

std::vector<std::string> OwnEnvironment() {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.emplace_back(*variable);
  }
  return variables;
}

std::unexpected<Error> Execute(const std::vector<std::string>& arguments) {
  ResetSignals();
  execv(arguments[0].c_str(), Pointers(arguments).data());
  return FailFromErrno("start", arguments[0]);
}

}  // namespace shellcube::cluster
